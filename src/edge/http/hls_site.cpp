#include "edge/http/hls_site.h"

#include <charconv>

#include "edge/tracker/seat_registry.h"
#include "host/event_link.h"
#include "protocol/ticket/jwt.h"

namespace mixcast {
namespace {

using ticket::Flaw;

constexpr std::string_view kTicketOption = "ticket=";
constexpr std::size_t kMostPlayers = 100'000;
constexpr std::size_t kMostPrograms = 64;
// By then, a server that the player has left holds its seat no more.
constexpr Duration kSeatWait = tracking::kSeatLease + 5s;
constexpr Duration kVideoFlows = 2s;
constexpr Duration kFirstChunks = 15s;

http::Response refusal(Flaw flaw) { return {.status = 403, .body = fmt::format("{}\n", reason_for(flaw))}; }
http::Response unavailable(std::string_view why) { return {.status = 503, .body = fmt::format("{}\n", why)}; }

// Some players give up at the first refusal.
http::Response held(http::Response response, Duration longest, Duration recheck = 250ms) {
  response.hold = longest;
  response.recheck = recheck;
  return response;
}

http::Response no_issuer() {
  return held(unavailable("this relay has not joined, or its own ticket is not a relay's"), 2s);
}

std::string_view file_of(std::string_view path) { return path.substr(path.rfind('/') + 1); }

// Another server may play a few seconds ahead of this one.
bool is_soon_listed(const Hls* stream, std::string_view file) {
  constexpr SegmentId kMostAhead = 2000;  // A chunk is named after its first segment.
  SegmentId number = 0;
  std::from_chars(file.data(), file.data() + file.size(), number);
  const std::vector<HlsChunk> listed = stream != nullptr ? stream->listed() : std::vector<HlsChunk>{};
  return !listed.empty() && number > listed.back().first && number <= listed.back().first + kMostAhead;
}

}  // namespace

void HlsSite::show(const ViewerEvent& event) {
  if (const auto* played = std::get_if<Played>(&event); played && played->rung == kWholeStream)
    hls_.add(played->segment);
  const bool has_ended = std::holds_alternative<Ended>(event);
  if (has_ended) hls_.end_before(end_);
  if (has_ended) ladder_.end();
  ladder_.join(hls_);
}

void HlsSite::add(Instant now, const Body& piece) {
  last_video_ = piece.header().size != 0 ? now : kLongAgo;
  if (piece.rung() == kWholeStream && piece.header().size == 0) end_ = piece.header().id;
  ladder_.add(now, piece);
  ladder_.join(hls_);
}

void HlsSite::set_entry(const EntryRule& entry) {
  entry_ = entry;
  if (entry.issuer && std::exchange(sessions_issuer_, entry.issuer) != entry.issuer) sessions_.clear();
}

// A cache in front may keep only an open event's video.
http::Response HlsSite::respond(Instant host_time, EventTime now, const http::Request& request) {
  http::Response response = route(host_time, now, request);
  response.cache = !entry_.open || response.status != 200     ? "no-store"
                   : request.path.ends_with(kHlsPlaylistName) ? "public, max-age=1"
                                                              : "public, max-age=60, immutable";
  if (response.status == 200) last_served_ = host_time;
  return response;
}

Duration HlsSite::still_wanted(Instant host_time) const {
  return host_time < last_served_ + HlsSessions::kIdle
             ? std::max(hls_.listed_length(), ladder_.listed_length())
             : Duration{};
}

http::Response HlsSite::route(Instant host_time, EventTime now, const http::Request& request) {
  if (!request.path.starts_with('/')) return http::not_found();
  const std::string_view path = std::string_view{request.path}.substr(1);
  if (entry_.open) return serve(host_time, path, request);
  if (path == kHlsPlaylistName && !checks_.take(host_time, request.from))
    return {.status = 429, .body = "too many tickets at once\n"};
  if (path == kHlsPlaylistName) return open_session(now, request);
  const std::size_t slash = path.find('/');
  if (slash == std::string_view::npos) return refusal(Flaw::kMissing);
  const std::string_view file = path.substr(slash + 1);
  if (const auto known = take_up(host_time, now, path.substr(0, slash), request.from); !known)
    return known.error();
  const auto ticket = sessions_.use(now, path.substr(0, slash), file, site_of({request.from.ip}));
  if (!ticket) return refusal(ticket.error());
  if (const Hls* stream = stream_at(file); stream != nullptr && stream->find(file_of(file)) != nullptr)
    sessions_.note_chunk(now, ticket->seat, stream->find(file_of(file))->mark.sequence);
  using enum tracking::Door::Use;
  const auto use = sessions_.plays_only_here(now, ticket->seat) ? kWhole : kPart;
  const Standing standing =
      holds_ ? holds_(*ticket, host_time + HlsSessions::kIdle, use) : Standing::kGranted;
  if (standing == Standing::kRefused) {
    const bool may_get_in = sessions_.note_refusal(ticket->seat);
    return may_get_in ? held(refusal(Flaw::kInUse), kSeatWait) : refusal(Flaw::kInUse);
  }
  // A chunk cannot be taken back, so the trackers answer first.
  if (standing != Standing::kGranted)
    return held(unavailable("the ticket is being checked"), kSeatWait, 50ms);
  return serve(host_time, file, request);
}

tl::expected<void, http::Response> HlsSite::take_up(Instant host_time, EventTime now, std::string_view folder,
                                                    const Address& from) {
  if (!sessions_.is_new(folder)) return {};
  if (!entry_.issuer) return tl::unexpected{no_issuer()};
  if (!checks_.take(host_time, from))
    return tl::unexpected{held(unavailable("too many tickets at once"), kSeatWait)};
  const auto token = sessions_.token_in(folder);
  if (!token) return tl::unexpected{refusal(Flaw::kForged)};
  const auto ticket = ticket::read_ticket(real_crypto(), *entry_.issuer, channel_, *token, now);
  if (!ticket) return tl::unexpected{refusal(ticket.error())};
  sessions_.take_up(now, folder, *ticket, site_of({from.ip}));
  return {};
}

http::Response HlsSite::open_session(EventTime now, const http::Request& request) {
  if (!entry_.issuer) return no_issuer();
  const std::string token = percent_decoded(option_in(request.query, kTicketOption));
  if (token.empty()) return refusal(Flaw::kMissing);
  const auto ticket = ticket::read_ticket(real_crypto(), *entry_.issuer, channel_, token, now);
  if (!ticket) return refusal(ticket.error());

  if (!sessions_.make_room(now, ticket->seat)) return unavailable("this relay is full");
  const auto folder = sessions_.open(now, *ticket, site_of({request.from.ip}), token);
  if (!folder) return refusal(folder.error());
  return {.status = 302, .location = fmt::format("{}/{}", *folder, kHlsPlaylistName)};
}

const Hls* HlsSite::stream_at(std::string_view path) const {
  return path.find('/') == std::string_view::npos ? &hls_ : ladder_.rung_at(path);
}

http::Response HlsSite::serve(Instant now, std::string_view name, const http::Request& request) {
  if (file_of(name) == kHlsPlaylistName) return serve_playlist(now, name, request);
  const auto chunk = stream_at(name) == &hls_ ? hls_.chunk(name) : ladder_.chunk(name);
  if (chunk != nullptr) return {.type = "video/mp2t", .shared_body = http::SharedBody{*chunk, chunk}};
  // Behind one host name, the playlist may have been another server's.
  const HlsChunk* own = stream_at(name) != nullptr ? stream_at(name)->counterpart_of(file_of(name)) : nullptr;
  if (own == nullptr && is_soon_listed(stream_at(name), file_of(name)))
    return held(http::not_found(), kMaxDelay, 50ms);
  if (own == nullptr || own->name == file_of(name)) return http::not_found();
  return {.status = 302, .location = own->name};
}

http::Response HlsSite::serve_playlist(Instant now, std::string_view name, const http::Request& request) {
  if (now - swept_ > HlsSessions::kIdle) {
    swept_ = now;
    std::erase_if(players_, [&](const auto& each) { return each.second <= now; });
  }
  const Hls* stream = stream_at(name);
  if (stream == nullptr) return http::not_found();
  // One address can fill only so many places.
  const std::size_t program = stream == &hls_ ? std::hash<std::string>{}(request.agent) % kMostPrograms : 0;
  const std::tuple listener{Address{request.from.ip}, std::string{name.substr(0, name.find('/'))}, program};
  const auto known = players_.find(listener);
  if (known == players_.end() || known->second <= now) {
    if (ladder_.is_on() ? !ladder_.is_playlist(name) : stream != &hls_) return http::not_found();
    if (ladder_.is_on() && stream == &hls_) return answer_with(now, ladder_.playlist(name));
  }
  if (!stream->is_playable()) return answer_with(now, std::nullopt);
  if (known != players_.end() || players_.size() < kMostPlayers)
    players_[listener] = now + HlsSessions::kIdle + stream->target();
  // Some players give up at a refusal, so they wait until the new video fills a playlist.
  if (stream->is_in_doubt())
    return {.status = 503, .body = "no video yet\n", .hold = 5 * stream->target(), .recheck = 250ms};
  return answer_with(now, stream->playlist());
}

// After a restart, players come back before the first three chunks are made.
http::Response HlsSite::answer_with(Instant now, const std::optional<std::string>& playlist) const {
  if (playlist) return {.type = "application/vnd.apple.mpegurl", .body = *playlist};
  return held(unavailable("no video yet"), now - last_video_ < kVideoFlows ? kFirstChunks : 0s);
}

}  // namespace mixcast
