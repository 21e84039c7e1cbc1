#include "origin/api/export_trial.h"

#include <sys/resource.h>

#include "origin/export/recording.h"
#include "origin/export/recording_name.h"

namespace mixcast::api {
namespace {

constexpr int kNiceness = 10;  // The next event may be on air.
constexpr int kPausePerRead = 10;

// Retention goes by age, so it has taken all that is older than a pruned segment.
bool has_retention_reached(const Path& data, std::uint32_t recording) {
  const auto catalog = read_catalog(data);
  const auto name = RecordingName::read(data, std::to_string(recording));
  if (!catalog || !name) return false;
  const std::optional<EventSpan>& span = name->span();
  const std::uint32_t ordinal = name->ordinal();
  const auto is_pruned = [&](SegmentId number) { return number != 0 && catalog->notes().is_pruned(number); };
  const auto shows_it = [&](const StoredRun& run) {
    if (span)
      return run.began > span->after &&
             (is_pruned(run.id.first) || (!run.follows_end() && is_pruned(run.previous)));
    const std::uint32_t its = catalog->events()[run.event].id.ordinal;
    return (its >= ordinal && is_pruned(run.id.first)) || (its > ordinal && is_pruned(run.previous));
  };
  return std::ranges::any_of(catalog->runs(), shows_it) || (span && was_given_up(data, *span));
}

ExportTrial::Holes find_holes(const Path& data, std::uint32_t ordinal, const std::stop_token& stop) {
  auto recording = Recording::open(data, {.event = std::to_string(ordinal)}, stop);
  if (!recording)
    return has_retention_reached(data, ordinal) ? ExportTrial::Holes{}
                                                : ExportTrial::Holes{recording.error()};
  const Result<> played = recording->play(
      [&](const Segment&) { return stop.stop_requested() ? fail("the read was stopped") : Result<>{}; });
  std::vector<std::string> missing = played ? recording->missing() : std::vector{played.error()};
  if (recording->unheard()) missing.push_back(*recording->unheard());
  return {missing.begin(), missing.end()};
}

}  // namespace

std::optional<ExportTrial::Holes> ExportTrial::poll(const Catalog& catalog) {
  const bool begins = !reading_.valid() && is_due(catalog.notes());
  if (begins) {
    notes_ = catalog.notes();
    reading_ = std::async(std::launch::async, [this, began = host_now()] {
      setpriority(PRIO_PROCESS, 0, kNiceness);
      return Verdict{find_holes(data_, ordinal_, stop_.get_token()), host_now() - began, host_now()};
    });
  }
  // A short event needs no second call.
  if (reading_.valid() && reading_.wait_for(begins ? 100ms : 0ms) == std::future_status::ready)
    last_ = reading_.get();
  return last_ ? std::optional{last_->holes} : std::nullopt;
}

bool ExportTrial::is_fresh() const {
  if (is_due(notes_)) return false;
  const auto notes = read_notes(data_);
  return notes && notes->of_terms == notes_.of_terms;
}

bool ExportTrial::is_due(const Notes& notes) const {
  return !last_ || host_now() >= last_->at + std::max<Duration>(
                                                 1s, (notes == notes_ ? kPausePerRead : 1) * last_->took);
}

}  // namespace mixcast::api
