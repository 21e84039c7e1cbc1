#include "watch/player_site.h"

#include "http/assets.h"
#include "os/system.h"
#include "watch/showing.h"

namespace mixcast {
namespace {

http::Response respond(const std::shared_ptr<Showing>& showing, const http::Request& request) {
  const Instant now = host_now();
  const auto stream = [&](auto add) -> http::Response {
    if (showing->ended(now)) return {.status = 410, .body = "the event has ended\n"};
    return {.type = "video/mp2t", .stream = std::bind_front(add, &showing->feed())};
  };
  if (request.path == "/live.ts") return stream(&PlayerFeed::add_player);
  if (request.path == "/unbroken.ts") return stream(&PlayerFeed::add_page);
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
  server_.post([showing = showing_, event = std::move(event)]() mutable {
    showing->note(host_now(), std::move(event));
  });
}

void PlayerSite::update(Instant now, const ViewerStats& stats) {
  server_.post([showing = showing_, now, stats] { showing->update(now, stats); });
}

std::string PlayerSite::page_url() const { return fmt::format("http://{}/", server_.address().to_string()); }

std::string PlayerSite::stream_url() const { return page_url() + "live.ts"; }

}  // namespace mixcast
