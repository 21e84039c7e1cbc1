#include "edge/shard/coordinator.h"
#include "edge/shard/feeder.h"
#include "lab/sim/edge_host.h"
#include "lab/sim/launch.h"
#include "protocol/mesh/viewer.h"

namespace mixcast::lab {
namespace {

// One simulated shard stands for all of an edge's.
constexpr int kShardViewers = 8000;

EdgeConfig config_of(const World& world, HostId host, const Seed& seed) {
  const bool in_house = world.hosts[host].in_house;
  return {.credential = *tracking::EdgeCredential::issue(
              world.crypto, world.key, fmt::format("edge-{}", host), world.wall_clock(host, 1000h), seed),
          .uplink = world.hosts[host].upload,
          .viewers_per_shard = kShardViewers,
          .first_port = address_of({host}).port,
          .public_host = in_house ? std::optional{address_of({host, kListenPort, true})} : std::nullopt,
          .in_house = in_house};
}

ViewerConfig feeder_of(const World& world, HostId host, const EdgeConfig& edge, mixcast::Shard& shard,
                       StreamSite& site, FeedWatch& feed) {
  ViewerConfig config{.channel = world.key.channel,
                      .trackers = world.trackers,
                      .omit_media = true,
                      .relay_uplink = edge.feeder_uplink(),
                      .wants_seals = true,
                      .all_rungs = true};
  config.max_upload = edge.most_lent();
  config.on_verified = [&shard, &site, &feed](Instant now, const HeldSegment& held) {
    feed.reset();
    site.set_outage(Outage::kNone);
    shard.add(now, *held.body(), held.seal_signature());
    site.add(now, *held.body());
  };
  if (world.scenario.origin.tickets) {
    config.ticket =
        ticket::write_ticket(world.crypto, ticket::own_issuer(world.crypto, world.key), world.key.channel,
                             {edge.credential.certificate.name, world.wall_clock(host, 1000h), true});
  }
  return config;
}

// A simulated host has one port. So the feeder talks only to the origin's host, and the shard to all others.
// As in a real edge, the feeder has a thread of its own, and does not wait for the shard's.
class EdgeProcess final : public Process, private Node {
 public:
  EdgeProcess(const World& world, HostId host, const Tick& now, const Seed& seed)
      : channel_(world.key.channel),
        trackers_(world.trackers),
        next_watch_(now.local),
        wall_offset_(world.wall_clock(host, now.at) - now.local.time_since_epoch()),
        config_(config_of(world, host, world.crypto.derive(seed, "credential"))),
        relay_(now.local, world.crypto, feeder_of(world, host, config_, shard_, site_, feed_), seed),
        registration_(world.crypto, world.key.channel, config_.credential, world.trackers, seed),
        coordinator_(now.local, config_, relay_, registration_),
        feeder_(relay_, registration_, std::bind_front(&EdgeProcess::survey, this)),
        shard_(now.local, world.crypto,
               {world.key.channel,
                world.wall_clock(host, now.at),
                config_.uplink,
                kShardViewers,
                true,
                {},
                ShardConfig{}.usual_cost,
                config_.in_house},
               world.crypto.derive(seed, "shard")),
        url_(web::url_of(config_.public_host.value_or(address_of({host})))),
        site_(world.key.channel, world.crypto.derive(seed, "site"), world.crypto),
        host_(now.local, shard_, site_, wall_offset_) {}

  Node& node() override { return *this; }

 private:
  static bool is_origin(const Address& address) { return address == address_of({kOriginHost}); }

  void handle_datagram(Instant now, const Datagram& datagram) override {
    if (is_witness_answer(datagram)) return;
    if (!is_origin(datagram.from)) return host_.handle_datagram(now, datagram);
    host_.handle_wakeup(now);  // The web server must know the time when it is given a segment.
    feeder_.handle_datagram(now, datagram);
  }
  void handle_wakeup(Instant now) override {
    host_.handle_wakeup(now);
    if (now >= feeder_.next_wakeup()) feeder_.handle_wakeup(now);
    if (now >= next_watch_) watch_feed(now);
  }
  void handle_stop(Instant now) override {
    feeder_.handle_stop(now);
    host_.handle_stop(now);
  }
  std::optional<Transmit> poll_transmit(Instant now, ByteSpan buffer) override {
    while (relay_.poll_event()) {
    }
    if (!to_ask_.empty()) {
      const Address witness = to_ask_.front();
      to_ask_ = to_ask_.subspan(1);
      return Transmit{.to = witness, .size = tracking::encode(channel_, feed_.question(), buffer)};
    }
    while (const auto transmit = feeder_.poll_transmit(now, buffer)) {
      if (is_origin(transmit->to)) return transmit;
    }
    return host_.poll_transmit(now, buffer);
  }
  [[nodiscard]] Instant next_wakeup() const override {
    return std::min({feeder_.next_wakeup(), host_.next_wakeup(), next_watch_});
  }
  [[nodiscard]] bool finished() const override { return host_.finished(); }

  // As RelaySite does.
  void watch_feed(Instant now) {
    next_watch_ = now + FeedWatch::kPeriod;
    std::vector<Address> edges;
    for (const tracking::EdgeContact& edge : registration_.neighbors()) edges.push_back(edge.first_shard);
    feed_.set_witnesses(trackers_, edges);
    const auto& beacon = relay_.trackers().beacon();
    if (!beacon || beacon->end) feed_.reset();
    to_ask_ = feed_.tick();
    site_.set_outage(feed_.outage());
  }

  bool is_witness_answer(const Datagram& datagram) {
    const auto message =
        is_tracker_datagram(datagram.bytes) ? tracking::decode(channel_, datagram.bytes) : std::nullopt;
    const auto* progress = message ? std::get_if<tracking::Progress>(&*message) : nullptr;
    if (progress == nullptr || !progress->is_answer) return false;
    feed_.hear(datagram.from, *progress);
    return true;
  }

  void survey(Instant now, bool draining) {
    Coordinator::Survey survey{
        wall_offset_ + now.time_since_epoch(), {{shard_.stats(), 0, now}}, draining, url_};
    host_.measure(now, survey);
    const Coordinator::Plan plan = coordinator_.update(now, survey);
    shard_.update(now, plan.conditions);
    site_.set_event(plan.conditions.event);
    site_.set_bandwidth(plan.stream_bandwidth);
    site_.set_bandwidth_to_resume(plan.bandwidth_to_resume);
    site_.set_route({.shards = plan.open_shards,
                     .edges = tracking::urls_of(registration_.neighbors()),
                     .base = plan.base,
                     .unlisted = registration_.standing() != tracking::EdgeStanding::kListed,
                     .in_house = plan.conditions.in_house});
    if (now - traced_ >= 1s) trace(traced_ = now, survey, plan);
  }

  void trace(Instant now, const Coordinator::Survey& survey, const Coordinator::Plan& plan) const {
    const auto& [stats, busy, time, cpu] = survey.shards.front();
    MIXCAST_TRACE("edge.stats", {"viewers", stats.audience.viewers}, {"room", stats.room}, {"busy", busy},
                  {"lanes", stats.lanes}, {"udp_bytes", stats.bytes_sent},
                  {"committed_kbps", stats.committed}, {"streams", site_.stats(now).streams},
                  {"refusals", site_.stats(now).refusals}, {"http_bytes", survey.http_bytes},
                  {"http_busy", survey.http_busy}, {"base", plan.base},
                  {"feed_age_ms", relay_.store().decode_age()});
  }

  ChannelId channel_;
  std::vector<Address> trackers_;
  FeedWatch feed_{1};
  std::span<const Address> to_ask_;
  Instant next_watch_;
  EventTime wall_offset_;
  EdgeConfig config_;
  Viewer relay_;
  Registration registration_;
  Coordinator coordinator_;
  Feeder feeder_;
  mixcast::Shard shard_;
  std::string url_;
  StreamSite site_;
  EdgeHost host_;
  Instant traced_ = kLongAgo;
};

}  // namespace

std::unique_ptr<Process> start_edge(World& world, HostId host, const Tick& now, const Seed& seed) {
  return std::make_unique<EdgeProcess>(world, host, now, seed);
}

}  // namespace mixcast::lab
