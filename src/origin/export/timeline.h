#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <vector>

namespace mixcast {

// Lays the timestamps of several tracks end to end, across every restart of an encoder. All are in ticks of
// 90 kHz.
//
// One shift applies to all tracks, which keeps picture and sound together. A track whose clock goes back, or
// leaps ahead of all others, has met a break, and moves the shift so as to continue where the recording ends.
// The other tracks follow that shift, and move it only as far as they must so as not to overlap themselves.
// Jitter is no break, and a track whose own clock goes on does not follow another that leaps far away.
class Timeline {
 public:
  // What to add to both stamps of a track's next PES packet, modulo 2^33. `pause` is how long an unbroken
  // input had nothing for this track, as between slides: a step of that length is no leap. A small step back
  // is jitter only in an `unbroken` input.
  [[nodiscard]] std::int64_t place(int track, std::int64_t dts, std::int64_t pts, std::int64_t pause = 0,
                                   bool unbroken = true);
  // The same where all tracks have one clock and the same breaks, but any may come late. Nothing unless this
  // one is late, and goes on where it was, or begins in the past.
  [[nodiscard]] std::optional<std::int64_t> place_late(int track, std::int64_t dts, std::int64_t pts);
  // Before place(): that packet comes just before a break in the `leader`. A track that is new or has been
  // absent cannot show the break itself.
  void expect_break(int track, int leader);

  // A *part* lasts from one break to the next. For each so far: by how much its later tracks have moved the
  // shift. Packets that were placed before such a move belong that much later.
  [[nodiscard]] const std::vector<std::int64_t>& delays() const { return delays_; }

 private:
  struct Track {
    std::int64_t dts = 0;     // Its latest, as it came.
    std::int64_t step = 1;    // From the one before: about how long that packet lasts.
    std::int64_t placed = 0;  // Where that was put.
    std::int64_t apart = 0;   // Added to the shift, if its clock is far from the other tracks'.
    std::int64_t end = 0;
    int part = -1;  // The latest in which it had a packet.
  };

  [[nodiscard]] std::optional<std::int64_t> begin_late(int track, std::int64_t dts);
  void delay_part(std::int64_t ticks);

  std::map<int, Track> tracks_;
  std::vector<std::int64_t> delays_{0};
  std::int64_t shift_ = 0;
  std::vector<std::int64_t> earlier_shifts_;  // Of each part.
  std::int64_t end_ = 90'000;  // Of all tracks. It leaves room for one that begins before the first.
  int part_ = 0;
  bool expects_break_ = true;
};

}  // namespace mixcast
