#pragma once

#include <chrono>
#include <compare>
#include <cstdint>

namespace mixcast {

using namespace std::chrono_literals;

using Duration = std::chrono::microseconds;

// A host's own clock: monotonic, counting through suspend, with an arbitrary zero.
// It has no now(): time arrives as an argument.
struct HostClock {};
using Instant = std::chrono::time_point<HostClock, Duration>;
inline constexpr Instant kNever = Instant::max();
// Earlier than any real instant, yet safe to subtract from one.
inline constexpr Instant kLongAgo = Instant{Duration::min() / 4};

// The event's clock, kept by the origin. It starts near Unix time and never goes back, even across restarts.
struct EventClock {};
using EventTime = std::chrono::time_point<EventClock, Duration>;

constexpr double to_ms(Duration span) { return static_cast<double>(span.count()) / 1e3; }
constexpr double to_seconds(Duration span) { return static_cast<double>(span.count()) / 1e6; }
constexpr Duration from_ms(double ms) { return Duration{static_cast<std::int64_t>(ms * 1e3)}; }
constexpr Duration from_seconds(double seconds) { return from_ms(seconds * 1e3); }

struct Rate {
  std::int64_t bits_per_second = 0;

  static constexpr Rate kbps(double value) { return {static_cast<std::int64_t>(value * 1e3)}; }
  static constexpr Rate of(std::int64_t bytes, Duration span) { return {bytes * 8'000'000 / span.count()}; }

  [[nodiscard]] constexpr double to_kbps() const { return static_cast<double>(bits_per_second) / 1e3; }
  [[nodiscard]] constexpr std::int64_t bytes_in(Duration span) const {
    return bits_per_second * span.count() / 8'000'000;
  }
  [[nodiscard]] constexpr Duration time_for(std::int64_t bytes) const {
    return Duration{bytes * 8'000'000 / bits_per_second};
  }
  constexpr Rate operator*(double factor) const { return kbps(to_kbps() * factor); }
  constexpr auto operator<=>(const Rate&) const = default;
};
static_assert(Rate::kbps(2500).bytes_in(200ms) == 62'500);

}  // namespace mixcast
