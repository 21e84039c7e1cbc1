#pragma once

#include <functional>

#include "base/segment.h"
#include "os/system.h"

namespace mixcast {

// Visits every stored segment in order, also while an origin is writing. Damage does not stop it: it visits
// all that can be read, and then fails.
Result<> read_archive(const Path& folder, const std::function<Result<>(const Segment&)>& visit);

}  // namespace mixcast
