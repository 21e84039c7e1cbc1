// Which of a Neighborhood's neighbors share its LAN.
#include "protocol/mesh/neighbors/neighborhood.h"

namespace mixcast {

void Neighborhood::set_place(const std::optional<Whereabouts>& place) {
  lan_.set_place(place);
  // Without a mate, whoever shares our address is a stranger like any other.
  if (place && lan_.toll(false) > 0ms) links_.set_own_site(site_of(place->seen_as));
}

void Neighborhood::find_mates(Instant now) {
  if (!lan_.is_possible() && !lan_.is_crowded() && lan_.toll(false) == 0ms) return;
  int servers = 0;
  for (const Neighbor* neighbor : open_) {
    if (neighbor->peer != table_->origin &&
        lan_.is_mate(contact(*neighbor).address, neighbor->path.round_trip()))
      own(*neighbor).is_mate = true;
    servers += !neighbor->is_mate && (is_edge(neighbor->peer) || neighbor->peer == table_->origin);
  }
  lan_.tick(now, self(), open_, servers);
}

}  // namespace mixcast
