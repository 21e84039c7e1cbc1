#pragma once

#include <map>
#include <unordered_map>
#include <vector>

#include "base/address_hash.h"
#include "edge/tracker/census.h"
#include "edge/tracker/grant.h"
#include "edge/tracker/lan_census.h"
#include "edge/tracker/ledger.h"
#include "edge/tracker/tally.h"
#include "protocol/tracking/messages.h"

namespace mixcast::tracking {

struct Member {
  Address address;  // Where its requests come from.
  Contact contact;  // Where others are sent: the same, unless its router has opened another port.
  // Where it was first heard. A browser has a new port at each tracker, and is still the same witness.
  Address first_address;
  std::optional<Address> sibling;  // The tracker that has this browser's channel, unless we do.
  std::uint32_t token = 0;
  Reach reach = Reach::kGuarded;
  bool captive = false;  // It can reach only open hosts.
  Presence presence;
  Instant overdue;  // It is not offered after this, and forgotten at `expires`.
  Instant expires;
  Instant shown_edge_list = kLongAgo;
  Instant next_sent_inside = kLongAgo;  // To an in-house edge.
  int times_sent_inside = 0;
  Address sent_inside_to;
  std::uint16_t lan_port = 0;
  int batches = 0;
  Instant last_batch = kLongAgo;  // When it last got candidates.
  int offers_left = 0;            // Until it counts as full, or reports again.
  Ledger::Voter voter;
  Grant grant;  // In a shard.
};

inline Reach reach_of(const Address& from, const Request& request) {
  return from.browser ? Reach::kBrowser : std::max(request.reach, Reach::kOpen);
}

// A browser that has found that it cannot reach others, and so they cannot reach it.
inline bool is_secluded(const Address& from, const Request& request) {
  return from.browser && request.reach == Reach::kSymmetric;
}

// Who wants candidates.
struct Asker {
  Address address;
  std::optional<Duration> round_trip;  // To the tracker. Hosts with like round trips tend to be near.
  Reach lowest = Reach::kOpen;         // Candidates have a reach from `lowest` to `highest`.
  Reach highest = Reach::kOpen;
};

// The viewers that have proved their address. Every operation takes constant time.
//
// They stand in pools by rung, what they can give, reach and round trip, to be drawn at random.
// A site may be a carrier's NAT or one liar. So many of its members are listed, but only a few are offered
// in one batch, or counted in the census.
class Roster {
 public:
  Roster(Random random, int capacity);

  [[nodiscard]] Member* find(const Address& address);
  [[nodiscard]] const Member* find(const Address& address) const;
  // Whether the address's site may have one more member.
  [[nodiscard]] bool has_room_at(const Address& address) const;
  // Adds or updates a member, which is to be heard again within `heartbeat`.
  Member& hear(Instant now, const Address& from, const Request& request, Duration heartbeat,
               const std::optional<Address>& sibling = {});
  // If a browser with this token is known at another port of the same host, it is known by `from` now.
  void follow(const Address& from, std::uint32_t token);
  // Books what a member has played since its last heartbeat.
  void hear_goodbye(Instant now, const Address& from, const Request& request);
  void remove(const Address& address);
  // Looks at the next `count` members in turn, and forgets the expired ones.
  void sweep(Instant now, int count);

  // Up to `count` different members. The pointers last until the next hear(), remove() or sweep().
  [[nodiscard]] std::vector<Member*> draw(Instant now, const Asker& asker, std::size_t count,
                                          Rung rung = kWholeStream);
  // A few others with upload at the asker's site, if they may be in its LAN.
  [[nodiscard]] std::vector<Member*> draw_mates(Instant now, const Address& asker, Rung rung);
  // Counts a drawn member's spare upload down, so that askers do not all flock to it.
  void note_offered(Member& member);

  void for_each(const auto& visit) const {
    for (const Member& member : entries_) visit(member);
  }
  void for_each(const auto& visit) {
    for (Member& member : entries_) visit(member);
  }

  [[nodiscard]] static bool is_in_census(const Member& member);
  // How many share its site, itself included.
  [[nodiscard]] static int site_members(const Member& member);

  [[nodiscard]] int size() const { return static_cast<int>(entries_.size()); }
  // Of those in the census.
  [[nodiscard]] double open_share() const { return open_ / std::max<double>(census_.size(), 1); }
  [[nodiscard]] int browsers() const { return browsers_; }
  // Those of them that a sibling has.
  [[nodiscard]] int elsewhere() const { return elsewhere_; }
  [[nodiscard]] int relays() const { return relays_; }
  // Those of them that feed an edge.
  [[nodiscard]] int feeders() const { return feeders_; }
  // The port does not count.
  [[nodiscard]] bool has_relay_at(const Address& address) const { return relays_by_ip_.contains(address.ip); }
  // As in the census, only a few of a site count.
  [[nodiscard]] int shed() const { return shed_; }
  // What members take from the safety net. One that does not fit under the cap is entered with nothing.
  [[nodiscard]] Rate net_rate() const { return net_rate_; }
  void set_net_cap(Rate cap) { net_cap_ = cap; }
  // Whether many at that address get video from each other.
  [[nodiscard]] bool has_crowd_at(const Address& address) const;
  [[nodiscard]] std::vector<LanReport> lans() const;
  [[nodiscard]] const Census& census() const { return census_; }
  // Of the members that report nowhere else, and of the relays' viewers.
  [[nodiscard]] Headcount headcount() const;
  [[nodiscard]] const Totals& totals() const { return tally_.sums().totals; }
  void note_video(Instant now) { tally_.note_video(now); }

 private:
  static constexpr int kBands = 16;
  static constexpr int kReaches = 4;
  static constexpr int kNoPool = -1;
  using Index = std::uint32_t;
  enum class Supply { kWaiting, kFull, kSpare };
  static constexpr int kSupplies = 3;

  struct Site {
    Address address;
    Address first;  // Of its members.
    int members = 0;
    int listed = 0;
    int counted = 0;
    int shed = 0;
    int http_viewers = 0;
    Tally::Site votes;
    Rate net_rate;
  };
  struct Entry : Member {
    Site* site = nullptr;
    Tally::Account account;
    bool secluded = false;  // It is counted, but never offered.
    bool listed = false;
    bool counted = false;
    int band = 0;
    int pool = kNoPool;
    Index place = 0;  // In its pool.
  };
  // A box of pools.
  struct Choice {
    Rung rung = kWholeStream;
    Supply supply = Supply::kFull;
    int lowest_reach = 0;
    int highest_reach = 0;
    int first_band = 0;
    int last_band = kBands - 1;
  };

  static int band_of(Duration round_trip);
  static int pool_of(Rung rung, Supply supply, int reach, int band) {
    return ((rung * kSupplies + static_cast<int>(supply)) * kReaches + reach) * kBands + band;
  }
  [[nodiscard]] Rate book_net(const Site& site, Rate claim) const;
  [[nodiscard]] std::uint64_t name_of(const Address& browser, std::uint32_t token) const;
  void count_in(const Entry& entry, int sign);
  void tally(Instant now, Entry& entry, const Request& request);
  void list(Index index);
  void unlist(Entry& entry);
  void join_pool(Index index);
  void leave_pool(Entry& entry);
  void remove_at(Index index);
  [[nodiscard]] std::size_t population(const Choice& choice) const;
  [[nodiscard]] Choice narrowed(Choice choice, const Asker& asker) const;
  [[nodiscard]] Entry& member_at(const Choice& choice, std::size_t position);
  [[nodiscard]] Entry& ours_for(Entry& drawn, const Choice& choice, std::size_t size);
  [[nodiscard]] static bool may_add(const Entry& entry, const std::vector<Member*>& drawn);
  void draw_from(Instant now, const Choice& choice, const Asker& asker, std::size_t total,
                 std::vector<Member*>& drawn);

  Random random_;
  std::vector<Entry> entries_;
  std::unordered_map<Address, Index, AddressHash> index_;
  std::unordered_map<Address, Site, AddressHash> sites_;
  std::unordered_map<std::uint64_t, Address> browsers_by_name_;
  std::array<std::vector<Index>, (kMaxRungs + 1) * kSupplies * kReaches * kBands> pools_;
  Census census_;
  LanCensus lans_;
  Tally tally_;
  Rate net_rate_;
  Rate net_cap_;
  int relays_ = 0;
  int feeders_ = 0;
  std::map<decltype(Address::ip), int> relays_by_ip_;
  int http_viewers_ = 0;
  int open_ = 0;
  int browsers_ = 0;
  int elsewhere_ = 0;
  int shed_ = 0;
  Index sweep_cursor_ = 0;
};

}  // namespace mixcast::tracking
