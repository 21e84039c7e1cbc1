#pragma once

#include <nlohmann/json.hpp>
#include <string>

#include "lab/record/record.h"

namespace mixcast::lab {

using Json = nlohmann::ordered_json;

// Merges the threads' tallies, and checks the origin's promises.
Tally sum_up(const Record& record);

// report.json. docs/contract.md and docs/lab.md say what its keys mean.
Json make_report(const Record& record, const Tally& tally);

// A few lines for the terminal.
std::string make_verdict(const Json& report);

// report.html, which needs no other file.
std::string make_page(const Json& report);

}  // namespace mixcast::lab
