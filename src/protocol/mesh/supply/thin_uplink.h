#pragma once

#include "base/units.h"

namespace mixcast {

// Whether a tab in a shard's ladder gives nothing of a rung. It must acknowledge all that it takes. If the
// one or two lanes that it could give filled its uplink, its parents' windows would close, and its own
// picture stall. Where all uplinks are that thin, the shard chooses a lower rung.
constexpr bool is_thin(Rate uplink, Rate rung) { return uplink < rung * 0.5; }

}  // namespace mixcast
