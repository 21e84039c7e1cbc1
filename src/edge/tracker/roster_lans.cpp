// What a Roster does for members who may share a LAN.
#include "edge/tracker/roster.h"

namespace mixcast::tracking {
namespace {

// Until a LAN has shown itself, each member tries only so many, in so many of its batches.
constexpr std::size_t kTried = 2;
constexpr int kTries = 3;
constexpr int kCrowd = 4;

}  // namespace

std::vector<Member*> Roster::draw_mates(Instant now, const Address& asker, Rung rung) {
  Member* self = find(asker);
  if (self == nullptr || site_members(*self) == 1 || self->reach == Reach::kOpen) return {};
  const bool has_lan = lans_.fed_near(asker) > 0;
  const bool is_fed = self->presence.from_lan > Rate{};
  if (!is_fed && self->batches++ >= (has_lan ? 2 * kTries : kTries)) return {};

  std::vector<Member*> drawn;
  for (const Address& address : lans_.givers_near(asker)) {
    Member* giver = find(address);
    if (giver == nullptr || giver == self || now > giver->overdue || address.browser != asker.browser)
      continue;
    const Presence& told = giver->presence;
    const bool has_rung = told.ladder.watched == rung || told.ladder.carried == rung;
    if (has_rung && !told.relay && told.upload_capacity > Rate{}) drawn.push_back(giver);
  }
  while (drawn.size() > (has_lan ? kMaxHails : kTried))
    drawn.erase(drawn.begin() + random_.below(drawn.size()));
  return drawn;
}

bool Roster::has_crowd_at(const Address& address) const {
  const int fed = lans_.fed_near(address);
  return fed >= kCrowd && LanCensus::is_lan(fed, sites_.at(site_of(address)).members);
}

std::vector<LanReport> Roster::lans() const {
  return lans_.reports([&](const Address& site) { return sites_.at(site).members; });
}

}  // namespace mixcast::tracking
