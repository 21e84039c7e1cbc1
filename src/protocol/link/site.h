#pragma once

#include "base/address.h"

namespace mixcast::linking {

// A household's worth, of links and of unfinished handshakes alike.
inline constexpr int kMaxPerSite = 8;

}  // namespace mixcast::linking
