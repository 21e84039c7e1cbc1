#include "edge/run_edge.h"

#include "edge/http/relay_site.h"
#include "edge/shard/feeder.h"
#include "edge/shard_thread.h"
#include "platform/os/stop.h"
#include "protocol/mesh/viewer.h"

namespace mixcast {
namespace {

using tracking::EdgeStanding;

// A page and its stream, for each of a shard's viewers.
constexpr int kConnectionsPerViewer = 2;

// The feeder's thread. It hands segments to the shards' threads and the web server's.
class EdgeHost {
 public:
  EdgeHost(const EdgeOptions& options, const EdgeConfig& config, const ViewerConfig& feeder)
      : options_(options),
        config_(config),
        channel_(feeder.channel),
        trackers_(feeder.trackers),
        registration_(real_crypto(), channel_, config.credential, feeder.trackers, fresh_seed()) {}

  Result<> open_shards() {
    for (int i = 0; i < config_.shards; ++i) {
      auto socket = UdpSocket::bind(tracking::shard_at(options_.listen, i));
      if (!socket) return fail("--listen: {}", socket.error());
      shards_.emplace_back(std::move(*socket), ShardConfig{channel_, wall_clock(), config_.shard_uplink(),
                                                           config_.viewers_per_shard, false, trackers_});
    }
    return {};
  }

  Result<> open_site() {
    if (!options_.web.listen) return {};
    const int wanted = kConnectionsPerViewer * config_.viewers_per_shard * config_.shards;
    auto site =
        RelaySite::open(channel_, trackers_, *options_.web.listen,
                        {.is_public = true,
                         .certificate = options_.web.certificate,
                         .threads = config_.shards,
                         .max_connections = std::clamp(wanted, 512, std::max(getdtablesize() * 3 / 4, 512))});
    if (!site) return fail("--web: {}", site.error());
    site_.emplace(std::move(*site));
    site_->offer_past(options_.past);
    return {};
  }

  Result<> run(const ViewerConfig& feeder) {
    ViewerOptions relay{.listen = {options_.listen.ip}};
    relay.on_verified = [&](const HeldSegment& segment) {
      const auto body = std::make_shared<const Body>(*segment.body());
      for (ShardThread& shard : shards_) shard.add(body, segment.seal_signature());
    };
    relay.on_stats = [&](const ViewerStats& stats) { tell_status(stats); };
    if (site_) site_->attach(relay);
    relay.wrap = [&](Viewer& viewer) {
      feeder_ = &viewer;
      coordinator_.emplace(host_now(), config_, viewer, registration_);
      return std::make_unique<Feeder>(viewer, registration_,
                                      [this](Instant now, bool draining) { survey(now, draining); });
    };
    return run_viewer(relay, feeder).and_then([&] {
      see_viewers_out();
      return outcome_;
    });
  }

 private:
  void survey(Instant now, bool draining) {
    survey_ = {.wall_clock = wall_clock(), .draining = draining, .url = url()};
    for (ShardThread& shard : shards_) survey_.shards.push_back(shard.status());
    if (site_) {
      survey_.http_viewers = site_->stats().viewers;
      survey_.http_booked = site_->stats().rate;
      survey_.http_bytes = site_->load().bytes_sent;
      survey_.http_busy = site_->load().busy;
    }
    const Coordinator::Plan plan = coordinator_->update(now, survey_);
    for (ShardThread& shard : shards_) shard.update(plan.conditions);
    if (!site_) return;
    site_->set_stream_bandwidth(plan.stream_bandwidth);
    site_->share_uplink(config_.uplink, coordinator_->report().sending);
    site_->describe(options_.title, registration_.viewers());
    site_->set_route({plan.open_shards, tracking::urls_of(registration_.neighbors()), plan.base});
    if (stop_requested() && !std::exchange(drained_, true)) site_->drain();
  }

  [[nodiscard]] std::string url() const {
    if (!site_ || !options_.web_url.empty()) return options_.web_url;
    const Address site{coordinator_->report().first_shard.ip, options_.web.listen->port};
    if (site.ip == Address{}.ip) return {};
    return fmt::format("{}://{}/", options_.web.certificate ? "https" : "http", site.to_string());
  }

  void tell_status(const ViewerStats& stats) {
    const EdgeStanding standing = registration_.standing();
    if (standing == EdgeStanding::kRevoked || standing == EdgeStanding::kExpired) {
      outcome_ = fail("{}", explain(standing));
      request_stop();
    }
    if (!options_.on_status) return;
    options_.on_status(
        {.standing = standing,
         .report = coordinator_->report(),
         .shards = survey_.shards,
         .http = site_ ? site_->stats() : StreamSite::Stats{},
         .has_stream = host_now() - feeder_->store().last_verified() < 1s,
         .ticket_flaw = stats.ticket_flaw,
         .lacks_secrets = feeder_->trackers().wallet().pass() != nullptr && !stats.entry.issuer});
  }

  // After the event, they play further behind than the feeder did.
  void see_viewers_out() {
    const Instant until = host_now() + kMaxDelay;
    if (site_) site_->see_players_out();
    while (host_now() < until && !stop_requested()) std::this_thread::sleep_for(100ms);
  }

  const EdgeOptions& options_;
  const EdgeConfig& config_;
  ChannelId channel_;
  std::vector<Address> trackers_;
  Registration registration_;
  std::deque<ShardThread> shards_;
  std::optional<RelaySite> site_;
  const Viewer* feeder_ = nullptr;
  std::optional<Coordinator> coordinator_;
  Coordinator::Survey survey_;
  bool drained_ = false;
  Result<> outcome_;
};

}  // namespace

std::string_view explain(EdgeStanding standing) {
  switch (standing) {
    case EdgeStanding::kUnproven:
      return "no tracker of the link answers";
    case EdgeStanding::kForged:
      return "the credential is not this event's";
    case EdgeStanding::kExpired:
      return "the credential has expired";
    case EdgeStanding::kRevoked:
      return "the organizer has revoked the credential";
    case EdgeStanding::kNameInUse:
      return "another edge runs under this name: each needs a credential of its own";
    case EdgeStanding::kListed:
      break;
  }
  return {};
}

Result<> run_edge(const EdgeOptions& options, const EdgeConfig& config, ViewerConfig feeder) {
  claim_priority();
  feeder.relay_uplink = config.feeder_uplink();
  feeder.wants_seals = true;
  feeder.all_rungs = true;
  EdgeHost host{options, config, feeder};
  return host.open_shards().and_then([&] { return host.open_site(); }).and_then([&] {
    return host.run(feeder);
  });
}

}  // namespace mixcast
