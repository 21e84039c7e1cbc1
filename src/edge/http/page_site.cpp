#include "edge/http/page_site.h"

#include "base/crypto/hex.h"
#include "platform/http/assets.h"

namespace mixcast {

// A player asks for the playlist at least once a chunk.
constexpr Duration kPlayerGone = 15s;
constexpr std::size_t kMaxPlayers = 100'000;

PageSite::PageSite(const ChannelId& channel, DoorSocket doors)
    : channel_(channel),
      folder_(fmt::format("/{}/", to_hex(channel))),
      stream_(channel),
      doors_(std::move(doors)) {
  doors_.add(stream_.door());
  doors_.add(hls_door_);
  restart_hls();
}

void PageSite::restart_hls() {
  hls_ = HlsSite{channel_, fresh_seed()};
  hls_.set_seat_check([this](const ticket::Ticket& ticket, Instant until) {
    return hls_door_.hold(host_now(), ticket, {}, until);
  });
}

void PageSite::offer_past(std::shared_ptr<past::Source> source) {
  past_ = std::make_unique<past::Site>(channel_, std::move(source));
  doors_.add(past_->door());
}

void PageSite::set_event(const std::optional<EventState>& event) {
  stream_.set_event(event);
  if (!event) return;
  const Beacon& beacon = event->beacon.beacon;
  if (std::exchange(has_seen_end_, beacon.end.has_value()) && !has_seen_end_) restart_hls();
  hls_.set_ladder(event->level.ladder);
  hls_.set_entry({!beacon.tickets, event->secrets ? std::optional{event->secrets->issuer()} : std::nullopt});
  if (event->secrets) hls_door_.set_secrets(*event->secrets);
  if (past_) past_->set_event(*event);
  if (event->secrets) doors_.exchange(host_now());
}

void PageSite::describe(const PageDetails& details) {
  poster_ = details.poster;
  // A new poster must not come from a browser's cache.
  description_.update({{"title", details.title},
                       {"starts_at", details.starts_at},
                       {"poster", poster_ ? "poster?" + poster_->sha256.substr(0, 16) : ""}});
}

void PageSite::set_route(const StreamSite::Route& route) {
  description_["edges"] = route.edges;
  stream_.set_route(route);
}

void PageSite::tick(Instant now) {
  doors_.exchange(now);
  stream_.tick(now, wall_clock());
  std::erase_if(hls_players_, [&](const auto& player) { return now - player.second > kPlayerGone; });
  if (past_) past_->tick(now, wall_clock());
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
  if (poster_ && request.path == folder_ + "poster")
    return {.type = poster_->type, .shared_body = http::SharedBody{poster_->bytes, poster_}};
  const std::string hls_folder = std::string{kHlsRoot} + folder_.substr(1);
  if (!request.path.starts_with(hls_folder)) return serve_file(request.path);
  http::Request within = request;
  within.path.erase(0, hls_folder.size() - 1);
  return serve_hls(within);
}

http::Response PageSite::serve_hls(const http::Request& request) {
  http::Response response = hls_.respond(host_now(), wall_clock(), request);
  if (response.status == 200 && hls_players_.size() < kMaxPlayers)
    hls_players_[{request.from.ip}] = host_now();
  return response;
}

// Only the watch page's files are built in compressed, and every browser that can run it takes gzip.
http::Response PageSite::serve_file(const std::string& path) {
  return http::serve_compressed(path.size() <= 1 ? "index.html" : path.substr(1));
}

}  // namespace mixcast
