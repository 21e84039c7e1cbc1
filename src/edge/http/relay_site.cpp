#include "edge/http/relay_site.h"

#include <future>
#include <thread>

#include "edge/http/net_site.h"
#include "edge/http/page_site.h"
#include "platform/os/stop.h"
#include "platform/os/system.h"
#include "protocol/mesh/viewer.h"

namespace mixcast {

struct RelaySite::Site {
  Site(const ChannelId& id, DoorSocket socket) : channel(id), net(id), page(id, std::move(socket)) {
    set_other_edges({});
  }

  ChannelId channel;
  FeedWatch feed{static_cast<std::uint32_t>(derive_random(real_crypto(), fresh_seed(), "token").next())};
  NetSite net;
  PageSite page;
  StreamSite& stream = page.stream();
  std::atomic<std::uint16_t> past_port = 0;
  bool is_closed = false;
  std::optional<std::vector<Subnet>> serves_only;
  std::mutex stats_mutex;
  SiteStats stats;
  std::atomic<bool> has_past = false;
  std::atomic<Instant> replay_heard = kLongAgo;  // When an origin last offered one.

  std::atomic<bool> closes_connections = false;

  http::Response respond(const http::Request& request) {
    http::Response response = route(request);
    response.closes = closes_connections;
    return response;
  }

  http::Response route(const http::Request& request) {
    if (serves_only && !tracking::is_in_house(*serves_only, request.from))
      return {.status = 403, .body = "this server is only for its own network\n", .cache = "no-store"};
    if (is_closed && !request.path.starts_with(StreamSite::kRoot))
      return {.status = 503, .body = "this server is stopping\n"};
    if (request.path.starts_with(NetSite::kRoot)) return net.respond(host_now(), request.path);
    if (auto own = page.respond(request); own.status != 404 || request.path.starts_with(StreamSite::kRoot) ||
                                          request.path.starts_with(page.folder()) ||
                                          request.path.starts_with(PageSite::kHlsRoot))
      return own;
    return page.serve_hls(request);
  }

  void set_event(const std::optional<EventState>& event) {
    page.set_event(event);
    if (event) net.set_run(event->beacon.beacon);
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

  void set_other_edges(const std::vector<Address>& edges) {
    feed.set_witnesses(page.doors().trackers(), edges);
  }

  void tick(Instant now) {
    static_assert(StreamSite::kTick == FeedWatch::kPeriod);
    if (!page.is_on_air()) feed.reset();
    page.doors().ask_witnesses(feed);
    page.tick(now);
    page.set_outage(feed.outage());
    if (page.past() != nullptr) note_past(page.past()->store());
    const std::scoped_lock lock{stats_mutex};
    stats = page.stats(now);
    stats.has_playlist = page.hls().has_playlist();
    stats.is_cut_off = feed.outage() == Outage::kCutOff;
  }
};

Result<RelaySite> RelaySite::open(const ChannelId& channel, const std::vector<Address>& trackers,
                                  std::shared_ptr<SharedServer> server, double share) {
  auto doors = DoorSocket::open(channel, trackers);
  if (!doors) return fail("{}", doors.error());
  return RelaySite{std::make_shared<Site>(channel, std::move(*doors)), std::move(server), share};
}

RelaySite::RelaySite(std::shared_ptr<Site> site, std::shared_ptr<SharedServer> server, double share)
    : site_(std::move(site)),
      server_(std::move(server)),
      tenant_(&server_->add(site_->channel, share, std::bind_front(&Site::respond, site_))) {
  server_->http().repeat(StreamSite::kTick, [site = site_, server = server_.get(), tenant = tenant_] {
    if (site->is_closed) return;
    site->tick(host_now());
    server->note_streamed(*tenant, site->stats.bytes_sent);
  });
}

void RelaySite::close() {
  end_streams();
  server_->http().post([site = site_] { site->is_closed = true; });
}

void RelaySite::attach(ViewerOptions& relay) {
  relay.on_started = [this](Viewer& viewer) { relay_ = &viewer; };
  relay.on_event = [this, also = relay.on_event](const ViewerEvent& event) {
    if (!std::holds_alternative<Decoded>(event))
      server_->http().post([site = site_, event] { site->page.show(event); });
    if (also) also(event);
  };
  relay.on_verified = [this, also = relay.on_verified](const HeldSegment& segment) {
    if (also) also(segment);
    add(*segment.body());
  };
  relay.on_stats = [this, also = relay.on_stats](const ViewerStats& stats) {
    update();
    if (also) also(stats);
  };
}

void RelaySite::set_stream_bandwidth(Rate bandwidth, Rate to_resume) {
  server_->http().post([site = site_, bandwidth, to_resume] {
    site->stream.set_bandwidth(bandwidth);
    site->stream.set_bandwidth_to_resume(to_resume);
  });
}

void RelaySite::offer_past(const past::UpstreamOptions& options) {
  server_->http().post([site = site_, options] {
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
  server_->limit_bulk_rate(*tenant_, spare);
  server_->http().post([site = site_, spare] { site->page.past()->set_bandwidth(spare); });
}

void RelaySite::set_other_edges(const std::vector<Address>& edges) {
  server_->http().post([site = site_, edges] { site->set_other_edges(edges); });
}

void RelaySite::set_route(const StreamSite::Route& route) {
  server_->http().post([site = site_, route] { site->page.set_route(route); });
}

void RelaySite::serve_only(const std::vector<Subnet>& networks) {
  server_->http().post([site = site_, networks] { site->serves_only = networks; });
}

void RelaySite::describe(const PageDetails& details, int viewers) {
  server_->http().post([site = site_, details, viewers] {
    site->page.describe(details);
    site->past_port = details.past_port;
    site->page.description()["viewers"] = viewers;
  });
}

void RelaySite::drain() {
  server_->http().post([site = site_] {
    site->stream.drain();
    if (site->page.past() != nullptr) site->page.past()->set_drained(true);
  });
}

void RelaySite::resume() {
  server_->http().post([site = site_] {
    site->stream.resume();
    if (site->page.past() != nullptr) site->page.past()->set_drained(false);
  });
}

void RelaySite::set_closes_connections(bool closes) { site_->closes_connections = closes; }

void RelaySite::end_streams() {
  server_->http().post([site = site_] { site->stream.end_streams(); });
}

void RelaySite::doubt_end(Duration since_end) {
  server_->http().post([site = site_, since_end] { site->page.doubt_end(since_end); });
}

void RelaySite::set_edition(Edition edition) {
  server_->http().post([site = site_, edition] {
    site->set_edition(edition);
    if (!site->page.has_seen_end() || (edition != 0 && !has_ended(edition))) site->page.forget_event();
  });
}

void RelaySite::count_viewers_at_trackers() {
  relay_->set_http_viewers(static_cast<int>(stats().experience.heads.viewers()));
}

SiteStats RelaySite::stats() const {
  const std::scoped_lock lock{site_->stats_mutex};
  return site_->stats;
}

void RelaySite::add(const Body& body) {
  server_->http().post([site = site_, body, event = relay_->trackers().event_state(host_now())] {
    site->set_event(event);
    site->feed.reset();
    site->page.set_outage(Outage::kNone);
    site->page.add(host_now(), body);
    if (body.header().size != 0) site->net.add(host_now(), body, event ? event->secrets : std::nullopt);
  });
  server_->http().ask_again();
}

void RelaySite::update() {
  server_->http().post(
      [site = site_, event = relay_->trackers().event_state(host_now())] { site->set_event(event); });
}

void RelaySite::see_players_out() {
  const auto wanted = std::make_shared<std::promise<Duration>>();
  std::future<Duration> answer = wanted->get_future();
  server_->http().post(
      [site = site_, wanted] { wanted->set_value(site->page.hls().still_wanted(host_now())); });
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
