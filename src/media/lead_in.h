#pragma once

#include <deque>

#include "base/units.h"
#include "media/stream_reader.h"

namespace mixcast {

// What an input sends before its first keyframe. A stream begins with that keyframe's segment, which can take
// the sound just before it. The rest is counted.
class LeadIn {
 public:
  // With the tables' own wait, a segment stays under the contract's 1 s.
  static constexpr Duration kLongest = 700ms;

  struct Loss {
    Duration sound{};
    int pictures = 0;

    bool operator==(const Loss&) const = default;
  };

  void add(Instant now, ByteView packets);
  // Nothing that has come so far can open the stream.
  void drop();
  // The packets that are to open the stream, from a PAT on. None unless they have sound.
  [[nodiscard]] Bytes finish(Instant now, std::size_t room);
  [[nodiscard]] const Loss& loss() const { return loss_; }

 private:
  // From one PAT to the next, without video.
  struct Run {
    Instant began;
    Bytes packets;
    Duration sound{};
    bool has_sound = false;
  };

  void trim(Instant now, std::size_t room);

  StreamReader reader_;
  std::optional<int> measured_pid_;
  std::deque<Run> runs_;
  Loss loss_;  // The runs count until they are handed over.
};

}  // namespace mixcast
