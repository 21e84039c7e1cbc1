#include "lab/check/viewer_judge.h"
#include "lab/hostile/hostile.h"
#include "lab/record/fingerprint.h"
#include "lab/scenario/facts_of.h"
#include "lab/scenario/tickets.h"
#include "lab/sim/hot_viewer.h"
#include "lab/sim/launch.h"
#include "lab/sim/web/page.h"
#include "lab/sim/webrtc/tab.h"
#include "lab/strategy/ablations.h"
#include "lab/strategy/rival.h"
#include "protocol/mesh/viewer.h"

namespace mixcast::lab {
namespace {

constexpr Duration kStatsInterval = 1s;

Duration stopwatch() {
  return std::chrono::duration_cast<Duration>(std::chrono::steady_clock::now().time_since_epoch());
}

ViewerConfig config_of(const World& world, HostId host) {
  const Host& self = world.hosts[host];
  ViewerConfig config{
      .channel = world.key.channel, .trackers = world.trackers, .omit_media = true, .stopwatch = stopwatch};
  if (world.scenario.origin.tickets) config.ticket = ticket_for(world.crypto, world.key, host);
  config.conduct = ablation(world.options.strategy);
  if (self.client != Client::kNative) {  // As the page does.
    const auto first = random_for(world.scenario, "first tracker", host).below(config.trackers.size());
    std::swap(config.trackers.front(), config.trackers[first]);
  }
  if (self.client == Client::kNative) config.lan_port = lan_port_of(host);
  config.rung.max_height = self.max_height;
  if (!self.uploads) config.max_upload = Rate{};
  if (self.behavior == Behavior::kRelay) config.relay_uplink = self.upload * 0.95;
  return behaving(self.behavior, self.member, random_for(world.scenario, "conduct", host), std::move(config));
}

// The link lists the edges that the event begins with.
web::PageConfig page_of(const World& world, HostId host, ViewerConfig viewer) {
  web::PageConfig page{std::move(viewer),
                       address_of({static_host(world.scenario, world.hosts[host].region)})};
  for (HostId edge = 1; edge <= world.scenario.edges.count; ++edge) page.edges.push_back(address_of({edge}));
  page.rtp = world.hosts[host].rtp;
  const ViewerClass& kind = world.scenario.audience.classes[world.hosts[host].viewer_class];
  page.pauses = {kind.page_pauses_per_min, kind.pause, random_for(world.scenario, "page pauses", host)};
  page.workers_pauses = {kind.worker_pauses_per_min, kind.pause,
                         random_for(world.scenario, "worker pauses", host)};
  return page;
}

// Shows all that a viewer does to its judge.
template <typename ViewerType>
class ViewerProcess final : public Process {
 public:
  ViewerProcess(const World& world, HostId host, const Tick& now, const Seed& seed)
      : world_(world),
        host_(host),
        seed_(seed),
        next_stats_(now.at + kStatsInterval),
        honest_(world.hosts[host].behavior == Behavior::kHonest),
        judge_(world.record, facts_of(host, world.hosts[host]), now.at) {
    start(now);
    if constexpr (std::is_same_v<ViewerType, Viewer>) {
      if (in_browser()) tab_ = std::make_unique<webrtc::Tab>(*viewer_, world.trackers);
      if (tab_) tab_->allow_rtp(world.hosts[host].rtp);
    }
  }

  Node& node() override { return tab_ ? static_cast<Node&>(*tab_) : *viewer_; }

  void note_tcp_sent(const Tick& now) override {
    if (lacks_page_) observe(now, PageLoad::kRequested);
  }

  void drain(const Tick& now) override {
    if constexpr (std::is_same_v<ViewerType, web::Page>) {
      if (viewer_->has_first_byte() && std::exchange(lacks_page_, false)) observe(now, PageLoad::kFirstByte);
    }
    while (const auto event = viewer_->poll_event()) {
      std::visit([&](const auto& what) { report(now, what); }, *event);
    }
  }

  [[nodiscard]] Duration next_chore() const override { return next_stats_; }
  void do_chore(const Tick& now) override {
    const ViewerStats stats = viewer_->take_stats();
    judge_.observe(now.tally, now.at, stats);
    MIXCAST_TRACE("viewer.stats", {"delay_ms", stats.delay}, {"decode_age_ms", stats.decode_age},
                  {"kbps", stats.stream_rate}, {"neighbors", stats.neighbors},
                  {"suppliers", suppliers(stats)}, {"played_bytes", std::exchange(played_bytes_, 0)},
                  {"rung", rung_});
    for (const Address& convict : stats.convicts)
      judge_.observe_ban(now.tally, now.at, world_.network.addresses().inside(endpoint_of(convict)).host);
    next_stats_ = now.at + kStatsInterval;
    if (now.at >= restart_at_) start(now);
  }

  void list_hot(HotMemory& hot) const override {
    hot.add(*this);
    neighbors_.list_hot(hot);
    judge_.list_hot(hot);
    if constexpr (std::is_same_v<ViewerType, Viewer>) list_hot_parts(*viewer_, hot);
  }

  void note(const Tick& now, Change change) override {
    static constexpr std::array kFaults{"paused",    "cut_off",  "partitioned",
                                        "throttled", "narrowed", "recovered"};
    static_assert(kFaults.size() == static_cast<std::size_t>(Change::kRecovered) + 1);
    if (change <= Change::kRecovered)
      MIXCAST_TRACE("lab.fault", {"change", kFaults[static_cast<int>(change)]});
    observe(now, change);
  }
  void note_coded(const Tick& now, HostId other) override {
    if (honest_) now.tally.traffic.coded(neighbors_, now.at, other);
  }
  void finish(const Tick& now) override {
    do_chore(now);
    judge_.finish(now.tally, now.at);
  }
  std::optional<ViewerStats> viewer_stats() override { return viewer_->take_stats(); }

 private:
  [[nodiscard]] bool in_browser() const { return world_.hosts[host_].client != Client::kNative; }

  // The hosts' numbers, by lane. -1 is none.
  [[nodiscard]] std::string suppliers(const ViewerStats& stats) const {
    std::vector<HostId> hosts;
    for (const LaneStats& lane : stats.lanes)
      hosts.push_back(lane.supplier ? world_.network.addresses().inside(endpoint_of(*lane.supplier)).host
                                    : -1);
    return fmt::format("{}", fmt::join(hosts, " "));
  }

  void start(const Tick& now) {
    const Host& self = world_.hosts[host_];
    MIXCAST_TRACE("lab.viewer", {"class", self.viewer_class}, {"region", self.region},
                  {"upload_kbps", self.upload}, {"download_kbps", self.download.value_or(Rate{})});
    ViewerConfig config = config_of(world_, host_);
    resting_ = viewer_ && !resting_;
    if (resting_) config.channel = {};  // Nobody answers it.
    if constexpr (std::is_same_v<ViewerType, RivalViewer>) {
      viewer_.emplace(now.local, world_.crypto, std::move(config), seed_, *world_.rival);
    } else if constexpr (std::is_same_v<ViewerType, web::Page>) {
      viewer_.emplace(now.local, world_.crypto, page_of(world_, host_, std::move(config)), seed_);
    } else {
      if (in_browser()) config.transport = &kDataChannels;
      viewer_.emplace(now.local, world_.crypto, std::move(config), seed_);
    }
    if (const auto life = lifetime(world_.hosts[host_].behavior)) {
      restart_at_ = now.at + (resting_ ? kBetweenLives : *life);
      seed_ = world_.crypto.derive(seed_, "next life");
    }
  }

  void observe(const Tick& now, const Observation& observation) {
    judge_.observe(now.tally, now.at, observation);
  }

  void report(const Tick& now, const Decoded& decoded) { observe(now, decoded); }
  void report(const Tick& now, const Skipped& skipped) { observe(now, skipped); }
  void report(const Tick& now, const RetryLater& retry) { observe(now, Retry{retry.after}); }
  void report(const Tick&, const Ended&) {}
  void report(const Tick& now, const Played& played) {
    const Segment& segment = played.segment;
    if (now.local > played.latest) return observe(now, Skipped{segment.id, segment.id});
    played_bytes_ += segment.size;
    rung_ = played.rung;
    observe(now, Output{.segment = segment.id,
                        .size = segment.size,
                        .fingerprint = fingerprint_of(segment.media),
                        .rung = played.rung});
  }

  const World& world_;
  HostId host_;
  Seed seed_;
  std::size_t played_bytes_ = 0;  // Since the last trace.
  Rung rung_ = kWholeStream;
  bool resting_ = false;
  bool lacks_page_ = std::is_same_v<ViewerType, web::Page>;
  Duration restart_at_ = Duration::max();
  Duration next_stats_;
  NeighborCounter neighbors_;
  bool honest_;  // The limit of 20 neighbors is not for relays, and a glutton does not keep it.
  std::optional<ViewerType> viewer_;
  std::unique_ptr<webrtc::Tab> tab_;  // Rivals have none, and run as native viewers.
  ViewerJudge judge_;
};

}  // namespace

std::unique_ptr<Process> start_viewer(World& world, HostId host, const Tick& now, const Seed& seed) {
  if (world.rival != nullptr) return std::make_unique<ViewerProcess<RivalViewer>>(world, host, now, seed);
  if (world.scenario.edges.count > 0 && world.hosts[host].client != Client::kNative)
    return std::make_unique<ViewerProcess<web::Page>>(world, host, now, seed);
  return std::make_unique<ViewerProcess<Viewer>>(world, host, now, seed);
}

}  // namespace mixcast::lab
