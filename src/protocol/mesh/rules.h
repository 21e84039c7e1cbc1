#pragma once

#include <array>
#include <bitset>
#include <string_view>

// Rules that the lab can switch off by name, so that tools/scoreboard can say what each is worth.
namespace mixcast {

enum class Rule { kStandbys, kHeadroom, kEarlyRepair, kPausing, kRescue, kSeeding, kLedger };
inline constexpr std::array<std::string_view, 7> kRuleNames{"standbys", "headroom", "early_repair", "pausing",
                                                            "rescue",   "seeding",  "ledger"};

// Only `mixcast-lab sim --without` writes it, before any host runs.
inline constinit std::bitset<kRuleNames.size()> rules_off;

// The share of packets that an origin adds as spares while it is hedging. Only `--spares` writes it.
inline constinit double spare_share = 0;

inline bool is_on(Rule rule) { return !rules_off[static_cast<std::size_t>(rule)]; }

}  // namespace mixcast
