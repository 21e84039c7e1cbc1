#pragma once

#include "base/units.h"

namespace mixcast {

// From now on, memory that this process has freed goes back to the system in the background. Without it
// each of glibc's heaps keeps its own peak, and a server grows for hours (journal/soak.md).
void give_back_freed_memory(Duration every = 10s);

}  // namespace mixcast
