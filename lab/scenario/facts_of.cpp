#include "lab/scenario/facts_of.h"

#include "lab/scenario/timeline.h"

namespace mixcast::lab {
namespace {

// For each server, from a rehearsal without viewers.
std::vector<std::vector<Span>> outages(const Scenario& scenario) {
  std::vector<Host> servers = draw_hosts(scenario);
  servers.resize(first_viewer(scenario));
  std::vector<std::vector<Span>> spans(servers.size());
  Timeline timeline(scenario, servers);
  while (const auto step = timeline.poll(Duration::max(), NoTraffic{})) {
    std::vector<Span>& own = spans[step->host];
    if (step->kind == Step::kKill) own.push_back({.from = step->at});
    if (step->kind == Step::kStart && !own.empty()) own.back().to = step->at;
  }
  return spans;
}

Mark mark_of(const EventSpec& event) {
  return {.span{event.at, event.at + event.over},
          .label = std::string{kAllActionNames[static_cast<std::size_t>(event.action)]}};
}

}  // namespace

RunFacts facts_of(const Scenario& scenario, const Options& options, Mode mode) {
  const auto down = outages(scenario);
  RunFacts facts{.mode = mode,
                 .scenario = scenario.name,
                 .strategy = options.strategy,
                 .seed = scenario.seed,
                 .viewers = scenario.audience.viewers,
                 .duration = scenario.duration,
                 .delay = options.delay.value_or(kMaxDelay),
                 .in_step = options.delay.has_value(),
                 .keyframe_interval = scenario.stream.keyframe_interval,
                 .regions = static_cast<int>(scenario.network.region_shares.size()),
                 .classes = {},
                 .origin_outages = down.front(),
                 .tracker_outages{down.begin() + 1, down.begin() + 1 + scenario.origin.trackers}};
  if (scenario.overload) facts.overload = Span{scenario.overload->low, scenario.overload->high};
  for (const ViewerClass& kind : scenario.audience.classes) facts.classes.push_back(kind.name);
  for (const EventSpec& event : scenario.events) facts.marks.push_back(mark_of(event));
  for (const EventSpec& event : scenario.events) {
    if (event.action >= Action::kOriginCrash && event.action <= Action::kOriginCut)
      std::ranges::copy(server_fault_times(event), std::back_inserter(facts.failovers));
  }
  facts.ramp = scenario.audience.ramp;
  facts.rungs = scenario.stream.rungs;
  for (const EventSpec& event : scenario.events) {
    if (event.action == Action::kNarrow)
      facts.narrowings.emplace_back(mark_of(event).span, event.narrowed_to);
  }
  for (const Host& host : draw_hosts(scenario))
    facts.hostile.push_back(host.behavior >= Behavior::kFreeRider);
  return facts;
}

ViewerFacts facts_of(HostId id, const Host& viewer) {
  return {.number = id,
          .region = viewer.region,
          .audience_class = viewer.viewer_class,
          .honest = viewer.behavior == Behavior::kHonest,
          .uplink = viewer.uploads ? viewer.upload : Rate{},
          .downlink = viewer.download.value_or(Rate{}),
          .max_height = viewer.max_height};
}

std::optional<Change> change_of(Step::Kind kind) {
  switch (kind) {
    case Step::kStart:
    case Step::kUpload:
    case Step::kDownload:
    case Step::kEndTransfers:
      return std::nullopt;
    case Step::kStop:
    case Step::kKill:
      return Change::kStopped;
    case Step::kPause:
      return Change::kPaused;
    case Step::kCut:
      return Change::kCutOff;
    case Step::kPartition:
      return Change::kPartitioned;
    case Step::kThrottle:
      return Change::kThrottled;
    case Step::kNarrow:
      return Change::kNarrowed;
    default:
      return Change::kRecovered;
  }
}

}  // namespace mixcast::lab
