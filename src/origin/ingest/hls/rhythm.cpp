#include "origin/ingest/hls/rhythm.h"

namespace mixcast::ingest::hls {
namespace {

constexpr Duration kShortestStep = 200ms;
constexpr Duration kLongestStep = 1s;
constexpr Duration kLongestSleep = 10s;
constexpr Duration kJitter = 500ms;
constexpr std::size_t kLengthsHeeded = 4;

}  // namespace

Instant Rhythm::next_look(Instant now, const Playlist& playlist, bool has_grown) {
  Duration shortest = std::min(playlist.target, kLongestSleep);
  for (const Entry& entry :
       std::span{playlist.entries}.last(std::min(playlist.entries.size(), kLengthsHeeded)))
    shortest = std::min(shortest, entry.duration);
  const std::optional<Instant> before = std::exchange(found_nothing_at_, std::nullopt);
  if (!has_grown) {
    found_nothing_at_ = now;
    return now + (now < expected_by_ ? step_ : std::clamp(shortest / 6, kShortestStep, kLongestStep));
  }
  // It came after the look before. If that found one too, it may have come at any time.
  expected_by_ = before ? now + shortest + kJitter : kLongAgo;
  step_ = std::clamp((now - before.value_or(now)) / 3, kShortestStep, kLongestStep);
  const Instant earliest = before ? *before + shortest - kShortestStep / 2 : now;
  return std::max({earliest, now + shortest / 2, now + kShortestStep});
}

}  // namespace mixcast::ingest::hls
