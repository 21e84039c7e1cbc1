#pragma once

#include <algorithm>
#include <optional>
#include <string>
#include <string_view>
#include <vector>
#include "base/bytes.h"
#include "base/rung.h"

namespace mixcast {

struct RungInfo {
  std::string name;
  int height = 0;  // Of its picture. 0 if that is not known.

  bool operator==(const RungInfo&) const = default;
};

// The rung without video, which a ladder has if its show has audio and fewer than kMaxRungs programs. It
// follows the rungs that the show began with. No viewer gets it without asking.
inline constexpr std::string_view kAudioRungName = "audio";
inline bool is_audio(const RungInfo& rung) { return rung.name == kAudioRungName; }

// One show in several qualities, highest first. An event with one quality has an empty ladder.
using Ladder = std::vector<RungInfo>;

// A name travels in the beacon and appears in URLs, so it is short and plain.
inline constexpr std::size_t kMaxRungName = 12;
inline constexpr std::string_view kRungNameRule =
    "must be 1 to 12 letters, digits, '-' or '_', and not \"auto\"";
inline bool is_rung_name(std::string_view name) {
  const auto plain = [](char c) {
    return (c >= '0' && c <= '9') || (c >= 'a' && c <= 'z') || (c >= 'A' && c <= 'Z') || c == '-' || c == '_';
  };
  return !name.empty() && name.size() <= kMaxRungName && name != "auto" && std::ranges::all_of(name, plain);
}

inline std::optional<Rung> find_rung(const Ladder& ladder, std::string_view name) {
  const auto found = std::ranges::find(ladder, name, &RungInfo::name);
  return found == ladder.end() ? std::nullopt : std::optional<Rung>{found - ladder.begin() + kTopRung};
}

// What one rung has of a segment. It may be empty.
struct Version {
  std::size_t size = 0;
  Bytes media;  // `size` bytes, or a short token in a simulation.
  bool has_video = false;
};

}  // namespace mixcast
