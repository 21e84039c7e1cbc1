// Whom the Usher calls to carry a rung that they do not watch.
#include "edge/shard/usher_guest.h"
#include "protocol/mesh/tuning.h"

namespace mixcast {
namespace {

using namespace ushering;

// Carriers are dear, since each takes a second rung. But their seats run out before the count says, and a
// rung without free ones finds no repairs. So they are called, and let go, at these shares of its places.
constexpr double kFillToCall = 0.82;
constexpr double kFillToRelease = 0.68;
// A host has seats for about so many captives, beside its two rungs' parents and a few other children.
constexpr double kMostHosted = 8;
// Which leaves it at most this much of what it gave to its own rung.
constexpr double kLeftToHost = 0.5;
// So many viewers of a thin rung cost the edge less than carriers would cost the mesh.
constexpr double kLeftToEdge = 6;

}  // namespace

// Captive viewers can reach only open hosts, and whom those do not serve, the edge must.
void Usher::call_hosts(const Facts& facts, Rung rung, double captives, Guests guests) {
  for (const bool has_hosted : {true, false}) {
    for (Guest& guest : guests) {
      if (captives <= 0) return;
      const bool is_able = guest.applicant->reach == Reach::kOpen && guest.applicant->votes &&
                           guest.can_carry(facts.level, rung);
      if (!is_able || guest.hosts || (guest.grant().carry == rung) != has_hosted) continue;
      const double streams =
          guest.applicant->uplink.to_kbps() * tuning::kBookable / facts.loads[rung].stream.to_kbps();
      const double hosted = std::min(streams * kShardCarriedShare, kMostHosted);
      captives -= hosted;
      guest.grant().carry = rung;
      guest.hosts = true;
      guest.uplink = guest.uplink * std::min(1 - hosted / streams, kLeftToHost);
    }
  }
}

// Those who carry already go first.
void Usher::call_carriers(const Level& level, Places places, Guests guests) const {
  const auto lacks = [&](Rung rung, double fill, double left_to_edge) {
    return places.spare(rung, fill) + (rung > base_ ? left_to_edge * level[rung].rate.to_kbps() : 0) < 0;
  };
  for (const Guest& guest : guests)
    places.add(guest.place(), std::min(guest.uplink, guest.applicant->uplink));
  // A climber takes its old rung until it has arrived, and gives it little.
  for (const Guest& guest : guests) {
    if (guest.told().watched > guest.place())
      places.add(guest.told().watched, guest.applicant->uplink * (1 - kShardCarriedShare));
  }
  for (const Guest& guest : guests) {
    Rung& carry = guest.grant().carry;
    if (guest.hosts) continue;
    if (guest.can_carry(level, carry, kIncumbency) && lacks(carry, kFillToRelease, kLeftToEdge / 2))
      places.add_carrier(guest.place(), carry, guest.applicant->uplink);
    else
      carry = kWholeStream;
  }
  for (auto rung = level.below(kWholeStream); rung; rung = level.below(*rung)) {
    for (const Guest& guest : guests) {
      if (!lacks(*rung, kFillToCall, kLeftToEdge)) break;
      if (guest.grant().carry != kWholeStream || !guest.can_carry(level, *rung)) continue;
      guest.grant().carry = *rung;
      places.add_carrier(guest.place(), *rung, guest.applicant->uplink);
    }
  }
}

}  // namespace mixcast
