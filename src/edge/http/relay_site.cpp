#include "edge/http/relay_site.h"

#include <future>
#include <thread>

#include "edge/http/hls_site.h"
#include "edge/http/net_site.h"
#include "edge/http/page_site.h"
#include "platform/os/stop.h"
#include "platform/os/system.h"
#include "protocol/mesh/viewer.h"

namespace mixcast {

struct RelaySite::Site {
  // A player asks for the playlist at least once a chunk.
  static constexpr Duration kPlayerGone = 15s;
  static constexpr std::size_t kMaxPlayers = 100'000;

  Site(const ChannelId& id, DoorSocket socket)
      : channel(id), hls(id, fresh_seed()), net(id), page(id, std::move(socket)) {
    page.doors().add(hls_door);
    restart_hls();
  }

  // A playlist that has ended cannot go on.
  void restart_hls() {
    hls = HlsSite{channel, fresh_seed()};
    hls.set_seat_check([this](const ticket::Ticket& ticket, const Address& opener, Instant until) {
      return hls_door.hold(host_now(), ticket, opener, until) != tracking::Door::Standing::kRefused;
    });
  }

  ChannelId channel;
  HlsSite hls;
  NetSite net;
  tracking::Door hls_door{real_crypto(), channel, true, fresh_seed()};
  std::atomic<std::uint16_t> past_port = 0;
  PageSite page;
  StreamSite& stream = page.stream();
  std::map<Address, Instant> hls_players;  // By IP address, since HLS tells no two apart.
  bool has_seen_end = false;
  std::mutex stats_mutex;
  StreamSite::Stats stats;
  std::atomic<bool> has_past = false;
  std::atomic<Instant> replay_heard = kLongAgo;  // When an origin last offered one.

  http::Response respond(const http::Request& request) {
    if (request.path.starts_with(NetSite::kRoot)) return net.respond(host_now(), request.path);
    if (auto own = page.respond(request); own.status != 404 || request.path.starts_with(StreamSite::kRoot) ||
                                          request.path.starts_with(page.folder()))
      return own;
    http::Response response = hls.respond(host_now(), wall_clock(), request);
    if (response.status == 200 && hls_players.size() < kMaxPlayers)
      hls_players[{request.from.ip}] = host_now();
    return response;
  }

  void set_event(const std::optional<EventState>& event) {
    if (event && event->secrets) hls_door.set_secrets(*event->secrets);
    if (event && std::exchange(has_seen_end, event->beacon.beacon.end.has_value()) && !has_seen_end)
      restart_hls();
    if (event) hls.set_ladder(event->level.ladder);
    page.set_event(event);
    set_edition(event ? edition_of(event->beacon.beacon) : 0);
  }

  void set_edition(Edition edition) {
    page.description().update({{"open", edition != 0 && !has_ended(edition)}, {"ended", has_ended(edition)}});
  }

  void note_past(const past::Store& store) {
    has_past = store.head().has_value();
    replay_heard = has_past && store.head()->ended ? store.head_heard() : kLongAgo;
    page.description().erase("rewind");
    if (has_past) page.description()["rewind"] = nlohmann::json::object();
  }

  void tick(Instant now) {
    page.tick(now);
    if (page.past() != nullptr) note_past(page.past()->store());
    std::erase_if(hls_players, [&](const auto& player) { return now - player.second > kPlayerGone; });
    const std::scoped_lock lock{stats_mutex};
    stats = stream.stats(now);
    stats.viewers += static_cast<int>(hls_players.size());
  }
};

Result<RelaySite> RelaySite::open(const ChannelId& channel, const std::vector<Address>& trackers,
                                  const Address& address, const http::ServerOptions& options) {
  auto doors = DoorSocket::open(channel, trackers);
  if (!doors) return fail("{}", doors.error());
  const auto site = std::make_shared<Site>(channel, std::move(*doors));
  return http::Server::start(address, std::bind_front(&Site::respond, site), options)
      .map([&](http::Server server) {
        return RelaySite{site, std::move(server)};
      });
}

RelaySite::RelaySite(std::shared_ptr<Site> site, http::Server server)
    : site_(std::move(site)), server_(std::move(server)) {
  server_.repeat(StreamSite::kTick, [site = site_] { site->tick(host_now()); });
}

void RelaySite::attach(ViewerOptions& relay) {
  relay.on_started = [this](Viewer& viewer) { relay_ = &viewer; };
  relay.on_event = [this, also = relay.on_event](const ViewerEvent& event) {
    if (!std::holds_alternative<Decoded>(event))
      server_.post([site = site_, event] { site->hls.show(event); });
    if (also) also(event);
  };
  relay.on_verified = [this, also = relay.on_verified](const HeldSegment& segment) {
    if (also) also(segment);
    add(*segment.body());
  };
  relay.on_stats = [this, also = relay.on_stats](const ViewerStats& stats) {
    update(stats);
    if (also) also(stats);
  };
}

void RelaySite::set_stream_bandwidth(Rate bandwidth) {
  server_.post([site = site_, bandwidth] { site->stream.set_bandwidth(bandwidth); });
}

void RelaySite::offer_past(const past::UpstreamOptions& options) {
  server_.post([site = site_, options] {
    site->page.offer_past(past::make_upstream(site->channel, options, site->past_port));
  });
}

void RelaySite::share_uplink(Rate uplink, Rate used) {
  // Both stay below the marks at which live viewers are turned away.
  constexpr double kMostOfUplink = 0.7;
  constexpr double kMostBusy = 0.5;
  uplink_ = uplink;
  past_share_ = std::clamp(past_share_ * (load().busy > kMostBusy ? 0.7 : 1.1), 0.01, 1.0);
  const Rate spare = std::max(Rate::kbps(uplink.to_kbps() * kMostOfUplink - used.to_kbps()) * past_share_,
                              past::kLeastBandwidth);
  server_.limit_bulk_rate(spare);
  server_.post([site = site_, spare] { site->page.past()->set_bandwidth(spare); });
}

void RelaySite::set_route(const StreamSite::Route& route) {
  server_.post([site = site_, route] { site->page.set_route(route); });
}

void RelaySite::describe(const PageDetails& details, int viewers) {
  server_.post([site = site_, details, viewers] {
    site->page.describe(details);
    site->past_port = details.past_port;
    site->page.description()["viewers"] = viewers;
  });
}

void RelaySite::drain() {
  server_.post([site = site_] {
    site->stream.drain();
    if (site->page.past() != nullptr) site->page.past()->set_drained(true);
  });
}

void RelaySite::resume() {
  server_.post([site = site_] {
    site->stream.resume();
    if (site->page.past() != nullptr) site->page.past()->set_drained(false);
  });
}

void RelaySite::end_streams() {
  server_.post([site = site_] { site->stream.end_streams(); });
}

void RelaySite::set_edition(Edition edition) {
  server_.post([site = site_, edition] {
    site->set_edition(edition);
    if (!site->has_seen_end || (edition != 0 && !has_ended(edition))) site->restart_hls();
  });
}

void RelaySite::count_viewers_at_trackers() { relay_->set_http_viewers(stats().viewers); }

StreamSite::Stats RelaySite::stats() const {
  const std::scoped_lock lock{site_->stats_mutex};
  return site_->stats;
}

void RelaySite::add(const Body& body) {
  server_.post([site = site_, body, event = relay_->trackers().event_state(host_now())] {
    site->set_event(event);
    site->stream.add(host_now(), body);
    site->hls.add(host_now(), body);
    if (body.header().size != 0) site->net.add(host_now(), body, event ? event->secrets : std::nullopt);
  });
  server_.ask_again();
}

void RelaySite::update(const ViewerStats& stats) {
  server_.post([site = site_, entry = stats.entry, event = relay_->trackers().event_state(host_now())] {
    site->hls.set_entry(entry);
    site->net.set_open(entry.open);
    site->set_event(event);
  });
}

void RelaySite::see_players_out() {
  const auto wanted = std::make_shared<std::promise<Duration>>();
  std::future<Duration> answer = wanted->get_future();
  server_.post([site = site_, wanted] { wanted->set_value(site->hls.still_wanted(host_now())); });
  for (const Instant until = host_now() + answer.get(); host_now() < until && !stop_requested();)
    std::this_thread::sleep_for(100ms);
  serve_replay();
}

// The origin's head may tell of the end a little later than the mesh did.
void RelaySite::serve_replay() {
  constexpr Duration kLongestUnheard = 10s;
  const Instant ended = host_now();
  while (site_->has_past && !stop_requested() &&
         host_now() < std::max(ended, site_->replay_heard.load()) + kLongestUnheard) {
    share_uplink(uplink_, {});
    std::this_thread::sleep_for(StreamSite::kTick);
  }
}

}  // namespace mixcast
