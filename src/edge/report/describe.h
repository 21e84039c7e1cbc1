#pragma once

#include <nlohmann/json.hpp>

#include "protocol/tracking/experience.h"

// The audience's figures as the API has them. One that is not measured is null.
namespace mixcast::report {

[[nodiscard]] nlohmann::json describe(const Headcount& heads);
// `unmeasured_kb` came from servers too.
[[nodiscard]] nlohmann::json describe(const Usage& usage, std::int64_t unmeasured_kb = 0);
[[nodiscard]] nlohmann::json describe(const Totals& totals);

// What viewers played and did not tell the source of, as from the safety net, came from no peer.
[[nodiscard]] std::int64_t received_kb(const Usage& usage, std::int64_t unmeasured_kb);

}  // namespace mixcast::report
