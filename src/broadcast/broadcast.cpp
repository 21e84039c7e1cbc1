#include "broadcast/broadcast.h"

#include <map>

#include "broadcast/advice.h"
#include "broadcast/control_room.h"
#include "broadcast/identity.h"
#include "broadcast/intake.h"
#include "os/stop.h"

namespace mixcast {
namespace {

// Joiners count toward the need a few seconds before they count toward the supply.
constexpr int kSecondsBeforeWarning = 5;

std::int64_t kbps(Rate rate) { return rate.bits_per_second / 1000; }

// Looks after the show once a second, from the origin's loop.
class Director {
 public:
  Director(const BroadcastOptions& options, Intake intake, ControlRoom room, const Report& report)
      : options_(options),
        intake_(std::move(intake)),
        room_(std::move(room)),
        report_(report),
        gauge_(options.config) {}

  Result<> run(const std::vector<Handout>& handouts) {
    OriginOptions origin = options_.origin;
    origin.input = intake_.fd();
    origin.on_started = [&] { print_handouts(handouts, room_.url()); };
    origin.on_published = [&](const Segment& segment) { gauge_.note(host_now(), segment); };
    origin.on_warning = [&](const std::string& warning) { room_.notice(warning); };
    origin.on_own_tracker = [&](const Tracker& tracker) { tracker_ = &tracker; };
    origin.on_stats = [&](const OriginStats& stats) {
      tend_input();
      take_stock(host_now(), stats);
    };
    return run_origin(origin, options_.config).and_then([&] {
      if (!stop_requested()) room_.update("ended", {}, {});
      return outcome_;
    });
  }

 private:
  void tend_input() {
    if (room_.end_requested()) return intake_.end();
    const auto news = intake_.tend();
    if (!news) {
      outcome_ = fail("{}", news.error());
      return request_stop();
    }
    for (const std::string& line : *news) {
      log(line.starts_with("refused") ? "warning" : "info", line);
      room_.notice(line);
    }
  }

  void take_stock(Instant now, const OriginStats& stats) {
    sent_.note(now, stats.bytes_sent);
    // Viewers who joined under another machine's address know only the other trackers.
    const AudienceSummary audience = stats.audience.value_or(tracker_->audience());
    const Conditions conditions{.stream = gauge_.input().rate(now),
                                .keyframe_interval = gauge_.input().keyframe_interval(now),
                                .uplink = options_.config.uplink,
                                .viewers = audience.viewers,
                                .viewers_upload = audience.upload_capacity,
                                .rival = stats.rival};
    const bool live = gauge_.input().live(now);
    room_.update(room_.end_requested() ? "ended"
                 : live                ? "live"
                                       : "waiting",
                 sample(audience, conditions), warnings(conditions));
    report_(vitals(now, stats, conditions));
  }

  [[nodiscard]] Sample sample(const AudienceSummary& audience, const Conditions& conditions) const {
    return {.viewers = audience.viewers,
            .receiving = audience.receiving,
            .decode_p50_ms = audience.decode_age_p50 / 1ms,
            .decode_p99_ms = audience.decode_age_p99 / 1ms,
            .on_time = audience.on_time_share,
            .supply_kbps = kbps(conditions.supply()),
            .need_kbps = kbps(conditions.need()),
            .origin_kbps = kbps(sent_.rate()),
            .stream_kbps = kbps(conditions.stream)};
  }

  // The page shows each for as long as it holds. The log gets it once.
  std::vector<std::string> warnings(const Conditions& conditions) {
    auto earlier = std::exchange(seconds_held_, {});
    std::vector<std::string> texts;
    for (const Advice& advice : advise(conditions)) {
      const int held = seconds_held_[advice.topic] = earlier[advice.topic] + 1;
      if (held == kSecondsBeforeWarning) warn(advice.text);
      if (held >= kSecondsBeforeWarning) texts.push_back(advice.text);
    }
    return texts;
  }

  [[nodiscard]] Vitals vitals(Instant now, const OriginStats& stats, const Conditions& conditions) const {
    Vitals all = gauge_.vitals(now, stats);
    std::ranges::copy(tracker_vitals(*tracker_, stats.audience.value_or(tracker_->audience())).metrics,
                      std::back_inserter(all.metrics));
    all.metrics.emplace_back("upload_supply_bytes_per_second", "What the origin and viewers could send.",
                             conditions.supply());
    all.metrics.emplace_back("upload_need_bytes_per_second", "What the audience needs, with slack.",
                             conditions.need());
    return all;
  }

  const BroadcastOptions& options_;
  Intake intake_;
  ControlRoom room_;
  const Report& report_;
  OriginGauge gauge_;
  RateMeter sent_;
  const Tracker* tracker_ = nullptr;
  std::map<Advice::Topic, int> seconds_held_;
  Result<> outcome_;
};

}  // namespace

Result<> run_broadcast(BroadcastOptions options, const Report& report) {
  if (options.origin.key_file.empty()) options.origin.key_file = options.origin.data / "event.key";
  const auto identity = establish_identity(options);
  if (!identity) return fail("{}", identity.error());
  options.config.event.key = identity->key;
  options.config.event.trackers.push_back(identity->address);
  options.origin.own_tracker = identity->address;

  const auto page = WatchPage::open(options.page, options.origin.listen, identity->link);
  if (!page) return fail("the watch page: {}", page.error());
  const std::vector<Handout> handouts = handouts_for(*identity, page->link(), options.sources);
  auto room = ControlRoom::open({.address = options.control,
                                 .token = identity->control_token,
                                 .handouts = handouts,
                                 .delay_ms = options.config.event.delay.value_or(0ms) / 1ms,
                                 .uplink_kbps = kbps(options.config.uplink)});
  if (!room) return fail("--control: {}", room.error());
  return Intake::start(options.sources, identity->stream_key).and_then([&](Intake intake) {
    return Director{options, std::move(intake), std::move(*room), report}.run(handouts);
  });
}

}  // namespace mixcast
