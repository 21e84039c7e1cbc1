#pragma once

#include "origin/archive/scope.h"
#include "origin/archive/spooled_event.h"
#include "origin/export/events.h"

namespace mixcast {

// What `--event` asks for. Servers that are apart may use one ordinal twice, so a `recording` that the API
// has given stands for the video of that API's event.
class RecordingName {
 public:
  static Result<RecordingName> read(const Path& data, const std::string& name);

  [[nodiscard]] Scope scope(std::span<const ChunkSummary> chunks) const;
  // Its name among the events of that scope.
  [[nodiscard]] Result<std::string> among(std::span<const Event> events) const;

  // Of an event that was only spooled.
  [[nodiscard]] const std::optional<EventSpan>& span() const { return span_; }
  [[nodiscard]] bool is_closed_unpublished() const { return span_ && ledger_[event_].recording == EventId{}; }
  // Of any other that is named by a number.
  [[nodiscard]] std::uint32_t ordinal() const { return ordinal_; }

 private:
  std::string name_;
  Ledger ledger_;
  std::set<RunNote> run_notes_;
  EventNumber event_ = 0;  // 0 unless the ledger has it as the recording of just one.
  std::uint32_t ordinal_ = 0;
  std::optional<EventSpan> span_;
};

}  // namespace mixcast
