#include "lab/sweep/supply.h"

#include <algorithm>
#include <cmath>
#include <map>

#include "lab/scenario/timeline.h"

namespace mixcast::lab {
namespace {

// A viewer has only so many neighbors, however fast its uplink.
constexpr double kMostCopies = 10;
// Round figures for any protocol of this kind: what a packet carries, what IP, UDP, encryption and coding add
// to it, and a viewer's control traffic each way.
constexpr double kPayloadBytes = 1350;
constexpr double kHeaderBytes = 85;
constexpr Rate kControl = Rate::kbps(70);
// Of a browser's line, beside the headers and acknowledgements of DTLS and SCTP.
constexpr double kBrowserShare = 0.85;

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

struct Group {
  int viewers = 0;
  double copies = 0;  // Of the stream, that they can upload.

  void add(const Group& other) {
    viewers += other.viewers;
    copies += other.copies;
  }
};

// How much of its uplink a viewer has after `step`; nothing if it is out of the mesh.
std::optional<double> factor_after(const Step& step) {
  if (step.kind == Step::kThrottle) return step.factor;
  const bool healthy = step.kind == Step::kStart || step.kind == Step::kResume ||
                       step.kind == Step::kReconnect || step.kind == Step::kUnthrottle;
  return healthy ? std::optional{1.0} : std::nullopt;
}

// The share of the time in which a link carries anything. The mean of a log-uniform draw is the logarithmic
// mean.
double duty(const Host& host) {
  const double low = to_seconds(host.hiccup.low);
  const double high = to_seconds(host.hiccup.high);
  const double mean_s = high > low ? (high - low) / std::log(high / low) : low;
  return std::max(0.0, 1 - host.hiccups_per_min * mean_s / 60);
}

double copies_in(Rate link, const Host& host, Rate copy) {
  return std::max(0.0, link.to_kbps() * duty(host) - kControl.to_kbps()) / copy.to_kbps();
}

// The running viewers, grouped by whom they can reach.
class Audience {
 public:
  void count(HostId id, const Host& host, const Group& change) {
    by_nat_[static_cast<std::size_t>(host.nat)].add(change);
    if (host.nat == NatKind::kPortRestricted) by_address_[host.shares_address_of.value_or(id)].add(change);
  }

  // Each set of viewers must be fed by those who can reach it: Hall's condition.
  [[nodiscard]] double supply(double origin_copies) const {
    const auto& [open, restricted, symmetric] = by_nat_;
    const auto ratio = [&](double copies, int viewers) {
      return (origin_copies + copies) / std::max(viewers, 1);
    };
    const int behind_nat = restricted.viewers + symmetric.viewers;
    double least =
        std::min({ratio(open.copies, symmetric.viewers), ratio(open.copies + restricted.copies, behind_nat),
                  ratio(open.copies + restricted.copies + symmetric.copies, open.viewers + behind_nat)});
    for (const auto& [address, sharers] : by_address_)  // They cannot feed each other.
      least = std::min(least, ratio(open.copies + restricted.copies - sharers.copies,
                                    sharers.viewers + symmetric.viewers));
    return least;
  }

 private:
  std::array<Group, kNatNames.size()> by_nat_{};
  std::map<HostId, Group> by_address_;  // Only the port-restricted.
};

double rehearse(const Scenario& scenario, bool open_first) {
  const Rate copy = wire_rate(scenario.stream);
  const double origin_copies = origin_uplink(scenario).to_kbps() / copy.to_kbps();
  const std::vector<Host> hosts = draw_hosts(scenario);
  std::vector<std::optional<double>> factors(hosts.size());
  Audience audience;
  const auto count = [&](HostId id, int sign) {
    const Host& host = hosts[id];
    if (host.role != Role::kViewer || !factors[id]) return;
    const double usable = !host.uploads ? 0 : host.client == Client::kNative ? 1 : kBrowserShare;
    const double copies = usable * copies_in(host.upload * *factors[id], host, copy) * (1 - host.loss);
    audience.count(id, host,
                   {sign, host.behavior == Behavior::kHonest ? sign * std::min(copies, kMostCopies) : 0});
  };
  double least = origin_copies;
  Timeline timeline(scenario, hosts);
  while (const auto step = timeline.poll(scenario.duration, ByUplink{hosts, open_first})) {
    count(step->host, -1);
    factors[step->host] = factor_after(*step);
    count(step->host, 1);
    least = std::min(least, audience.supply(origin_copies));
  }
  return least;
}

}  // namespace

// Each frame ends in an odd packet, and is signed, which takes about one more header.
Rate wire_rate(const StreamShape& stream) {
  const double media_kbps = stream.bitrate.to_kbps() * (1 + stream.swing);
  return Rate::kbps(media_kbps * (1 + kHeaderBytes / kPayloadBytes) + 1.5 * stream.fps * kHeaderBytes / 125);
}

double least_downlink(const Scenario& scenario) {
  double least = INFINITY;
  for (const Host& host : draw_hosts(scenario)) {
    if (host.download) least = std::min(least, copies_in(*host.download, host, wire_rate(scenario.stream)));
  }
  return least;
}

double least_supply(const Scenario& scenario) {
  return std::min(rehearse(scenario, false), rehearse(scenario, true));
}

}  // namespace mixcast::lab
