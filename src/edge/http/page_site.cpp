#include "edge/http/page_site.h"

#include "base/crypto/hex.h"
#include "platform/http/assets.h"
#include "platform/http/framing.h"

namespace mixcast {

namespace {

// An open run must not serve what was published for ticket holders.
bool begins_afresh(const Beacon& last, const Beacon& next) {
  return (last.end && !next.end) || (last.tickets && !next.tickets);
}

}  // namespace

PageSite::PageSite(const ChannelId& channel, DoorSocket doors)
    : channel_(channel),
      folder_(fmt::format("/{}/", to_hex(channel))),
      stream_(channel),
      doors_(std::move(doors)) {
  doors_.add(stream_.door());
  doors_.add(hls_door_);
  description_["protocol"] = kProtocolVersion;
  restart_hls();
}

void PageSite::restart_hls() {
  hls_ = HlsSite{channel_, fresh_seed()};
  hls_.set_seat_check([this](const ticket::Ticket& ticket, Instant until, tracking::Door::Use use) {
    return hls_door_.hold(host_now(), ticket, {}, until, use);
  });
}

void PageSite::offer_past(std::shared_ptr<past::Source> source) {
  past_ = std::make_unique<past::Site>(channel_, std::move(source));
  doors_.add(past_->door());
}

void PageSite::set_event(const std::optional<EventState>& event) {
  if (event && event_ && begins_afresh(event_->beacon.beacon, event->beacon.beacon)) {
    forget_event();
    first_ = event->beacon.beacon.first_segment;
  }
  stream_.set_event(event);
  if (!event) return;
  reports_.set_event(event);
  event_ = event;
  tell_hls(*event);
  if (event->secrets) hls_door_.set_secrets(*event->secrets);
  if (past_) past_->set_event(*event, newest_ >= event->beacon.beacon.first_segment);
  if (event->secrets) doors_.exchange(host_now());
}

void PageSite::tell_hls(const EventState& event) {
  const Beacon& beacon = event.beacon.beacon;
  hls_.set_ladder(event.level_is_old ? Ladder{} : event.level.ladder, beacon.first_segment);
  if (event.secrets) hls_.set_secrets(*event.secrets);
  hls_.set_entry({!beacon.tickets, event.secrets ? std::optional{event.secrets->issuer()} : std::nullopt});
}

void PageSite::forget_event() {
  stream_.forget_event();
  restart_hls();
  reports_.set_event({});
  event_.reset();
  event_id_ = 0;
}

void PageSite::add(Instant now, const Body& body) {
  if (body.header().id < first_) return;
  hls_is_stale_ = hls_is_stale_ && body.header().size == 0;
  if (body.header().size != 0) newest_ = std::max(newest_, body.index().first);
  reports_.note_video(now);
  stream_.add(now, body);
  hls_.add(now, body);
}

void PageSite::show(const ViewerEvent& event) {
  if (const auto* played = std::get_if<Played>(&event); played == nullptr || played->segment.id >= first_)
    hls_.show(event);
}

void PageSite::set_standing_by(bool stands_by) {
  stream_.set_standing_by(stands_by);
  hls_is_stale_ = hls_is_stale_ || stands_by;
}

void PageSite::set_outage(Outage outage) {
  outage_ = outage;
  stream_.set_outage(outage);
}

// Half a playlist lasts long enough for each player to load it again.
void PageSite::doubt_end(Duration since_end) {
  hls_is_stale_ = hls_is_stale_ || since_end > hls_.still_wanted(host_now()) / 2;
}

void PageSite::describe(const PageDetails& details) {
  const bool has_moved_on = event_id_ != 0 && details.event > event_id_ && event_;
  // The next event has no beacon until a primary is elected.
  hls_is_stale_ = hls_is_stale_ || (has_moved_on && has_seen_end());
  // To an edge that has missed the End, the beacons show only a restart. Its streams' video has expired.
  if (has_moved_on && !has_seen_end()) {
    restart_hls();
    tell_hls(*event_);
  }
  event_id_ = std::max(event_id_, details.event);
  poster_ = details.poster;
  // A new poster must not come from a browser's cache.
  description_.update({{"title", details.title},
                       {"starts_at", details.starts_at},
                       {"mesh_percent", details.mesh_percent},
                       {"browser_rtp", details.browser_rtp},
                       {"carried", details.is_carried},
                       {"poster", poster_ ? "poster?" + poster_->sha256.substr(0, 16) : ""}});
}

void PageSite::set_route(const StreamSite::Route& route) {
  description_["edges"] = route.edges;
  stream_.set_route(route);
}

void PageSite::tick(Instant now) {
  doors_.exchange(now);
  stream_.tick(now, wall_clock());
  hls_players_.tick(now);
  reports_.tick(now);
  if (past_) past_->tick(now);
}

SiteStats PageSite::stats(Instant now) const {
  SiteStats stats{stream_.stats(now), reports_.sums(), hls_players_.bytes()};
  stats.experience.heads.unmeasured = stats.unmeasured + hls_players_.players();
  stats.experience.totals.unmeasured_kb =
      static_cast<std::int64_t>((stats.unmeasured_bytes + stats.hls_bytes) / 1000);
  return stats;
}

http::Response PageSite::respond(const http::Request& request) {
  if (request.path.starts_with(StreamSite::kRoot)) return stream_.respond(host_now(), wall_clock(), request);
  if (past_ && request.path.starts_with(past_->root()))
    return past_->respond(host_now(), wall_clock(), request);
  if (request.path == folder_ + "event.json") {
    return {.type = "application/json",
            .body = description_.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace),
            .cache = "public, max-age=1"};
  }
  if (request.path == folder_ + "report") return reports_.respond(host_now(), wall_clock(), request);
  if (poster_ && request.path == folder_ + "poster")
    return {.type = poster_->type, .shared_body = http::SharedBody{poster_->bytes, poster_}};
  const std::string hls_folder = std::string{kHlsRoot} + folder_.substr(1);
  if (!request.path.starts_with(hls_folder)) return serve_file(request.path);
  http::Request within = request;
  within.path.erase(0, hls_folder.size() - 1);
  return serve_hls(within);
}

http::Response PageSite::serve_hls(const http::Request& request) {
  if (request.path.ends_with(kHlsPlaylistName) ? !event_ || hls_is_stale_
                                               : !event_ && request.path.ends_with(".ts"))
    return {.status = 503, .body = "this server has no live video\n", .cache = "no-store"};
  // The origins may only be restarting, and a player that is refused would not come back.
  const bool waits = outage_ == Outage::kUnknown && hls_players_.has_player_at(request.from);
  if (outage_ != Outage::kNone && !waits && request.path.ends_with(kHlsPlaylistName)) {
    // Some players give up at the first refusal, and the video may be back in a moment, or after a restart.
    return {.status = 503,
            .body = "this server gets no video from the origin\n",
            .cache = "no-store",
            .hold = outage_ == Outage::kUnknown ? 30s : 2s,
            .recheck = StreamSite::kTick};
  }
  http::Response response = hls_.respond(host_now(), wall_clock(), request);
  if (response.status == 200)
    hls_players_.note(host_now(), request.from, request.path, http::body_of(response).size());
  return response;
}

// Only the watch page's files are built in compressed, and every browser that can run it takes gzip.
http::Response PageSite::serve_file(const std::string& path) {
  return http::serve_compressed(path.size() <= 1 ? "index.html" : path.substr(1));
}

}  // namespace mixcast
