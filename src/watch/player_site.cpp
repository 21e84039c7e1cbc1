#include "watch/player_site.h"

#include <nlohmann/json.hpp>
#include <set>

#include "http/assets.h"
#include "monitor/rate_meter.h"
#include "os/system.h"
#include "watch/feed.h"
#include "watch/progress.h"

namespace mixcast {
namespace {

using nlohmann::json;

std::int64_t whole_ms(Duration span) { return span / 1ms; }

std::set<std::string> suppliers_of(const ViewerStats& stats) {
  std::set<std::string> suppliers;
  for (const LaneStats& lane : stats.lanes) {
    if (lane.supplier) suppliers.insert(lane.supplier->to_string());
  }
  return suppliers;
}

int most_hops(const ViewerStats& stats) {
  return stats.lanes.empty() ? 0 : std::ranges::max(stats.lanes, {}, &LaneStats::hops).hops;
}

}  // namespace

struct PlayerSite::Site {
  std::optional<Rate> max_upload;
  PlayerFeed feed;
  Progress progress;
  ViewerStats stats;
  RateMeter upload;

  void show(Instant now, ViewerEvent event) {
    progress.note(now, event);
    if (auto* played = std::get_if<Played>(&event)) feed.play(std::move(played->segment));
    if (std::holds_alternative<Ended>(event)) feed.end();
  }

  [[nodiscard]] json status(Instant now) const {
    return {{"state", name_of(progress.state(now))},
            {"skipped_lately", progress.skipped_lately(now)},
            {"retry_ms", whole_ms(progress.retry_in(now))},
            {"reason", progress.retry_reason()},
            {"delay_ms", whole_ms(stats.delay)},
            {"decode_age_ms", whole_ms(stats.decode_age)},
            {"neighbors", stats.neighbors},
            {"suppliers", suppliers_of(stats)},
            {"hops", most_hops(stats)},
            {"stream_kbps", stats.stream_rate.to_kbps()},
            {"upload_kbps", upload.rate().to_kbps()},
            {"max_upload_kbps", max_upload ? json(max_upload->to_kbps()) : json()},
            {"sent_bytes", stats.bytes_sent}};
  }

  http::Response respond(const http::Request& request) {
    const Instant now = host_now();
    const auto stream = [&](auto add) -> http::Response {
      if (progress.state(now) == Progress::State::kEnded)
        return {.status = 410, .body = "the event has ended\n"};
      return {.type = "video/mp2t", .stream = std::bind_front(add, &feed)};
    };
    if (request.path == "/live.ts") return stream(&PlayerFeed::add_player);
    if (request.path == "/unbroken.ts") return stream(&PlayerFeed::add_page);
    if (request.path == "/status.json") {
      return {.type = "application/json",
              .body = status(now).dump(-1, ' ', false, json::error_handler_t::replace)};
    }
    return http::serve_asset(request.path.size() <= 1 ? "watch.html" : request.path.substr(1));
  }
};

Result<PlayerSite> PlayerSite::open(const Address& address, std::optional<Rate> max_upload) {
  const auto site = std::make_shared<Site>(Site{.max_upload = max_upload});
  return http::Server::start(address, std::bind_front(&Site::respond, site)).map([&](http::Server server) {
    return PlayerSite{site, std::move(server)};
  });
}

void PlayerSite::show(Instant now, ViewerEvent event) {
  server_.post(
      [site = site_, now, event = std::move(event)]() mutable { site->show(now, std::move(event)); });
}

void PlayerSite::update(Instant now, const ViewerStats& stats) {
  server_.post([site = site_, now, stats] {
    site->stats = stats;
    site->upload.note(now, stats.bytes_sent);
  });
}

std::string PlayerSite::page_url() const { return fmt::format("http://{}/", server_.address().to_string()); }

std::string PlayerSite::stream_url() const { return page_url() + "live.ts"; }

}  // namespace mixcast
