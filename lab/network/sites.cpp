#include "lab/network/sites.h"

namespace mixcast::lab {
namespace {

std::optional<Duration> carry(Duration now, int bytes, DropTailQueue& queue, SiteTraffic::Direction& counts) {
  const std::size_t second = std::max(now, Duration{}) / 1s;
  if (second >= counts.bytes.size()) counts.bytes.resize(second + 1);
  counts.bytes[second] += bytes;
  if (const auto passage = queue.push(now, bytes)) return passage->leaves;
  counts.dropped += bytes;
  return std::nullopt;
}

}  // namespace

Sites::Sites(const Scenario& scenario, const std::vector<Host>& hosts) {
  const StreamShape& stream = scenario.stream;
  const Rate copy = stream.rungs.empty() ? stream.bitrate : stream.rungs.front().bitrate;
  for (const Host& host : hosts) {
    Desk& desk = desks_.emplace_back(Desk{.has_browser = host.client != Client::kNative});
    const ViewerClass& kind = scenario.audience.classes[host.viewer_class];
    if ((host.role != Role::kViewer && !host.in_house) || kind.lan.kind == LanKind::kNone) continue;
    desk.site =
        host.shares_address_of ? desks_[*host.shares_address_of].site : static_cast<int>(sites_.size());
    if (!host.shares_address_of) {
      sites_.push_back({.spec = kind.lan,
                        .uplink{kind.lan.upload, kind.lan.queue},
                        .downlink{kind.lan.download, kind.lan.queue},
                        .traffic{.viewer_class = kind.name, .opened = Duration::max(), .copy = copy}});
    }
    SiteTraffic& traffic = sites_[desk.site].traffic;
    if (host.in_house) continue;
    ++traffic.viewers;
    traffic.opened = std::min(traffic.opened, host.arrives);
  }
}

// Two browsers find the way through an open LAN by ICE, and still know each other by their public address.
bool Sites::connects(HostId from, HostId to, bool by_private_address) const {
  if (!holds(from) || desks_[from].site != desks_[to].site) return false;
  const LanSpec& lan = sites_[desks_[from].site].spec;
  const bool is_open = lan.kind == LanKind::kOpen;
  if (by_private_address) return is_open;
  return lan.hairpin || (is_open && desks_[from].has_browser && desks_[to].has_browser);
}

std::optional<Duration> Sites::carry_out(Duration now, HostId from, int ip_bytes) {
  Site& site = sites_[desks_[from].site];
  return carry(now, ip_bytes, site.uplink, site.traffic.out);
}

std::optional<Duration> Sites::carry_in(Duration now, HostId to, int ip_bytes) {
  Site& site = sites_[desks_[to].site];
  return carry(now, ip_bytes, site.downlink, site.traffic.in);
}

std::vector<SiteTraffic> Sites::traffic() const {
  std::vector<SiteTraffic> all;
  all.reserve(sites_.size());
  for (const Site& site : sites_) {
    if (site.traffic.viewers > 0) all.push_back(site.traffic);
  }
  return all;
}

}  // namespace mixcast::lab
