#pragma once

#include "lab/strategy/strategy.h"
#include "origin/run_origin.h"
#include "viewer/run_viewer.h"

// The rivals as real processes.
namespace mixcast::lab {

Result<> run_rival_viewer(const Strategy& strategy, const ViewerOptions& options, const ViewerConfig& config);
Result<> run_rival_origin(const Strategy& strategy, const OriginOptions& options, OriginConfig config);

}  // namespace mixcast::lab
