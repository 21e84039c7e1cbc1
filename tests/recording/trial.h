#pragma once

#include "origin/api/export_trial.h"

namespace mixcast::testing {

// What End would name.
inline api::ExportTrial::Holes try_export(const Path& folder, std::uint32_t recording) {
  for (api::ExportTrial trial{folder, recording};;) {
    if (const auto found = trial.poll(read_catalog(folder).value())) return *found;
  }
}

}  // namespace mixcast::testing
