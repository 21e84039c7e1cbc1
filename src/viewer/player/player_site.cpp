#include "viewer/player/player_site.h"

#include <mutex>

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

struct PlayerSite::Choice {
  std::mutex mutex;
  std::string name;

  std::string read() {
    const std::scoped_lock lock{mutex};
    return name;
  }

  // To POST /wish?rung=NAME.
  http::Response respond(const Ladder& ladder, std::string_view query) {
    constexpr std::string_view kOption = "rung=";
    const std::string_view asked = query.starts_with(kOption) ? query.substr(kOption.size()) : "";
    if (asked != "auto" && !find_rung(ladder, asked))
      return {.status = 400, .body = "the event has no such rung\n"};
    const std::scoped_lock lock{mutex};
    name = asked == "auto" ? "" : asked;
    return {};
  }
};

Result<PlayerSite> PlayerSite::open(const Address& address, const ViewerConfig& config, std::string title) {
  const auto showing = std::make_shared<Showing>(config.max_upload);
  const auto choice = std::make_shared<Choice>();
  choice->name = config.rung.name;
  const auto handler = [showing, choice, title = std::move(title)](const http::Request& request) {
    if (request.path == "/wish" && request.method == "POST")
      return choice->respond(showing->ladder(), request.query);
    showing->set_wish(choice->read());
    return request.path == "/title" ? http::Response{.body = title} : respond(showing, request);
  };
  return http::Server::start(address, handler).map([&](http::Server server) {
    return PlayerSite{showing, choice, std::move(server)};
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

void PlayerSite::set_ladder(const Ladder& ladder) {
  server_.post([showing = showing_, ladder] { showing->set_ladder(ladder); });
}

std::string PlayerSite::choice() const { return choice_->read(); }

std::string PlayerSite::page_url() const { return fmt::format("http://{}/", server_.address().to_string()); }

std::string PlayerSite::stream_url() const { return page_url() + "live.ts"; }

}  // namespace mixcast
