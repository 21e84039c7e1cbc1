#include "edge/http/hls_sessions.h"

#include <charconv>

#include "base/crypto/hex.h"
#include "edge/tracker/door.h"

namespace mixcast {
namespace {

using ticket::Flaw;

constexpr std::size_t kSecretDigits = 24;
constexpr std::size_t kFolderDigits = kSecretDigits + 12;  // The token follows.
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

std::int64_t shown_ms_of(std::string_view folder) {
  folder.remove_prefix(kSecretDigits);
  return static_cast<std::int64_t>(take_hex(folder, kFolderDigits - kSecretDigits));
}

}  // namespace

std::string HlsSessions::Session::folder() const { return fmt::format("{}{:012x}", secret, shown_ms); }

// A phone that changes networks goes on at once. Two players would have to take it from each other all the
// time.
bool HlsSessions::Session::follow(EventTime now, const Address& to) {
  if (site == to) return true;
  if (now < next_move) return false;
  site = to;
  former_claimant = std::exchange(claimant, to);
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

std::string HlsSessions::secret_for(const ticket::Ticket& ticket, const Address& site) const {
  const std::string message = fmt::format("{} holder {} of {}", site.to_string(),
                                          tracking::holder_of(real_crypto(), ticket, site), ticket.seat);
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
    session = {.secret = secret_for(ticket, site),
               .shown_ms = session.shown_ms,
               .opener = site,
               .site = site,
               .claimant = site};
    seats_[session.secret] = ticket.seat;
  }
  session.ticket = ticket;
  session.used = now;
  return &session;
}

tl::expected<std::string, Flaw> HlsSessions::open(EventTime now, const ticket::Ticket& ticket,
                                                  const Address& site, std::string_view token) {
  Session* session = enter(now, ticket, site);
  if (session == nullptr) return tl::unexpected{Flaw::kInUse};
  session->shown_ms = std::max(session->shown_ms + 1, now.time_since_epoch() / 1ms);
  Bytes box(token.size() + sizeof(Tag));
  copy_bytes(bytes_of(token), box);
  real_crypto().seal(key_for(session->folder()), 0, {}, box);
  return session->folder() + to_hex(box);
}

// Each showing has its own, so the nonce can be fixed.
Key HlsSessions::key_for(std::string_view folder) const {
  return real_crypto().hmac(real_crypto().derive(key_, "hls tokens"),
                            bytes_of(folder.substr(0, kFolderDigits)));
}

bool HlsSessions::is_new(std::string_view folder) const {
  if (folder.size() <= kFolderDigits) return false;
  const auto seat = seats_.find(folder.substr(0, kSecretDigits));
  return seat == seats_.end() || sessions_.at(seat->second).shown_ms < shown_ms_of(folder);
}

std::optional<std::string> HlsSessions::token_in(std::string_view folder) const {
  Bytes box;
  for (auto rest = folder.substr(kFolderDigits); !rest.empty();) box.push_back(take_hex(rest, 2));
  if (box.size() < sizeof(Tag) || !real_crypto().open(key_for(folder), 0, {}, box)) return std::nullopt;
  return std::string{box.begin(), box.end() - sizeof(Tag)};
}

// It counts as a showing of the ticket at the time when the folder was made.
void HlsSessions::take_up(EventTime now, std::string_view folder, const ticket::Ticket& ticket,
                          const Address& site) {
  const std::string_view secret = folder.substr(0, kSecretDigits);
  if (const auto seat = seats_.find(secret); seat != seats_.end() && seat->second != ticket.seat) return;
  const std::int64_t shown_ms = shown_ms_of(folder);
  const auto known = sessions_.find(ticket.seat);
  if (known != sessions_.end() && known->second.shown_ms >= shown_ms) return;
  if (!make_room(now, ticket.seat)) return;
  if (Session* session = enter(now, ticket, site)) {
    session->may_have_moved = secret != secret_for(ticket, site);
    seats_.erase(std::exchange(session->secret, secret));
    seats_[session->secret] = ticket.seat;
    session->shown_ms = shown_ms;
  }
}

tl::expected<ticket::Ticket, Flaw> HlsSessions::use(EventTime now, std::string_view folder,
                                                    std::string_view file, const Address& site) {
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
  held.holder = tracking::holder_of(real_crypto(), held, session.claimant);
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

// A player that was served here before it moved can go on under its former name.
bool HlsSessions::note_refusal(const std::string& seat) {
  Session& session = sessions_.at(seat);
  if (const auto former = std::exchange(session.former_claimant, std::nullopt)) {
    session.claimant = *former;
    return true;
  }
  session.used -= kIdle;
  return session.may_have_moved;
}

void HlsSessions::clear() {
  sessions_.clear();
  seats_.clear();
}

}  // namespace mixcast
