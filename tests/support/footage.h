#pragma once

#include "base/segment.h"
#include "media/skew.h"
#include "origin/archive/old_numbers.h"
#include "tests/support/packets.h"
#include "tests/support/scratch.h"

// An encoder's stream, and what origins make of it.
namespace mixcast::testing {

inline constexpr Duration kFrameTime = 40ms;
inline constexpr int kGop = 25;
inline constexpr EventTime kShowBegins{1'800'000'000s};

// MPEG-TS at 25 frames a second, with a keyframe each second.
struct Footage {
  Bytes stream;
  std::vector<std::size_t> starts{0};  // Of each frame, and the end.

  void add(const Bytes& frame) {
    stream.insert(stream.end(), frame.begin(), frame.end());
    starts.push_back(stream.size());
  }
  [[nodiscard]] Bytes bytes(std::size_t from, std::size_t to) const {
    return {stream.begin() + std::ptrdiff_t(from), stream.begin() + std::ptrdiff_t(to)};
  }
  [[nodiscard]] Bytes frames(int from, int to) const { return bytes(starts[from], starts[to]); }
  [[nodiscard]] int frame_at(std::size_t position) const {
    return static_cast<int>(std::ranges::upper_bound(starts, position) - starts.begin() - 1);
  }

  // One for each frame, or more if `packets` is small. `lag` is how late the input reaches this server.
  [[nodiscard]] std::vector<Cut> cuts(std::size_t from, std::size_t to, Duration lag = {},
                                      std::size_t packets = 330) const {
    std::vector<Cut> all;
    for (; from < to; from += all.back().size) {
      const int frame = frame_at(from);
      const bool keyframe = frame % kGop == 0 && from == starts[frame];  // Its two tables stay with it.
      const std::size_t end =
          std::min({to, starts[frame + 1], from + (packets + 2 * keyframe) * kTsPacketBytes});
      all.push_back({Instant{kShowBegins.time_since_epoch() + frame * kFrameTime + lag}, keyframe, end - from,
                     bytes(from, end)});
    }
    return all;
  }
};

// The cuts as one term's segments.
inline std::vector<Segment> numbered(const std::vector<Cut>& cuts, Term term, SegmentId previous = 0) {
  std::vector<Segment> segments;
  for (SegmentId id = number_at(kShowBegins, term); const Cut& cut : cuts) {
    segments.push_back({id,
                        EventTime{cut.born.time_since_epoch()},
                        cut.keyframe,
                        cut.size,
                        cut.media,
                        {},
                        std::exchange(previous, id)});
    ++id;
  }
  return segments;
}

struct Scene {
  int encoder = 1;
  bool still = false;  // All pictures are alike.
  bool silent = false;
  Duration first_stamp = 1s;
  int loop = 100'000;    // The pictures recur after so many.
  bool remuxed = false;  // From RTMP.
};

// Each frame ends in filler, as at a constant bitrate, and is followed by sound.
inline Footage film(const Scene& scene, int frames = 300) {
  Footage footage;
  const Bytes lead = scene.remuxed ? tables(kRemuxedStreamId) : tables();
  for (int i = 0; i < frames; ++i) {
    Bytes picture = frame(8, i % kGop == 0, scene.first_stamp + i * kFrameTime);
    std::ranges::copy(noise(8, scene.encoder * 100'000 + (scene.still ? 0 : i % scene.loop)), &picture[40]);
    Bytes audio = sound();
    std::ranges::copy(join({{0, 0, 0, 0, 0}, noise(8, scene.silent ? 0 : i)}), &audio[10]);
    footage.add(join({i % kGop == 0 ? lead : Bytes{}, picture, audio}));
  }
  return footage;
}

}  // namespace mixcast::testing
