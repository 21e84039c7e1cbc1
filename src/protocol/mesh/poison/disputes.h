#pragma once

#include "protocol/mesh/segments/store.h"

namespace mixcast {

// Keeps the claimed rows of segments that have failed, until the truth is known and shows who lied.
class Disputes {
 public:
  // A suspect's rows are not taken for this segment again, so that the next attempt can succeed.
  void file(SegmentId segment, std::vector<HeldSegment::Claim> claims, bool suspect);
  // Its claim contradicts a signed header, so for a while it is a suspect for every segment.
  void doubt(Instant now, PeerId peer);
  [[nodiscard]] bool suspects(SegmentId segment, PeerId peer) const;
  // The claims that were filed for a segment whose truth is now known.
  [[nodiscard]] std::vector<HeldSegment::Claim> close(SegmentId segment);
  void expire(Instant now, const Store& store);

  // Its claims have been part of a segment that held.
  void note_truthful(PeerId peer);
  [[nodiscard]] bool truthful(PeerId peer) const { return std::ranges::count(truthful_, peer) > 0; }

 private:
  struct Dispute {
    SegmentId segment = 0;
    std::vector<HeldSegment::Claim> claims;
    std::vector<PeerId> suspects;
  };

  struct Doubt {
    PeerId peer{};
    Instant until;
  };

  std::vector<Dispute> disputes_;
  std::vector<Doubt> doubts_;
  wire::Few<PeerId, 32> truthful_;
};

}  // namespace mixcast
