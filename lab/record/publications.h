#pragma once

#include <algorithm>
#include <atomic>
#include <optional>
#include <span>
#include <vector>

#include "base/check.h"
#include "base/ids.h"
#include "base/rung.h"
#include "base/units.h"

namespace mixcast::lab {

// Stands for a segment's bytes, or in a simulation for its token.
using Fingerprint = std::uint64_t;

struct Publication {
  struct Content {
    std::size_t size = 0;
    Fingerprint fingerprint = 0;

    bool operator==(const Content&) const = default;
  };

  SegmentId segment = 0;
  Duration born{};         // When the source was due to write its first byte.
  Duration filled{};       // ... and its last.
  Duration published{};    // When it was durable.
  std::size_t offset = 0;  // Of its first byte in the source's stream.
  std::size_t size = 0;
  bool keyframe = false;  // In a ladder: a switch point.
  Fingerprint fingerprint = 0;
  bool is_input = true;           // Whether its bytes were the source's at `offset`.
  bool written_late = false;      // By the source itself, by more than 250 ms.
  std::vector<Content> versions;  // In a ladder, one for each rung.

  // None if it was not published in that rung.
  [[nodiscard]] std::optional<Content> in(Rung rung) const {
    if (versions.empty() != (rung == kWholeStream) || rung > versions.size()) return std::nullopt;
    return versions.empty() ? Content{size, fingerprint} : versions[rung - kTopRung];
  }
  // Promise 3 does not count it then. A switch point always counts, since playback can begin only there.
  [[nodiscard]] bool empty_in(Rung rung) const {
    return !keyframe && rung != kWholeStream && in(rung) && in(rung)->size == 0;
  }
};

// What the origin published, over all its runs. One thread may add while others read.
class Publications {
 public:
  // The origin publishes less than one segment a millisecond.
  explicit Publications(Duration duration) : entries_((duration + 1s) / 1ms) {}

  // Before any viewer can have heard of it.
  void add(const Publication& publication) {
    MIXCAST_CHECK(count_ < entries_.size());
    entries_[count_] = publication;
    ++count_;
  }

  [[nodiscard]] std::span<const Publication> all() const { return {entries_.data(), count_}; }
  [[nodiscard]] std::size_t count_below(SegmentId segment) const {
    const auto known = all();
    return std::ranges::lower_bound(known, segment, {}, &Publication::segment) - known.begin();
  }
  // Its index in all().
  [[nodiscard]] std::optional<std::size_t> find(SegmentId segment) const {
    const auto known = all();
    const auto found = std::ranges::lower_bound(known, segment, {}, &Publication::segment);
    if (found == known.end() || found->segment != segment) return std::nullopt;
    return found - known.begin();
  }

 private:
  std::vector<Publication> entries_;
  std::atomic<std::size_t> count_ = 0;
};

}  // namespace mixcast::lab
