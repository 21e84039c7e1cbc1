#pragma once

#include <string>

#include "protocol/mesh/viewer_types.h"

namespace mixcast {

// What a viewer's events add up to, in the words that a person is told.
class Progress {
 public:
  enum class State { kJoining, kRetrying, kLive, kSkipping, kPaused, kEnded };

  void note(Instant now, const ViewerEvent& event);

  [[nodiscard]] State state(Instant now) const;
  [[nodiscard]] bool skipped_lately(Instant now) const;
  [[nodiscard]] Duration retry_in(Instant now) const { return std::max(retry_at_ - now, Duration{}); }
  [[nodiscard]] const std::string& retry_reason() const { return retry_reason_; }

 private:
  Instant played_ = kLongAgo;
  Instant skipped_ = kLongAgo;
  Instant retry_at_ = kLongAgo;
  std::string retry_reason_;
  bool ended_ = false;
};

std::string_view name_of(Progress::State state);

// A played segment may have waited for a starved thread, or in a paused process. It is then skipped, since
// its age is no longer what it says.
inline ViewerEvent unless_too_late(Instant now, ViewerEvent event) {
  const auto* played = std::get_if<Played>(&event);
  if (played != nullptr && now > played->latest) return Skipped{played->segment.id, played->segment.id};
  return event;
}

}  // namespace mixcast
