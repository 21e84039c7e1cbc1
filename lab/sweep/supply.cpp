#include "lab/sweep/supply.h"

#include <algorithm>

#include "lab/scenario/timeline.h"

namespace mixcast::lab {
namespace {

// A viewer has only so many neighbors, however fast its uplink.
constexpr double kMostCopies = 10;

class ByUplink final : public RecentTraffic {
 public:
  ByUplink(const std::vector<Host>& hosts, bool open_first) : hosts_(hosts), open_first_(open_first) {}

  [[nodiscard]] std::int64_t recently_sent(Duration, HostId host) const override {
    const bool first = open_first_ && hosts_[host].nat == NatKind::kNone;
    return hosts_[host].upload.bits_per_second + (first ? INT64_MAX / 2 : 0);
  }
  [[nodiscard]] std::int64_t recently_from_origin(Duration now, HostId host) const override {
    return recently_sent(now, host);
  }

 private:
  const std::vector<Host>& hosts_;
  bool open_first_;
};

// The viewers behind one kind of NAT.
struct Group {
  int viewers = 0;
  double copies = 0;  // Of the stream, that they can upload.
};

// How much of its uplink a viewer has after `step`; nothing if it is out of the mesh.
std::optional<double> factor_after(const Step& step) {
  if (step.kind == Step::kThrottle) return step.factor;
  const bool healthy = step.kind == Step::kStart || step.kind == Step::kResume ||
                       step.kind == Step::kReconnect || step.kind == Step::kUnthrottle;
  return healthy ? std::optional{1.0} : std::nullopt;
}

// Each set of viewers must be fed by those who can reach it: Hall's condition.
double supply(double origin_copies, const std::array<Group, 3>& groups) {
  const auto& [open, restricted, symmetric] = groups;
  const auto ratio = [&](double copies, int viewers) {
    return (origin_copies + copies) / std::max(viewers, 1);
  };
  const int behind_nat = restricted.viewers + symmetric.viewers;
  return std::min({ratio(open.copies, symmetric.viewers), ratio(open.copies + restricted.copies, behind_nat),
                   ratio(open.copies + restricted.copies + symmetric.copies, open.viewers + behind_nat)});
}

double rehearse(const Scenario& scenario, bool open_first) {
  const double stream_kbps = scenario.stream.bitrate.to_kbps() * (1 + scenario.stream.swing);
  const double origin_copies = origin_uplink(scenario).to_kbps() / stream_kbps;
  const std::vector<Host> hosts = draw_hosts(scenario);
  std::vector<std::optional<double>> factors(hosts.size());
  std::array<Group, 3> groups{};
  const auto count = [&](HostId id, int sign) {
    const Host& host = hosts[id];
    if (host.role != Role::kViewer || !factors[id]) return;
    Group& group = groups[static_cast<std::size_t>(host.nat)];
    const double copies = host.upload.to_kbps() * *factors[id] * (1 - host.loss) / stream_kbps;
    group.viewers += sign;
    if (host.behavior == Behavior::kHonest) group.copies += sign * std::min(copies, kMostCopies);
  };
  double least = origin_copies;
  Timeline timeline(scenario, hosts);
  while (const auto step = timeline.poll(scenario.duration, ByUplink{hosts, open_first})) {
    count(step->host, -1);
    factors[step->host] = factor_after(*step);
    count(step->host, 1);
    least = std::min(least, supply(origin_copies, groups));
  }
  return least;
}

}  // namespace

double least_supply(const Scenario& scenario) {
  return std::min(rehearse(scenario, false), rehearse(scenario, true));
}

}  // namespace mixcast::lab
