#pragma once

#include "lab/report/report.h"

namespace mixcast::lab {

// The report's figures on bad minutes, on starts in a crowd, and on a ladder if there is one.
Json experience_figures(const RunFacts& facts, const Experience& experience);
// Each bad piece with its first flaw, as tab-separated values.
[[nodiscard]] std::string bad_minutes_table(const RunFacts& facts, std::vector<BadPiece> pieces);

}  // namespace mixcast::lab
