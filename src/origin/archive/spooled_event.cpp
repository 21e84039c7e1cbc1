#include "origin/archive/spooled_event.h"

#include "origin/archive/kept/files.h"

namespace mixcast {

std::optional<EventSpan> span_of(EventNumber event, const Ledger& ledger, const Catalog& catalog) {
  const auto end = ledger[event].ordered;
  if (!end) return std::nullopt;
  EventSpan span{.end = *end};
  for (const auto& [other, facts] : ledger.events()) {
    if (other < event) span.after = std::max(span.after, facts.ordered.value_or(EventTime{}));
  }
  for (const Catalog::Entry& each : catalog.events()) {
    if (each.began <= *end) span.after = std::max(span.after, each.last_born);
  }
  return span;
}

Result<bool> has_spooled_input(const Path& data, const EventSpan& span, const Catalog& catalog) {
  const auto is_of_event = [&](const std::vector<Path>& files) {
    const auto first = read_held(files.front());
    const auto last = read_held(files.back());
    if (!first || !last || first->first.born > span.end || span.after >= span.end) return false;
    return span.contains(first->first.born) ||
           catalog.reopened_between(span.after, std::min(last->last.born, span.end) - kDrained);
  };
  return list_owed(data).map(
      [&](const std::set<Path>& files) { return std::ranges::any_of(by_writer(files), is_of_event); });
}

bool was_given_up(const Path& data, const EventSpan& span) {
  auto files = list_owed(data);
  if (!files) return false;
  std::erase_if(*files, [&](const Path& file) {
    const Held held = read_held(file).value_or(Held{});
    return held.last.born <= span.after || held.first.born > span.end;
  });
  return !files->empty() && std::ranges::all_of(*files, was_pruned);
}

}  // namespace mixcast
