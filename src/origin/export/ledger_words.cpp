#include "origin/export/ledger_words.h"

#include "media/skew.h"
#include "origin/archive/admitted.h"
#include "origin/archive/missed_ends.h"
#include "origin/export/excerpt.h"

namespace mixcast {

std::set<std::string> name_old_keys(const Path& folder, std::span<const Clip> playlist,
                                    const Catalog& catalog) {
  // Before the ledger, which has the verdict before an admission is removed.
  const auto admitted = list_admissions(folder);
  if (!admitted) return {admitted.error()};
  const auto ledger = read_ledger(folder);
  if (!ledger) return {ledger.error()};
  std::set<EventNumber> events;
  for (const Clip& clip : playlist) {
    if (clip.stretch == 0) events.insert(number_of(catalog.run_below(clip.segment)->id.event));
  }
  if (events.empty() && !playlist.empty()) events.insert(ledger->running_at(playlist.front().born));
  std::set<std::string> named;
  for (const EventNumber event : events) {
    if (!(*ledger)[event].old_key) continue;
    named.insert(
        fmt::format("the API's event {} may have video that was sent with a replaced stream key, to a server "
                    "that had missed the change",
                    event));
  }
  std::vector<EventTime> unjudged;
  for (const auto& [file, time, digest] : *admitted) {
    // A server that is in touch judges it within that time.
    if (std::chrono::abs(wall_clock() - time) > 2s) unjudged.push_back(time);
  }
  for (const Note& note : catalog.notes().unsettled(NoteKind::kOldKey)) {
    const EventTime time{note.number * 1ms};
    if (!(*ledger)[std::min(ledger->running_at(time), ledger->newest())].old_key) unjudged.push_back(time);
  }
  for (const EventTime time : unjudged) {
    if (playlist.empty() || time > playlist.back().born + kUsualSkew ||
        catalog.ended_between(time, playlist.front().born))
      continue;
    named.insert(
        fmt::format("the encoder that came at {} may have used a replaced stream key; run the servers "
                    "until they have reached etcd",
                    to_local_time(time)));
  }
  return named;
}

std::set<std::string> name_missed_end(const Path& folder, SegmentId segment, const Catalog& catalog) {
  const auto ledger = read_ledger(folder);
  if (!ledger) return {ledger.error()};
  const StoredRun& run = *catalog.run_below(segment);
  if (run.id.term == 0 || !lacks_ordered_end(catalog.events()[run.event], *ledger, catalog)) return {};
  return {
      "its server had missed the End, so this may lack video or have the next event's; run both servers "
      "until they have caught up"};
}

std::vector<std::string> name_other_parts(SegmentId segment, const Catalog& catalog) {
  const Catalog::Entry& own = catalog.events()[catalog.run_below(segment)->event];
  std::vector<std::string> named;
  for (const Catalog::Entry& other : catalog.events()) {
    if (own.number == 0 || other.number != own.number || other.id.ordinal == own.id.ordinal) continue;
    named.push_back(fmt::format(
        "no End parts this from event {}, but only a break of over 30 minutes, or a clock that leapt",
        other.id.ordinal));
  }
  return named;
}

bool has_unseen_event(const Path& folder, const Catalog& catalog) {
  const Result<Ledger> ledger = read_ledger(folder);
  const EventNumber last = catalog.events().empty() ? 0 : catalog.events().back().number;
  return !ledger || std::ranges::any_of(ledger->events(), [&](const auto& each) {
    if (each.second.recording.value_or(EventId{}).ordinal != 0) return false;
    return each.first > last && (each.second.begun || each.second.ordered) && !each.second.empty &&
           !each.second.spooled;
  });
}

}  // namespace mixcast
