#pragma once

#include "lab/report/report.h"

namespace mixcast::lab {

// For each site, the copies of the stream that its shared line was given, each way.
Json site_figures(const Record& record);

}  // namespace mixcast::lab
