#include "edge/tracker/lan_census.h"

namespace mixcast::tracking {
namespace {

constexpr std::size_t kGiversPerSite = 32;

}  // namespace

void LanCensus::count(const Address& member, const Presence& presence, int sign) {
  if (presence.from_lan == Rate{}) return;
  int& fed = fed_[site_of(member)];
  fed += sign;
  if (fed == 0) fed_.erase(site_of(member));
}

void LanCensus::note_giver(const Address& member) {
  std::vector<Address>& givers = givers_[site_of(member)];
  std::erase(givers, member);
  if (givers.size() == kGiversPerSite) givers.erase(givers.begin());
  givers.push_back(member);
}

std::vector<Address> LanCensus::givers_near(const Address& member) const {
  const auto found = givers_.find(site_of(member));
  return found != givers_.end() ? found->second : std::vector<Address>{};
}

int LanCensus::fed_near(const Address& member) const {
  const auto found = fed_.find(site_of(member));
  return found != fed_.end() ? found->second : 0;
}

std::vector<LanReport> LanCensus::reports(const std::function<int(const Address&)>& members_at) const {
  std::vector<LanReport> all;
  for (const auto& [site, fed] : fed_) {
    const int members = members_at(site);
    if (is_lan(fed, members)) all.push_back({.site = site, .viewers = members});
  }
  keep_largest(all);
  return all;
}

void keep_largest(std::vector<LanReport>& lans) {
  std::ranges::stable_sort(lans, std::greater{}, &LanReport::viewers);
  lans.resize(std::min(lans.size(), kMaxLanReports));
}

}  // namespace mixcast::tracking
