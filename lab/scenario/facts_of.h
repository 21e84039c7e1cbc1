#pragma once

#include "lab/record/facts.h"
#include "lab/record/observation.h"
#include "lab/scenario/hosts.h"
#include "lab/scenario/options.h"
#include "lab/scenario/timeline.h"

namespace mixcast::lab {

// The outages in it are those that a Timeline of this scenario will bring about.
RunFacts facts_of(const Scenario& scenario, const Options& options, Mode mode);
ViewerFacts facts_of(HostId id, const Host& viewer);
// What a step does to a viewer.
std::optional<Change> change_of(Step::Kind kind);

}  // namespace mixcast::lab
