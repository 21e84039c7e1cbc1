#pragma once

#include "mesh/segments/store.h"

namespace mixcast {

// Keeps the claimed rows of segments that have failed, until the truth is known and shows who lied.
class Disputes {
 public:
  // A suspect's rows are not taken for this segment again, so that the next attempt can succeed.
  void file(SegmentId segment, std::vector<HeldSegment::Claim> claims, bool suspect);
  [[nodiscard]] bool suspects(SegmentId segment, PeerId peer) const;
  // The senders of the claims that a verified segment refutes.
  [[nodiscard]] std::vector<PeerId> settle(const HeldSegment& truth);
  void drop_all_but(const Store& store);

  // Its claims have been part of a segment that held.
  void note_truthful(PeerId peer);
  [[nodiscard]] bool truthful(PeerId peer) const { return std::ranges::count(truthful_, peer) > 0; }

 private:
  struct Dispute {
    SegmentId segment = 0;
    std::vector<HeldSegment::Claim> claims;
    std::vector<PeerId> suspects;
  };

  std::vector<Dispute> disputes_;
  wire::Few<PeerId, 32> truthful_;
};

}  // namespace mixcast
