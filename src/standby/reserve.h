#pragma once

#include <deque>
#include <optional>

#include "base/segment.h"
#include "media/video_finder.h"

namespace mixcast::standby {

// A standby's last seconds of input, and the last segments that anyone has published. A takeover *splices*
// them, so that the stream goes on with no frame missing and none twice.
//
// One encoder that feeds both servers sends both the same pictures, whatever wraps them. So the splice is
// after the packet that ends with the same bytes of video as the last segment. If there is none, the encoders
// differ, and it is before the first keyframe born after that segment.
class Reserve {
 public:
  enum class Splice {
    kNotYet,  // Our input is behind, or has no such keyframe yet.
    kExact,
    kAtKeyframe,
  };

  void add(Cut cut);
  // Ours or a partner's. False, and it is ignored, unless it is the newest.
  bool note_published(const Segment& segment);
  // While standing by.
  void forget_old(Instant now);

  // Drops the input that has been published. `offset` is the event clock less ours. Without any segment to go
  // by, the stream is taken to have got as far as `fallback`.
  [[nodiscard]] Splice splice(Duration offset, Instant fallback, bool may_wait);
  [[nodiscard]] std::optional<Cut> poll_cut();

  [[nodiscard]] const Cut* next() const { return cuts_.empty() ? nullptr : &cuts_.front(); }
  [[nodiscard]] const Segment* last_published() const {
    return published_.empty() ? nullptr : &published_.back();
  }

 private:
  void drop_front(std::size_t bytes);

  VideoFinder video_;
  std::deque<Cut> cuts_;
  std::deque<Segment> published_;
};

}  // namespace mixcast::standby
