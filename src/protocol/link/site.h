#pragma once

#include <algorithm>

#include "base/address.h"

namespace mixcast::linking {

// A household's worth, of links and of unfinished handshakes alike.
inline constexpr int kMaxPerSite = 8;

// A carrier has a thousand phones behind one address, and most of them can reach only servers.
constexpr int most_per_site(int max_links, bool serves_carriers) {
  return serves_carriers ? std::max(max_links / 2, kMaxPerSite) : kMaxPerSite;
}

}  // namespace mixcast::linking
