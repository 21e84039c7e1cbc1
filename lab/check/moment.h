#pragma once

#include <fmt/core.h>

#include "base/trace.h"
#include "lab/record/observation.h"
#include "lab/record/record.h"

namespace mixcast::lab {

// One instant in one viewer's life, with all that a checker may read and write.
struct Moment {
  const Record& record;
  const ViewerFacts& viewer;
  Tally& tally;
  Duration at;

  template <typename... Args>
  void broke(Promise promise, fmt::format_string<Args...> cause, Args&&... args) const {
    std::string text = fmt::format(cause, std::forward<Args>(args)...);
    MIXCAST_TRACE("lab.violation", {"cause", text});
    tally.violations.add(promise, {at, viewer.number, std::move(text)});
  }
};

}  // namespace mixcast::lab
