#include "edge/http/hls_sessions.h"

#include "base/crypto/hex.h"
#include "edge/tracker/door.h"

namespace mixcast {

using ticket::Flaw;

constexpr std::size_t kSecretDigits = 24;
constexpr std::size_t kChunksRemembered = 64;
constexpr int kChunksOfAStart = 6;  // Three of video, and three of audio.

std::string HlsSessions::Session::folder() const { return fmt::format("{}{:08x}", secret, showings); }

// A phone that changes networks goes on at once. Two players would have to take it from each other all the
// time.
bool HlsSessions::Session::follow(EventTime now, const Address& to) {
  if (site == to) return true;
  if (now < next_move) return false;
  site = to;
  next_move = now + kIdle;
  return true;
}

// A player may start afresh, or retry across a reload, five times in a row and then once a minute.
bool HlsSessions::Session::take_chunk(EventTime now, std::string_view by_folder, std::string_view chunk) {
  const std::hash<std::string_view> hash;
  const auto before = std::ranges::find(served, hash(chunk), [](const auto& each) { return each.first; });
  if (before != served.end()) {
    const double cost = by_folder == folder() ? 1.0 / kChunksOfAStart : 1;
    return before->second == hash(by_folder) ||
           repeats.take(Instant{now.time_since_epoch()}, cost, 1 / to_seconds(1min), 5min);
  }
  if (served.size() == kChunksRemembered) served.erase(served.begin());
  served.emplace_back(hash(chunk), hash(by_folder));
  return true;
}

bool HlsSessions::make_room(EventTime now, const std::string& seat) {
  if (sessions_.size() < kMost || sessions_.contains(seat)) return true;
  const auto oldest =
      std::ranges::min_element(sessions_, {}, [](const auto& each) { return each.second.used; });
  if (now - oldest->second.used < kIdle) return false;
  seats_.erase(oldest->second.secret);
  sessions_.erase(oldest);
  return true;
}

tl::expected<std::string, Flaw> HlsSessions::open(EventTime now, const ticket::Ticket& ticket,
                                                  const Address& site) {
  const auto [found, is_new] = sessions_.try_emplace(ticket.seat);
  Session& session = found->second;
  const bool goes_on = !is_new && ticket.holder == session.ticket.holder &&
                       (ticket.holder ? session.follow(now, site) : site == session.site);
  if (!goes_on) {
    if (!is_new && site != session.site && site != session.opener && now - session.used < kIdle)
      return tl::unexpected{Flaw::kInUse};
    seats_.erase(session.secret);
    session = {.secret = to_hex(real_crypto().mac(seed_, bytes_of("folder"))).substr(0, kSecretDigits),
               .opener = site,
               .site = site};
    seed_ = real_crypto().derive(seed_, "next");
    seats_[session.secret] = ticket.seat;
  }
  session.ticket = ticket;
  session.used = now;
  ++session.showings;
  return session.folder();
}

tl::expected<ticket::Ticket, Flaw> HlsSessions::use(EventTime now, std::string_view folder,
                                                    std::string_view file, const Address& site) {
  const auto seat = seats_.find(folder.substr(0, kSecretDigits));
  if (seat == seats_.end()) return tl::unexpected{Flaw::kMissing};
  Session& session = sessions_.at(seat->second);
  if (now >= session.ticket.expires) return tl::unexpected{Flaw::kExpired};
  const bool for_playlist = file.ends_with(".m3u8");
  if (folder == session.folder() ? !session.follow(now, site) : for_playlist || site != session.site)
    return tl::unexpected{Flaw::kInUse};
  if (!for_playlist && !session.take_chunk(now, folder, file)) return tl::unexpected{Flaw::kInUse};
  session.used = now;
  ticket::Ticket held = session.ticket;
  held.holder = tracking::holder_of(real_crypto(), held, session.opener);
  return held;
}

void HlsSessions::give_up(const std::string& seat) { sessions_.at(seat).used -= kIdle; }

}  // namespace mixcast
