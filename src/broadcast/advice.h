#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/address.h"
#include "base/units.h"

namespace mixcast {

// What the origin can see of its input and of the means to carry it.
struct Conditions {
  Rate stream;
  Duration keyframe_interval{};
  Rate uplink;  // The origin's.
  std::int64_t viewers = 0;
  Rate viewers_upload;           // All of theirs together.
  std::optional<Address> rival;  // Of another origin with the same key.

  [[nodiscard]] Rate supply() const { return {uplink.bits_per_second + viewers_upload.bits_per_second}; }
  // With headers, repairs and slack. An empty room is judged by its first viewer.
  [[nodiscard]] Rate need() const { return stream * (kNeedPerViewer * std::max<double>(viewers, 1)); }

  static constexpr double kNeedPerViewer = 1.2;
};

struct Advice {
  enum class Topic { kBitrate, kKeyframes, kRival };
  Topic topic{};
  std::string text;  // What is wrong, and what to set.
};

std::vector<Advice> advise(const Conditions& conditions);

}  // namespace mixcast
