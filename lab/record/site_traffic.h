#pragma once

#include <string>
#include <vector>

#include "base/units.h"

namespace mixcast::lab {

// What one site's shared line was given to carry, in whole IP packets.
struct SiteTraffic {
  struct Direction {
    std::vector<std::int64_t> bytes;  // In each second, with those that the buffer dropped.
    std::int64_t dropped = 0;
  };

  std::string viewer_class;
  int viewers = 0;    // That ever came.
  Duration opened{};  // When the first did.
  Rate copy;          // The stream, or its highest rung.
  Direction in;
  Direction out;
};

}  // namespace mixcast::lab
