#pragma once

#include <memory>

#include "protocol/mesh/segments/burst.h"
#include "protocol/mesh/segments/seals.h"

namespace mixcast {

// One segment as a host holds it: some rows, or the verified body. It also keeps the gates of its lanes.
//
// A lane's gate opens by one packet for each packet of that lane that arrives, and fully once the segment is
// verified. So each lane is one more edge-disjoint path from the origin, and mixes that leave through open
// gates are independent at every receiver that orders each lane once, but for a chance of 1 in 256.
class HeldSegment {
 public:
  using LaneCounts = std::array<std::uint8_t, wire::kLanes>;

  // A row that its sender answers for: it came as verified.
  struct Claim {
    PeerId sender{};
    std::optional<wire::Lane> lane;
    wire::SegmentHeader header;
    Bytes row;
  };

  // The `lean` lanes are ordered without spares.
  HeldSegment(const Channel& channel, const wire::SegmentHeader& header, Instant born,
              wire::LaneSet lean = 0);

  // Whether the packet raised the rank. Its header must match, and any seal must lead to the signed root.
  bool add(const wire::Coded& packet, PeerId sender);
  void set_signed_root(const SignedRoot& root);
  // At full rank. If this fails, the rows are poisoned.
  bool verify(const Channel& channel);
  void set_body(Body body);
  void set_seals(Seals seals);
  // Once it is verified: adds the sealed rows that have not come, if this lane lacks one and any seal has
  // come.
  void complete_seals(const Channel& channel, wire::Lane lane);
  // Drops all but the sealed rows, and returns the claims among those dropped.
  std::vector<Claim> purge();

  // Fills in a packet with a fresh mix, in `buffer`. False if there is nothing to mix.
  bool mix(Random& random, ByteSpan buffer, wire::Coded& packet) const;
  // The same with the lane's `index`th block or spare, which costs only a copy. It must be verified.
  void dealt(wire::Lane lane, int index, ByteSpan buffer, wire::Coded& packet) const;
  // Fills in a packet with the lane's `index`th sealed row, if it is here.
  bool sealed(wire::Lane lane, int index, wire::Coded& packet) const;

  // Whether the lane's `index`th packet is dealt beyond the segment's blocks.
  [[nodiscard]] bool is_spare(wire::Lane lane, int index) const {
    return (lane + wire::kLanes - header_.first_lane) % wire::kLanes + index * wire::kLanes >= blocks();
  }
  // From now on that lane's gate opens with the rank. Each root gets mixes of its own, so what came by the
  // other lanes is nearly always news to this one's receivers.
  void bridge(wire::Lane lane) { bridged_ |= wire::only(lane); }
  // Packets that may leave through the lane's gate, and how many of them have been queued.
  [[nodiscard]] int gate(wire::Lane lane, bool sealed) const;
  [[nodiscard]] std::uint8_t& released(wire::Lane lane, bool sealed) {
    return released_[sealed ? 1 : 0][lane];
  }
  // What held up the lane's `index`th packet.
  [[nodiscard]] wire::Holdup holdup(wire::Lane lane, int index) const {
    return index < arrived_[lane] ? holdups_[lane] : wire::Holdup::kRank;
  }
  // The packets that have come in these lanes, one bit for each.
  [[nodiscard]] int arrived_in(unsigned lanes) const;
  // The lane's packets that have not come.
  [[nodiscard]] int owed(wire::Lane lane) const { return quota_[lane] - arrived_[lane]; }

  // Until then, a neighbor that holds the segment owes us the rest of it.
  void expect_repair(Instant by) { repair_by_ = by; }
  [[nodiscard]] bool in_repair(Instant now) const { return now < repair_by_; }

  [[nodiscard]] const wire::SegmentHeader& header() const { return header_; }
  [[nodiscard]] Instant born() const { return born_; }
  [[nodiscard]] const Burst& burst() const { return burst_; }
  void set_burst(const Burst& burst) { burst_ = burst; }
  [[nodiscard]] int blocks() const { return shape_.blocks; }
  [[nodiscard]] std::size_t omitted_bytes() const { return omitted_bytes_; }
  [[nodiscard]] int deficit() const;
  [[nodiscard]] const std::optional<Body>& body() const { return body_; }
  [[nodiscard]] std::optional<Signature> seal_signature() const {
    return seals_ ? std::optional{seals_->root.signature} : std::nullopt;
  }
  [[nodiscard]] bool has_root(const SignedRoot& root) const { return seals_ && seals_->root == root; }
  // The sender of each claim.
  [[nodiscard]] std::vector<PeerId> claimers() const;
  // Whether any row is an early mix, which nobody answers for.
  [[nodiscard]] bool holds_mixes() const { return partial_ && partial_->mixed; }
  // Whether the origin's signature has been seen to cover the header.
  [[nodiscard]] bool proven() const { return body_ || seals_; }

 private:
  struct Vouched {
    int row = 0;
    PeerId sender{};
    std::optional<wire::Lane> lane;
  };
  struct Partial {
    coding::Generation rows;
    std::vector<Vouched> claims;
    bool mixed = false;
  };

  Partial& partial();
  [[nodiscard]] std::span<const SealedRow> sealed_rows() const;
  void keep_sealed(const wire::Coded& packet);

  wire::SegmentHeader header_;
  Instant born_;
  Burst burst_;
  Instant repair_by_ = kLongAgo;
  coding::Shape shape_;
  std::size_t omitted_bytes_;
  wire::LaneSet bridged_ = 0;
  LaneCounts quota_{};
  LaneCounts arrived_{};
  LaneCounts sealed_count_{};
  std::array<wire::Holdup, wire::kLanes> holdups_{};
  std::array<LaneCounts, 2> released_{};
  std::unique_ptr<Partial> partial_;
  std::optional<Body> body_;
  std::unique_ptr<Seals> seals_;  // Those that have come. Apart, since a viewer seldom gets any.
};

}  // namespace mixcast
