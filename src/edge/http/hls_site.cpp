#include "edge/http/hls_site.h"

#include "base/crypto/hex.h"
#include "host/event_link.h"
#include "protocol/ticket/jwt.h"

namespace mixcast {
namespace {

using ticket::Flaw;

constexpr std::string_view kTicketOption = "ticket=";
// A player asks for the playlist at least once a chunk.
constexpr Duration kIdle = 15s;
// One that was only paused can go on.
constexpr Duration kForgotten = 1h;
constexpr std::size_t kMaxSessions = 20'000;

http::Response refusal(Flaw flaw) { return {.status = 403, .body = fmt::format("{}\n", reason_for(flaw))}; }
http::Response unavailable(std::string_view why) { return {.status = 503, .body = fmt::format("{}\n", why)}; }

}  // namespace

bool HlsSite::Session::is_open_to(EventTime now, const Address& from) const {
  return site == site_of({from.ip}) || opener == site_of({from.ip}) || now - used >= kIdle;
}

// A phone that changes networks goes on at once. Two players would have to take it from each other all the
// time.
bool HlsSite::Session::follow(EventTime now, const Address& from) {
  if (site == site_of({from.ip})) return true;
  if (now < next_move) return false;
  site = site_of({from.ip});
  next_move = now + kIdle;
  return true;
}

void HlsSite::show(const ViewerEvent& event) {
  if (const auto* played = std::get_if<Played>(&event); played && played->rung == kWholeStream)
    hls_.add(played->segment);
  if (!std::holds_alternative<Ended>(event)) return;
  hls_.end_before(end_);
  ladder_.end();
}

void HlsSite::add(Instant now, const Body& piece) {
  if (piece.rung() == kWholeStream && piece.header().size == 0) end_ = piece.header().id;
  ladder_.add(now, piece);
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
  return host_time < last_served_ + kIdle ? std::max(hls_.listed_length(), ladder_.listed_length())
                                          : Duration{};
}

http::Response HlsSite::route(Instant host_time, EventTime now, const http::Request& request) {
  if (!request.path.starts_with('/')) return http::not_found();
  const std::string_view path = std::string_view{request.path}.substr(1);
  if (entry_.open) return serve(path);
  if (path == kHlsPlaylistName && !checks_.take(host_time, request.from))
    return {.status = 429, .body = "too many tickets at once\n"};
  if (path == kHlsPlaylistName) return open_session(now, request);
  const std::size_t slash = path.find('/');
  const auto session = sessions_.find(path.substr(0, slash));
  if (session == sessions_.end() || slash == std::string_view::npos) return refusal(Flaw::kMissing);
  if (now >= session->second.ticket.expires) return refusal(Flaw::kExpired);
  if (!session->second.follow(now, request.from)) return refusal(Flaw::kInUse);
  if (holds_ && !holds_(session->second.ticket, session->second.opener, host_time + kIdle))
    return refusal(Flaw::kInUse);
  session->second.used = now;
  return serve(path.substr(slash + 1));
}

http::Response HlsSite::open_session(EventTime now, const http::Request& request) {
  if (!entry_.issuer) return unavailable("this relay has not joined, or its own ticket is not a relay's");
  const std::string token = percent_decoded(option_in(request.query, kTicketOption));
  if (token.empty()) return refusal(Flaw::kMissing);
  const auto ticket = ticket::read_ticket(real_crypto(), *entry_.issuer, channel_, token, now);
  if (!ticket) return refusal(ticket.error());

  const auto same_seat = [&](const auto& entry) { return entry.second.ticket.seat == ticket->seat; };
  const auto old = std::ranges::find_if(sessions_, same_seat);
  if (old != sessions_.end() && !old->second.is_open_to(now, request.from)) return refusal(Flaw::kInUse);
  std::erase_if(sessions_,
                [&](const auto& entry) { return same_seat(entry) || now - entry.second.used > kForgotten; });
  if (sessions_.size() == kMaxSessions) return unavailable("this relay is full");

  const std::string folder = to_hex(real_crypto().mac(seed_, bytes_of("folder")));
  seed_ = real_crypto().derive(seed_, "next");
  const Address site = site_of({request.from.ip});
  sessions_[folder] = {.ticket = *ticket, .opener = site, .site = site, .used = now};
  return {.status = 302, .location = fmt::format("{}/{}", folder, kHlsPlaylistName)};
}

http::Response HlsSite::serve(std::string_view name) {
  if (ladder_.is_on() ? ladder_.is_playlist(name) : name == kHlsPlaylistName) {
    const auto playlist = ladder_.is_on() ? ladder_.playlist(name) : hls_.playlist();
    if (!playlist || !(ladder_.is_on() || hls_.is_playable())) return unavailable("no video yet");
    return {.type = "application/vnd.apple.mpegurl", .body = *playlist};
  }
  const auto chunk = name.find('/') == std::string_view::npos ? hls_.chunk(name) : ladder_.chunk(name);
  if (chunk == nullptr) return http::not_found();
  return {.type = "video/mp2t", .shared_body = http::SharedBody{*chunk, chunk}};
}

}  // namespace mixcast
