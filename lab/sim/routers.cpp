#include "lab/sim/routers.h"

namespace mixcast::lab {

void Routers::take(Crate& crate) {
  crate.for_each([this](Parcel& parcel) { add({parcel, {parcel.bytes().begin(), parcel.bytes().end()}}); });
  crate.clear();
}

void Routers::run(Duration until, Duration least_flight, Network& network, Post& post) {
  while (!waiting_.empty() && waiting_.begin()->first.first < until) {
    Waiting next = std::move(waiting_.extract(waiting_.begin()).mapped());
    Flight& flight = next.parcel.flight;
    const Duration earliest = flight.arrives + least_flight;
    if (!network.cross_shared_line(flight)) continue;
    flight.arrives = std::max(flight.arrives, earliest);
    flight.leg == Leg::kToReceiver ? post.send(0, next.parcel, next.bytes) : add(std::move(next));
  }
}

void Routers::add(Waiting waiting) {
  const std::pair key{waiting.parcel.flight.arrives, waiting.parcel.flight.from.host};
  waiting_.emplace(key, std::move(waiting));
}

}  // namespace mixcast::lab
