#include "origin/archive/ledger.h"

#include <algorithm>
#include <ranges>

#include "origin/archive/fields.h"

namespace mixcast {

void Ledger::add(EventNumber event, const Entry& facts) {
  if (event < 1 || event > kLastEventNumber) return;
  Entry& entry = events_[event];
  entry.begun = entry.begun || facts.begun;
  entry.spooled = entry.spooled || facts.spooled;
  entry.empty = entry.empty || facts.empty;
  entry.old_key = entry.old_key || facts.old_key;
  if (facts.ordered) {
    const EventTime time = floor<std::chrono::milliseconds>(*facts.ordered);
    entry.ordered = std::min(entry.ordered.value_or(time), time);
  }
  entry.inherited = std::max(entry.inherited, facts.inherited);
  entry.recording = std::max(entry.recording, facts.recording);
  while (events_.size() > kMostKept) events_.erase(events_.begin());
}

void Ledger::add(const Ledger& other) {
  for (const auto& [event, facts] : other.events_) add(event, facts);
}

void Ledger::add(const std::string& word) {
  const std::size_t dot = std::min(word.find('.'), word.size());
  const std::string kind = word.substr(dot);
  Fields fields{std::string_view{word}.substr(0, dot)};
  const EventNumber event = fields.number();
  Entry facts{.begun = kind == ".begun",
              .spooled = kind == ".spooled",
              .empty = kind == ".empty",
              .old_key = kind == ".oldkey"};
  if (kind == ".order") facts.ordered = fields.ms();
  if (kind == ".inherits") facts.inherited = fields.u32();
  if (kind == ".close") facts.recording = EventId{fields.u32(), fields.hex()};
  if (fields.ok() && (facts != Entry{} || kind == ".opened")) add(event, facts);
}

std::set<std::string> Ledger::words() const {
  std::set<std::string> words;
  for (const auto& [event, entry] : events_) {
    const auto& [begun, ordered, inherited, recording, spooled, empty, old_key] = entry;
    words.insert(fmt::format("{}.{}", event, begun ? "begun" : "opened"));
    if (ordered) words.insert(fmt::format("{}-{}.order", event, ordered->time_since_epoch() / 1ms));
    if (spooled) words.insert(fmt::format("{}.spooled", event));
    if (empty) words.insert(fmt::format("{}.empty", event));
    if (old_key) words.insert(fmt::format("{}.oldkey", event));
    if (inherited != 0) words.insert(fmt::format("{}-{}.inherits", event, inherited));
    if (recording)
      words.insert(fmt::format("{}-{}-{:x}.close", event, recording->ordinal, recording->random));
  }
  return words;
}

void Ledger::learn_from(const Catalog& catalog) {
  for (const Catalog::Entry& each : catalog.events()) add(each.number, {});
  for (const auto known = events_; const EventNumber event : std::views::keys(known)) {
    const Catalog::Entry* video = find_recording(event, catalog);
    if (video == nullptr || !catalog.holds_end_of(*video)) continue;
    // The end of a moved run may have been meant for the event that its server took it for.
    const StoredRun* last = catalog.run_below(video->end->last);
    if (last == nullptr || !last->is_moved || known.at(event).ordered) close(event, catalog);
  }
}

// That is video of an earlier version or of `mixcast origin`, or of a server that took a used number.
void Ledger::inherit(EventNumber event, const Catalog& catalog) {
  if (catalog.events().empty() || catalog.events().back().end || is_closed(event)) return;
  const Catalog::Entry& last = catalog.events().back();
  const auto has_it = [&](const Entry& each) {
    const EventId id = each.recording.value_or(EventId{});
    return each.inherited == last.id.ordinal ||
           (last.number == 0 ? id.ordinal >= last.id.ordinal : id == last.id);
  };
  // A partner that lacked the video may have had its event ended meanwhile.
  while (last.number == 0 && !is_closed(event - 1) && (*this)[event - 1].ordered >= last.last_born) --event;
  const Entry named = (*this)[last.number];
  const bool is_misnamed = named.recording && named.ordered && *named.ordered < last.began;
  if ((last.number == 0 || is_misnamed) && std::ranges::none_of(std::views::values(events_), has_it))
    add(event, {.inherited = last.id.ordinal});
}

void Ledger::close(EventNumber event, const Catalog& catalog, EventId newest) {
  if (is_closed(event)) return;
  const Catalog::Entry* video = find_recording(event, catalog);
  EventId recording = video != nullptr ? video->id : EventId{(*this)[event].inherited};
  const bool is_its = number_of(newest) == event || newest.ordinal == recording.ordinal;
  if (is_its && (video == nullptr || (!video->end && newest.ordinal > recording.ordinal))) recording = newest;
  const bool is_taken = has_namesake(event, recording);
  add(event, {.recording = is_taken ? EventId{} : recording, .spooled = is_taken});
}

bool Ledger::has_namesake(EventNumber event, EventId recording) const {
  return number_of(recording) != 0 && std::ranges::any_of(events_, [&](const auto& each) {
           const EventId other = each.second.recording.value_or(EventId{});
           return each.first != event && other.ordinal == recording.ordinal && number_of(other) != 0 &&
                  with_number(other, number_of(recording)) != recording;
         });
}

const Catalog::Entry* Ledger::find_video(EventNumber event, const Catalog& catalog) const {
  const EventTime ended = (*this)[event].ordered.value_or(EventTime::max());
  for (const Catalog::Entry& each : std::views::reverse(catalog.events())) {
    if (each.number == event && each.began <= ended) return &each;
  }
  return nullptr;
}

// Of an event in several parts it is the one with the end, or else the last.
const Catalog::Entry* Ledger::find_recording(EventNumber event, const Catalog& catalog) const {
  const std::uint32_t inherited = (*this)[event].inherited;
  const Catalog::Entry* found = nullptr;
  for (const Catalog::Entry& each : catalog.events()) {
    const bool is_its = each.number == event || number_of(each.id) == event || each.id.ordinal == inherited;
    if (is_its && (found == nullptr || !found->end || each.end)) found = &each;
  }
  return found;
}

Ledger::Entry Ledger::operator[](EventNumber event) const {
  const auto found = events_.find(event);
  return found != events_.end() ? found->second : Entry{};
}

EventNumber Ledger::last_ordered() const {
  EventNumber last = 0;
  for (const auto& [event, entry] : events_) {
    if (entry.ordered) last = event;
  }
  return last;
}

EventId Ledger::recording_of(EventNumber event) const {
  const Entry entry = (*this)[event];
  const EventId published = entry.recording.value_or(EventId{});
  if (published.ordinal != 0 ? !has_namesake(event, published) : !entry.spooled) return published;
  return with_number({kSpooledBase + static_cast<std::uint32_t>(event)}, event);
}

bool Ledger::is_over(EventNumber event) const {
  return event < newest() || (*this)[event].ordered || is_closed(event);
}

EventNumber Ledger::running_at(EventTime time) const {
  for (const auto& [event, entry] : events_) {
    if (entry.ordered > time) return event;
  }
  return newest() + (events_.empty() || is_over(newest()) ? 1 : 0);
}

Occasion Ledger::occasion(EventNumber event) const {
  Occasion occasion{event};
  for (const auto& [other, entry] : events_) {
    if (other < event && entry.recording)
      occasion.closed_ordinal = std::max(occasion.closed_ordinal, entry.recording->ordinal);
  }
  return occasion;
}

}  // namespace mixcast
