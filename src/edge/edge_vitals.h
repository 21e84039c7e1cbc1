#pragma once

#include "edge/run_edge.h"
#include "host/metrics/vitals.h"

namespace mixcast {

[[nodiscard]] Vitals edge_vitals(const EdgeStatus& status);

}  // namespace mixcast
