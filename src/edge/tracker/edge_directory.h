#pragma once

#include <map>

#include "base/address_hash.h"
#include "base/fair_share.h"
#include "edge/tracker/in_house.h"
#include "edge/tracker/lan_census.h"

namespace mixcast::tracking {

inline Address shard_at(const Address& first, std::size_t index) {
  return {first.ip, static_cast<std::uint16_t>(first.port + index)};
}

// Two meshes as one, but for what a Headcount tells. The percentiles are only means of theirs, by size.
[[nodiscard]] AudienceSummary sum(const AudienceSummary& a, const AudienceSummary& b);

[[nodiscard]] EdgeContact contact_of(const EdgeReport& report);
// Of those that have an HTTP stream.
[[nodiscard]] std::vector<std::string> urls_of(const std::vector<EdgeContact>& edges);

struct NamedFigures {
  std::string edge;  // Empty for an origin's mesh or web server.
  Figures figures;
};

// The event's edges, as they report to a tracker. It holds only sums, and no viewer.
class EdgeDirectory {
 public:
  // What a report is judged by.
  struct Event {
    EventTime wall_clock;
    SegmentId published = 0;
  };

  EdgeDirectory(const Crypto& crypto, const ChannelId& channel, Random random)
      : crypto_(crypto), channel_(channel), random_(random) {}

  // For good, so that a revocation outlasts a takeover by an origin that was not told of it.
  void set_revoked(const std::vector<std::uint64_t>& tags);
  // From a list that may be out of date, and in place of the last such. They are neither listed nor told to
  // exit.
  void suspend(const std::set<std::string>& names);
  [[nodiscard]] const std::set<std::uint64_t>& revoked() const { return revoked_; }
  void revoke(const std::set<std::string>& names);
  // From a proven address.
  [[nodiscard]] EdgeStanding hear(Instant now, const Event& event, const Address& from,
                                  const SignedEdgeReport& held);
  // Only a listed edge's count.
  void hear_figures(const Address& from, const SentFigures& sent);
  void hear_lans(const Address& from, const LanReports& reports);
  void sweep(Instant now);

  // As of the last sweep. All that follows leaves them out, but for the sums.
  [[nodiscard]] const InHouseList& in_house() const { return in_house_; }
  // The next few of those, for that edge. None for one that is in-house itself.
  [[nodiscard]] std::optional<InHouseEdges> next_in_house_for(const std::string& name);

  // A shard for a joiner, drawn by how much room each has.
  [[nodiscard]] std::optional<Address> take_place(Instant now, bool captive = false);
  // A shard with room at each of some other edges than that shard's.
  [[nodiscard]] std::vector<Address> draw_others(Instant now, const Address& shard);
  [[nodiscard]] std::vector<std::uint64_t> hosts() const;
  // A few edges with room, the same for as long as those have any. An in-house edge gets the others of
  // its network, if there are any.
  [[nodiscard]] std::vector<EdgeContact> neighbors_of(Instant now, const std::string& name) const;
  [[nodiscard]] bool is_feeder(PeerId peer) const;
  [[nodiscard]] std::vector<EdgeReport> reports() const;
  [[nodiscard]] std::vector<NamedFigures> figures() const;
  [[nodiscard]] Headcount headcount() const;
  [[nodiscard]] AudienceSummary with_audiences(AudienceSummary own) const;

 private:
  struct Entry {
    EdgeReport report;
    std::optional<Figures> figures;
    std::vector<LanReport> lans;
    Address from;
    Instant heard = kLongAgo;
    Instant had_stream = kLongAgo;
    std::size_t told_in_house = 0;

    [[nodiscard]] int room(Instant now) const;
    [[nodiscard]] int public_room(Instant now) const { return report.serves.empty() ? room(now) : 0; }
  };

  void list_sites(Instant now);
  [[nodiscard]] bool is_revoked(const EdgeCertificate& certificate) const;
  [[nodiscard]] bool is_suspended(const EdgeCertificate& certificate) const;
  [[nodiscard]] std::size_t draw_shard(Instant now, const Entry& entry);

  const Crypto& crypto_;
  ChannelId channel_;
  Random random_;
  std::map<std::string, Entry> edges_;  // By name.
  InHouseList in_house_;
  std::set<std::uint64_t> revoked_;
  std::set<std::string> suspended_;
  FairRate verifications_{1000};
};

}  // namespace mixcast::tracking
