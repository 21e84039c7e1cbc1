#include "origin/export/recording_name.h"

#include <charconv>

namespace mixcast {
namespace {

EventNumber sole_owner(std::uint32_t ordinal, const Ledger& ledger) {
  EventNumber owner = 0;
  for (const auto& [event, facts] : ledger.events()) {
    if (ledger.recording_of(event).ordinal == ordinal && std::exchange(owner, event) != 0) return 0;
  }
  return owner;
}

}  // namespace

Result<RecordingName> RecordingName::read(const Path& data, const std::string& name) {
  RecordingName sought;
  sought.name_ = name;
  auto run_notes = read_run_notes(data);
  if (!run_notes) return fail("{}", run_notes.error());
  sought.run_notes_ = std::move(*run_notes);
  std::uint32_t number = 0;
  std::from_chars(name.data(), name.data() + name.size(), number);
  if (number == 0 || name != std::to_string(number)) return sought;

  sought.ordinal_ = number;
  const auto ledger = read_ledger(data);
  sought.ledger_ = ledger.value_or(Ledger{});  // The export names that failure as a hole.
  if (number <= Ledger::kSpooledBase) {
    sought.event_ = sole_owner(number, sought.ledger_);
    return sought;
  }
  if (!ledger) return fail("{}", ledger.error());
  sought.event_ = number - Ledger::kSpooledBase;
  return read_catalog(data).map([&](const Catalog& catalog) {
    if (const Catalog::Entry* video = ledger->find_video(sought.event_, catalog)) {
      sought.ordinal_ = video->id.ordinal;
      sought.name_ = std::to_string(sought.ordinal_);
    } else {
      sought.span_ = span_of(sought.event_, *ledger, catalog);
    }
    return sought;
  });
}

Scope RecordingName::scope(std::span<const ChunkSummary> chunks) const {
  return span_ ? scope_between(chunks, span_->after, span_->end) : scope_of(chunks, name_, run_notes_);
}

Result<std::string> RecordingName::among(std::span<const Event> events) const {
  if (event_ == 0) return name_;
  const EventTime ended = ledger_[event_].ordered.value_or(EventTime::max());
  std::vector<std::string> own;
  for (const Event& event : events) {
    if (span_ ? !event.published() && span_->contains(event.began())
              : event.api_id == event_ && event.number == ordinal_ && event.began() <= ended)
      own.push_back(event.name);
  }
  if (own.size() == 1 || (span_ && !own.empty())) return own.back();
  const auto namesake = std::ranges::find(events, name_, &Event::name);
  if (namesake != events.end() && namesake->api_id != event_ &&
      ledger_[namesake->api_id].recording == EventId{} && ledger_[event_].inherited != ordinal_ &&
      ledger_[event_].recording != namesake->id)
    return fail("--event: this server has not copied recording {}", name_);
  return name_;
}

}  // namespace mixcast
