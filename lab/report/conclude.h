#pragma once

#include <filesystem>

#include "lab/record/record.h"

namespace mixcast::lab {

inline constexpr int kPromisesHeld = 0;
inline constexpr int kPromiseBroken = 1;
inline constexpr int kCouldNotRun = 2;

// Once every ViewerJudge has finished: checks the origin, prints the verdict, writes report.json and
// report.html into `out`, which it creates, and returns the exit code.
int conclude(const Record& record, const std::filesystem::path& out);

}  // namespace mixcast::lab
