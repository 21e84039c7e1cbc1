#include "lab/hostile/polluters.h"

namespace mixcast::lab {
namespace {

void unseal(wire::Coded& packet) {
  packet.verified = packet.verified || !packet.seal.empty();
  packet.seal = {};
}

}  // namespace

bool Polluter::amend(Instant /*now*/, wire::Coded& packet, ByteSpan row) {
  const bool deniable = !packet.verified && packet.seal.empty();
  if ((habit_.only_deniable && !deniable) || !random_.chance(habit_.share)) return true;
  unseal(packet);
  row.back() ^= 1 + random_.below(255);
  return true;
}

bool HeaderForger::amend(Instant /*now*/, wire::Coded& packet, ByteSpan /*row*/) {
  if (!random_.chance(0.25)) return true;
  unseal(packet);
  wire::SegmentHeader& header = packet.header;
  switch (random_.below(4)) {
    case 0:
      header.keyframe = !header.keyframe;
      break;
    case 1:
      header.born_ms += 400;
      break;
    case 2:
      header.id += 1 + random_.below(8);
      break;
    default:
      header.id += 100 + random_.below(1000);
  }
  return true;
}

}  // namespace mixcast::lab
