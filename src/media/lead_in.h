#pragma once

#include "base/units.h"
#include "media/stream_reader.h"

namespace mixcast {

// Counts what an input sends before its first keyframe, with which a stream must begin.
class LeadIn {
 public:
  struct Loss {
    Duration sound{};
    int pictures = 0;
  };

  void add(ByteView packets);
  [[nodiscard]] const Loss& loss() const { return loss_; }

 private:
  StreamReader reader_;
  std::optional<int> measured_pid_;
  Loss loss_;
};

}  // namespace mixcast
