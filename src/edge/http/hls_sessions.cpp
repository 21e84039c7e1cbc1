#include "edge/http/hls_sessions.h"

#include <charconv>

#include "base/crypto/hex.h"
#include "edge/tracker/door.h"

namespace mixcast {
namespace {

using ticket::Flaw;

constexpr std::size_t kSecretDigits = 24;
constexpr std::size_t kFolderDigits = kSecretDigits + 12;  // What follows is for other servers.
constexpr std::size_t kChunksRemembered = 64;
constexpr int kChunksOfAStart = 6;  // Three of video, and three of audio.
constexpr std::size_t kChunksWeighed = 12;

std::uint64_t take_hex(std::string_view& text, std::size_t digits) {
  const std::string_view taken = text.substr(0, digits);
  text.remove_prefix(taken.size());
  std::uint64_t value = 0;
  std::from_chars(taken.begin(), taken.end(), value, 16);
  return value;
}

}  // namespace

std::string HlsSessions::Session::folder() const { return fmt::format("{}{:012x}", secret, shown_ms); }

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

std::string HlsSessions::mac_of(std::string_view text, const Address& site) const {
  const std::string message = fmt::format("{} {}", site.to_string(), text);
  return to_hex(real_crypto().hmac(real_crypto().derive(key_, "hls folders"), bytes_of(message)))
      .substr(0, kSecretDigits);
}

HlsSessions::Session* HlsSessions::enter(EventTime now, const ticket::Ticket& ticket, const Address& site) {
  const auto [found, is_new] = sessions_.try_emplace(ticket.seat);
  Session& session = found->second;
  const bool goes_on = !is_new && ticket.holder == session.ticket.holder &&
                       (ticket.holder ? session.follow(now, site) : site == session.site);
  if (!goes_on) {
    if (!is_new && site != session.site && site != session.opener && now - session.used < kIdle)
      return nullptr;
    seats_.erase(session.secret);
    const std::uint64_t holder = tracking::holder_of(real_crypto(), ticket, site);
    session = {.secret = mac_of(fmt::format("holder {} of {}", holder, ticket.seat), site),
               .shown_ms = session.shown_ms,
               .opener = site,
               .site = site};
    seats_[session.secret] = ticket.seat;
  }
  session.ticket = ticket;
  session.used = now;
  return &session;
}

tl::expected<std::string, Flaw> HlsSessions::open(EventTime now, const ticket::Ticket& ticket,
                                                  const Address& site) {
  Session* session = enter(now, ticket, site);
  if (session == nullptr) return tl::unexpected{Flaw::kInUse};
  session->shown_ms = std::max(session->shown_ms + 1, now.time_since_epoch() / 1ms);
  const std::string folder =
      fmt::format("{}{:016x}{:d}{:016x}{}", session->folder(), ticket.expires.time_since_epoch().count(),
                  ticket.holder.has_value(), ticket.holder.value_or(0), to_hex(bytes_of(ticket.seat)));
  return folder + mac_of(folder, site);
}

// It counts as a showing of the ticket at the time when the folder was made.
void HlsSessions::take_up(EventTime now, std::string_view folder, const Address& site) {
  if (folder.size() <= kFolderDigits + kSecretDigits) return;
  std::string_view rest = folder.substr(0, folder.size() - kSecretDigits);
  if (!folder.ends_with(mac_of(rest, site))) return;
  rest.remove_prefix(kSecretDigits);
  const auto shown_ms = static_cast<std::int64_t>(take_hex(rest, kFolderDigits - kSecretDigits));
  ticket::Ticket ticket{.expires = EventTime{Duration{take_hex(rest, 16)}}};
  const bool names_holder = take_hex(rest, 1) != 0;
  if (const std::uint64_t holder = take_hex(rest, 16); names_holder) ticket.holder = holder;
  while (!rest.empty()) ticket.seat += static_cast<char>(take_hex(rest, 2));
  const auto known = sessions_.find(ticket.seat);
  if (known != sessions_.end() && known->second.shown_ms >= shown_ms) return;
  if (now >= ticket.expires || !make_room(now, ticket.seat)) return;
  if (Session* session = enter(now, ticket, site)) {
    seats_.erase(std::exchange(session->secret, folder.substr(0, kSecretDigits)));
    seats_[session->secret] = ticket.seat;
    session->shown_ms = shown_ms;
  }
}

tl::expected<ticket::Ticket, Flaw> HlsSessions::use(EventTime now, std::string_view folder,
                                                    std::string_view file, const Address& site) {
  take_up(now, folder, site);
  folder = folder.substr(0, kFolderDigits);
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

void HlsSessions::note_chunk(EventTime now, const std::string& seat, std::uint32_t sequence) {
  Session& session = sessions_.at(seat);
  session.last_chunk = now;
  session.sequences.insert(sequence);
  if (session.sequences.size() > kChunksWeighed) session.sequences.erase(session.sequences.begin());
}

bool HlsSessions::plays_only_here(EventTime now, const std::string& seat) const {
  const Session& session = sessions_.at(seat);
  const std::set<std::uint32_t>& taken = session.sequences;
  return now - session.last_chunk < kIdle && taken.size() >= 2 &&
         5 * taken.size() > 4 * (std::size_t{*taken.rbegin() - *taken.begin()} + 1);
}

void HlsSessions::give_up(const std::string& seat) { sessions_.at(seat).used -= kIdle; }

}  // namespace mixcast
