#pragma once

#include <optional>
#include <string_view>

#include "platform/os/outlet.h"
#include "protocol/mesh/origin.h"
#include "protocol/mesh/viewer_types.h"

namespace mixcast {

// The lines of --events. A reader that falls behind loses none of them for a quarter of an hour or so; after
// that it is told how many it lost.
class EventLog {
 public:
  // An empty path gives a log that writes nothing.
  static Result<EventLog> open(const Path& path);

  // Adds a line if it has changed. Later lines name their rungs by it.
  void set_ladder(const Ladder& ladder);
  // `is_inherited`: a partner has stored it, and may have written its line too.
  void published(const Segment& segment, std::string_view sha256, std::span<const Version> versions = {},
                 bool is_inherited = false);
  void add(const Decoded& event);
  void add(const Played& event);
  void add(const Skipped& event);
  void add(const RetryLater& event);
  void add(const ViewerStats& stats);
  void add(const OriginStats& stats);

  // Writes what was added, as far as that does not block.
  void flush();
  // Before exit.
  void drain();
  [[nodiscard]] pollfd interest() const { return outlet_ ? outlet_->interest() : pollfd{-1}; }

 private:
  void add_line(std::string line);
  [[nodiscard]] std::string_view name_of(Rung rung) const;
  [[nodiscard]] std::string rung_field(Rung rung) const;

  Ladder ladder_;
  std::optional<Outlet> outlet_;
  std::uint64_t lost_ = 0;
};

}  // namespace mixcast
