#pragma once

#include <functional>
#include <map>

#include "protocol/tracking/messages.h"

namespace mixcast::tracking {

// What a roster knows of the LANs behind its members' addresses. A site has one if members there say that
// they get video from each other.
class LanCensus {
 public:
  // One household behind a carrier's address does not make all of it a LAN.
  static bool is_lan(int fed, int members) { return members > 1 && 4 * fed >= members; }

  // With a sign of 1 as a member's report is entered, and -1 as it is taken out.
  void count(const Address& member, const Presence& presence, int sign);
  // For one that shares its site with others, and has upload.
  void note_giver(const Address& member);
  void forget(const Address& site) { givers_.erase(site); }

  // The last few that were heard at that member's site.
  [[nodiscard]] std::vector<Address> givers_near(const Address& member) const;
  // How many there get video from their LAN.
  [[nodiscard]] int fed_near(const Address& member) const;
  // The largest. `members_at` counts all of a site's.
  [[nodiscard]] std::vector<LanReport> reports(const std::function<int(const Address&)>& members_at) const;

 private:
  std::map<Address, int> fed_;  // By site, as the next.
  std::map<Address, std::vector<Address>> givers_;
};

// Puts the largest first, and keeps as many as a message holds.
void keep_largest(std::vector<LanReport>& lans);

}  // namespace mixcast::tracking
