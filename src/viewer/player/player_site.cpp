#include "viewer/player/player_site.h"

#include "platform/http/assets.h"
#include "platform/os/system.h"
#include "viewer/player/showing.h"

namespace mixcast {
namespace {

http::Response respond(const std::shared_ptr<Showing>& showing, const http::Request& request) {
  const Instant now = host_now();
  PlayerFeed* const feed = &showing->feed();
  const auto stream = [&](auto add) -> http::Response {
    if (showing->ended(now)) return {.status = 410, .body = "the event has ended\n"};
    return {.type = "video/mp2t", .stream = add};
  };
  if (request.path == "/live.ts") return stream(std::bind_front(&PlayerFeed::add_player, feed));
  if (request.path == "/unbroken.ts") return stream([feed](auto page) { feed->add_page(host_now(), page); });
  if (request.path == "/status.json") return {.type = "application/json", .body = showing->status_json(now)};
  // It is the watch page, with another script in charge.
  if (request.path == "/index.js") return http::serve_asset("watch.js");
  return http::serve_asset(request.path.size() <= 1 ? "index.html" : request.path.substr(1));
}

}  // namespace

Result<PlayerSite> PlayerSite::open(const Address& address, std::optional<Rate> max_upload,
                                    std::string title) {
  const auto showing = std::make_shared<Showing>(max_upload);
  const auto handler = [showing, title = std::move(title)](const http::Request& request) {
    return request.path == "/title" ? http::Response{.body = title} : respond(showing, request);
  };
  return http::Server::start(address, handler).map([&](http::Server server) {
    return PlayerSite{showing, std::move(server)};
  });
}

void PlayerSite::show(ViewerEvent event) {
  server_.post([showing = showing_, event = std::move(event), posted = host_now()]() mutable {
    const Instant now = host_now();
    if (auto* played = std::get_if<Played>(&event)) played->age += now - posted;
    showing->note(now, std::move(event));
  });
}

void PlayerSite::update(Instant now, const ViewerStats& stats) {
  server_.post([showing = showing_, now, stats] { showing->update(now, stats); });
}

std::string PlayerSite::page_url() const { return fmt::format("http://{}/", server_.address().to_string()); }

std::string PlayerSite::stream_url() const { return page_url() + "live.ts"; }

}  // namespace mixcast
