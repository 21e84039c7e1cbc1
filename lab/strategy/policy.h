#pragma once

#include "lab/strategy/mate.h"
#include "lab/strategy/strategy.h"
#include "protocol/mesh/segments/held_segment.h"

namespace mixcast::lab {

// What tells one rival from another: who pushes which packet to whom. The origin runs it too.
class Policy {
 public:
  virtual ~Policy() = default;

  virtual void handle_note(Instant /*now*/, Mate& /*from*/, const Note& /*note*/) {}
  // `tag` is the packet's kOrdered or kPushed.
  virtual void handle_packet(Instant /*now*/, Mate& /*from*/, const HeldSegment& /*segment*/,
                             const Note& /*tag*/, bool /*useful*/) {}
  // The segment's rank has risen by `gain`. `from` is null at the origin.
  virtual void handle_gain(Instant /*now*/, const HeldSegment& /*segment*/, int /*gain*/,
                           const Mate* /*from*/) {}
  virtual void tick(Instant now) = 0;
  // Posts its part of a status.
  virtual void describe(Instant /*now*/, Mate& /*to*/) {}
  virtual void forget(const Mate& /*mate*/) {}
};

std::unique_ptr<Policy> make_blind(Swarm& swarm);
std::unique_ptr<Policy> make_pull(Swarm& swarm);
std::unique_ptr<Policy> make_whole(Swarm& swarm);
std::unique_ptr<Policy> make_gates(Swarm& swarm);

inline int rank_of(const HeldSegment& segment) { return segment.blocks() - segment.deficit(); }
inline Note rank_note(const HeldSegment& segment) {
  return {Note::kRank, segment.header().id,
          static_cast<std::uint64_t>(segment.blocks() << 8 | rank_of(segment))};
}

}  // namespace mixcast::lab
