#include "lab/scenario/timeline.h"

#include <algorithm>

namespace mixcast::lab {
namespace {

struct Effect {
  Step::Kind begin;
  std::optional<Step::Kind> end;
};

Effect effect_of(Action action) {
  switch (action) {
    case Action::kJoin:
      return {Step::kStart};
    case Action::kLeave:
    case Action::kEdgeDrain:
      return {Step::kStop};
    case Action::kCrash:
      return {Step::kKill};
    case Action::kPause:
      return {Step::kPause, Step::kResume};
    case Action::kCut:
      return {Step::kCut, Step::kReconnect};
    case Action::kThrottle:
      return {Step::kThrottle, Step::kUnthrottle};
    case Action::kNarrow:
      return {Step::kNarrow, Step::kWiden};
    case Action::kPartition:
      return {Step::kPartition, Step::kReconnect};
    case Action::kOriginRestart:
    case Action::kTrackerRestart:
    case Action::kEdgeCrash:
      return {Step::kKill, Step::kStart};
    default:
      std::abort();  // The Pair's.
  }
}

std::vector<Duration> fault_times(const Scenario& scenario, const EventSpec& event) {
  if (event.action == Action::kJoin || event.action == Action::kEdgeAdd || concerns_pair(event.action) ||
      event.at >= scenario.duration)
    return {};
  if (event.action == Action::kOriginRestart || event.action == Action::kRegionCut) return {event.at};
  if (event.action != Action::kTrackerRestart && !concerns_edges(event.action))
    return spread(scenario, event.share, event.at, event.over);
  return server_fault_times(event);
}

}  // namespace

std::vector<Duration> server_fault_times(const EventSpec& event) {
  std::vector<Duration> times;
  for (int i = 0; i < event.count; ++i) times.push_back(event.at + event.over * i / event.count);
  return times;
}

Timeline::Timeline(const Scenario& scenario, const std::vector<Host>& hosts)
    : scenario_(scenario), hosts_(hosts), victims_(scenario, hosts) {
  for (HostId host = 0; host < std::ssize(hosts); ++host) {
    starts_.emplace(hosts[host].arrives, Step{.at = hosts[host].arrives, .kind = Step::kStart, .host = host});
  }
  for (int event = 0; event < std::ssize(scenario.events); ++event) {
    int turn = 0;
    for (const Duration at : fault_times(scenario, scenario.events[event]))
      faults_.push_back({at, event, turn++});
  }
  std::ranges::stable_sort(faults_, {}, &Fault::at);
  std::ranges::reverse(faults_);
}

Duration Timeline::next_at() const {
  if (!cuts_.empty()) return cuts_.front().at;
  return std::min(starts_.empty() ? Duration::max() : starts_.begin()->first,
                  faults_.empty() ? Duration::max() : faults_.back().at);
}

std::optional<Step> Timeline::poll(Duration now, const RecentTraffic& traffic) {
  while (next_at() <= now && next_at() != Duration::max()) {
    if (!cuts_.empty()) {
      const Step step = cuts_.front();
      cuts_.pop_front();
      return step;
    }
    if (!starts_.empty() && starts_.begin()->first == next_at()) return release();
    const Fault fault = faults_.back();
    faults_.pop_back();
    if (scenario_.events[fault.event].action == Action::kRegionCut) {
      begin_region_cut(fault);
      continue;
    }
    if (const auto step = begin(fault, traffic)) return step;
    ++left_out_;
  }
  return std::nullopt;
}

void Timeline::note_exit(HostId host) { victims_.retire(host); }

std::optional<Step> Timeline::begin(const Fault& fault, const RecentTraffic& traffic) {
  const EventSpec& event = scenario_.events[fault.event];
  const auto victim = victims_.take(fault.at, event, traffic);
  if (!victim) return std::nullopt;
  const Effect effect = effect_of(event.action);
  const Step step{.at = fault.at,
                  .kind = effect.begin,
                  .host = *victim,
                  .side = fault.event + 1,
                  .factor = event.factor,
                  .disk = event.disk,
                  .downlink = event.narrowed_to};
  if (effect.end) {
    const Duration ends = fault.at + draw_length(fault);
    starts_.emplace(ends, Step{.at = ends, .kind = *effect.end, .host = *victim, .disk = event.disk});
  }
  return step;
}

Step Timeline::release() {
  const Step step = starts_.extract(starts_.begin()).mapped();
  victims_.offer(step.host);
  cut_with_region(step.at, step.host);
  return step;
}

void Timeline::begin_region_cut(const Fault& fault) {
  region_cuts_.push_back(fault);
  for (HostId host = 0; host < std::ssize(hosts_); ++host) cut_with_region(fault.at, host);
}

// The origin and its trackers stay outside. Servers return first, and viewers over the event's `over`.
void Timeline::cut_with_region(Duration at, HostId host) {
  const Role role = hosts_[host].role;
  if (role != Role::kViewer && role != Role::kEdge && role != Role::kStaticHost) return;
  for (const Fault& cut : region_cuts_) {
    const EventSpec& event = scenario_.events[cut.event];
    Duration ends = cut.at + draw_length(cut);
    if (hosts_[host].region != event.pick.index || at >= ends || !victims_.take(host)) continue;
    if (role == Role::kViewer) ends += random_for(scenario_, "return", host).between(Duration{}, event.over);
    cuts_.push_back({.at = at, .kind = Step::kPartition, .host = host, .side = cut.event + 1});
    starts_.emplace(ends, Step{.at = ends, .kind = Step::kReconnect, .host = host});
  }
}

// A partition lasts equally long for all who are in it.
Duration Timeline::draw_length(const Fault& fault) const {
  const EventSpec& event = scenario_.events[fault.event];
  const std::uint64_t turn = event.action == Action::kPartition ? 0 : fault.turn;
  return random_for(scenario_, "length", turn << 32 | fault.event).between(event.lasts.low, event.lasts.high);
}

}  // namespace mixcast::lab
