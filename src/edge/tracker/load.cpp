#include "edge/tracker/load.h"

#include <cmath>

#include "protocol/tracking/messages.h"

namespace mixcast::tracking {
namespace {

// Below this many requests a second, lag means that the process was held up, and shedding would not help.
constexpr double kLightTraffic = 5000;
constexpr Duration kLagPerIntroduction = 1500us;
constexpr int kLeastIntroductions = 3;
constexpr Duration kRefusalLag = 35ms;

// Two signals, their acknowledgements, and STUN's answer to each side.
constexpr double kCallBytes = 730;
constexpr std::size_t kFewestCandidates = 2;
constexpr Duration kLongestHeartbeat = 14s;
constexpr Duration kRelaxation = 40s;

// Bytes a second: a third of the least uplink that a tracker is given.
double repeat_budget(int viewers) { return std::max(100'000.0, 50.0 * viewers); }
// Browsers ask again too seldom to spend that, and calls are what a crowd of them waits for.
double call_budget(int viewers) { return repeat_budget(viewers) * 4 / 3; }

}  // namespace

void Load::note_request(Instant now, Duration lag) {
  light_traffic_.take(now, 1, kLightTraffic);
  lag_ = light_traffic_.level(now) < 0.5 ? lag : Duration{};
}

void Load::note_repeat(Instant now, std::size_t bytes, int viewers) {
  repeat_bytes_.take(now, static_cast<double>(bytes), repeat_budget(viewers));
}

void Load::note_calls(Instant now, int calls, int viewers) {
  for (; calls > 0; --calls) call_bytes_.take(now, kCallBytes, call_budget(viewers));
}

void Load::note_sent(Instant now, std::size_t bytes, int viewers) {
  line_.take(now, static_cast<double>(bytes), 2 * repeat_budget(viewers));
  if (line_is_short(now)) line_short_ = now;
}

bool Load::line_is_short(Instant now) const { return line_.level(now) < 0.9; }

Duration Load::stretched(Instant now, Duration period) const {
  const double strain = std::max(1 - to_seconds(now - line_short_) / to_seconds(kRelaxation), 0.0);
  return period + from_ms(to_ms(kLongestHeartbeat - period) * strain);
}

// The last tenth of the allowance is kept for those whose echo is on its way.
bool Load::welcomes(Instant now) const { return joins_.level(now) >= 0.1 && lag_ < kRefusalLag; }

std::size_t Load::batch_size(Instant now, bool repeat) const {
  return repeat && repeat_bytes_.level(now) < 0.5 ? kMaxCandidates / 2 : kMaxCandidates;
}

int Load::most_introductions(Instant now) const {
  if (line_is_short(now)) return kLeastIntroductions;
  const std::int64_t shed = std::clamp<std::int64_t>(lag_ / kLagPerIntroduction, 0, kMaxCandidates);
  return std::max(static_cast<int>(kMaxCandidates - shed), kLeastIntroductions);
}

// Grows as the budget runs out, so that an audience that is starved all at once slows itself down.
Duration Load::gap_between_asks(Instant now) const {
  const double spent = lag_ < kRefusalLag ? 1 - std::min(repeat_bytes_.level(now), line_.level(now)) : 1;
  return 300ms + from_seconds(4.5 * spent * spent);
}

// 2 s for a small audience and 10 s for 200,000. Two in a row fit in a NAT mapping's 30 s.
Duration Load::heartbeat(int viewers) { return std::min<Duration>(2s + viewers * 40us, 14s); }

std::size_t Load::browser_batch_size(Instant now, bool repeat) const {
  const double room = std::min(call_bytes_.level(now), 2 * line_.level(now) - 1);
  if (room < 0) return repeat ? 1 : kFewestCandidates;
  return kFewestCandidates + std::lround((kMaxCandidates - kFewestCandidates) * room);
}

// Its calls take more than a second, and it must not ask again meanwhile.
Duration Load::browser_gap(Instant now) const {
  return 2s + from_seconds(3 * (1 - std::min(call_bytes_.level(now), line_.level(now))));
}

Duration Load::browser_heartbeat(int viewers) { return std::min<Duration>(3 * heartbeat(viewers), 14s); }

Duration Load::statement_period(int viewers, int browsers) {
  return heartbeat(viewers) +
         (browser_heartbeat(viewers) - heartbeat(viewers)) * browsers / std::max(viewers, 1);
}

}  // namespace mixcast::tracking
