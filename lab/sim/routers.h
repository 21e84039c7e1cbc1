#pragma once

#include <map>

#include "lab/sim/post.h"

namespace mixcast::lab {

// Takes parcels over the lines that sites share. Such a line belongs to no one thread, so this runs between
// rounds. It takes them in an order that does not depend on which thread sent what.
class Routers {
 public:
  // Empties the crate.
  void take(Crate& crate);
  // No parcel that is still to be sent may reach a router before `until`.
  void run(Duration until, Duration least_flight, Network& network, Post& post);

 private:
  struct Waiting {
    Parcel parcel;
    std::vector<std::uint8_t> bytes;
  };

  void add(Waiting waiting);

  std::multimap<std::pair<Duration, HostId>, Waiting> waiting_;  // By arrival and sender.
};

}  // namespace mixcast::lab
