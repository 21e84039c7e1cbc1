#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "base/ids.h"
#include "base/rung.h"

// What a safety net serves. Each object is signed segments, end to end, as Body::whole() has them:
//
//   /net/FOLDER/start    the newest keyframe, and what follows it
//   /net/FOLDER/N        segment N
//   /net/FOLDER/N-M      a *batch*: kBatch segments, where N is a multiple of that
//
// In a ladder the objects hold pieces, by their serials, and the names begin with the rung's number:
// /net/FOLDER/2/start.
//
// A segment has only those two names, so a cache fetches the stream at most twice, whatever the audience.
namespace mixcast::safety {

// A request for each frame is too many for six connections at a long round trip. A longer batch would not be
// complete yet when its first segment is wanted.
inline constexpr int kBatch = 4;
inline constexpr std::size_t kMaxAnswerBytes = 300'000;

struct Object {
  SegmentId first = 0;
  int count = 0;  // None: it is the start.
  Rung rung = kWholeStream;

  static std::optional<Object> parse(std::string_view name);
  [[nodiscard]] std::string name() const;
  [[nodiscard]] bool is_start() const { return count == 0; }
  [[nodiscard]] bool has(SegmentId id) const { return id >= first && id < first + count; }
  bool operator==(const Object&) const = default;
};

}  // namespace mixcast::safety
