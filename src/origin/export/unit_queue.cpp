#include "origin/export/unit_queue.h"

#include "media/rung_label.h"
#include "origin/join/pes_losses.h"

namespace mixcast {
namespace {

using Kind = ElementaryStream::Kind;

constexpr std::size_t kHeldUnits = 2048;
constexpr std::size_t kMostSegmentsBeforeTables = 1000;
constexpr Duration kLatestTables = 2s;
// A source holds a picture back until it has the next, or many for its lookahead. So a still can show in
// births this far from where it does in timestamps.
constexpr std::size_t kNeighbors = 64;
// Inside a keyframe interval, where no other encoder can begin.
constexpr std::int64_t kLongestUnprovedStill = 10 * kTsTicksPerSecond;
constexpr std::int64_t kWidestSkew = 10 * kTsTicksPerSecond;

bool leaps(std::int64_t from, std::int64_t to) {
  const std::int64_t step = ticks_between(from, to);
  return step < -kTsTicksPerSecond / 4 || step > kTsTicksPerSecond;
}

bool is_main_video(const UnitQueue::Entry& entry) {
  const ElementaryStream* video = entry.tables->first(Kind::kVideo);
  return video != nullptr && video->pid == entry.pid;
}

}  // namespace

bool UnitQueue::Entry::is_of_main_program() const {
  return std::ranges::count(tables->streams(), pid, &ElementaryStream::pid) > 0;
}

void UnitQueue::add(const Segment& segment) {
  if (reader_.packets() > 0) return read(segment);
  if (before_tables_.empty() && !segment.keyframe) return;  // Pruning leaves frames that nothing can decode.
  // Tables that come on a timer may follow the first keyframe.
  first_tables_.observe(segment.media);
  before_tables_.push_back(segment);
  if (first_tables_.tables().complete() || before_tables_.size() == kMostSegmentsBeforeTables)
    read_first_segments();
}

void UnitQueue::finish() {
  read_first_segments();
  for (const auto& [pid, track] : tracks_) {
    UnitEvents events = reader_.flush(pid);
    take(events);
  }
  give_up_unlisted(EventTime::max());
  finished_ = true;
}

void UnitQueue::read_first_segments() {
  if (before_tables_.empty()) return;
  read(Segment{.media = first_tables_.lacked_by({})});
  for (const Segment& segment : std::exchange(before_tables_, {})) read(segment);
}

void UnitQueue::read(const Segment& segment) {
  born_ = segment.born;
  follows_seam_ |= segment.joint == Joint::kExact;
  if (segment.id != std::exchange(last_id_, segment.id) + 1 || segment.joint == Joint::kLoose) {
    for (auto& [pid, track] : tracks_) track.unbroken = false;
  }
  for (const TsPacket packet : ts_packets(segment.media)) read(packet);
  give_up_unlisted(born_ - kLatestTables);
}

void UnitQueue::read(const TsPacket& packet) {
  const int pid = packet.pid();
  const bool is_listed = reader_.tables().find(pid) != nullptr;
  if (!is_listed && !reader_.tables().is_table(packet) && (packet.pes_stream() || early_.contains(pid))) {
    Bytes& held = early_.try_emplace(pid, Segment{.born = born_}).first->second.media;
    held.insert(held.end(), packet.bytes().begin(), packet.bytes().end());
    return;
  }
  PacketReading& reading = reader_.add(packet);
  if (is_listed) {
    Track& track = tracks_[pid];
    track.unbroken &= !reading.follows_gap;
    if (reading.follows_gap && !(packet.starts_unit() && track.is_stuffed) && !track.unfinished.empty() &&
        track.unfinished.back() != nullptr)
      track.unfinished.back()->is_torn = true;
    if (!packet.payload().empty()) track.is_stuffed = joiner::is_stuffed(packet);
    track.pes_stream = packet.pes_stream().value_or(track.pes_stream);
    if (reading.spoils_pes && reading.kind == Kind::kAudio) broken_sound_.push_back(born_);
  }
  follows_tables_ |= reading.is_table;
  take(reading);
  if (!reading.tables_changed) return;
  tables_ = std::make_shared<ProgramTables>(reader_.tables());
  is_received_ = is_labelled_as(Rungs::kReceived, tables_->videos());
  for (auto& [each, track] : tracks_) track.unbroken = false;
  for (auto each = early_.begin(); each != early_.end();) {
    const bool has_come = tables_->find(each->first) != nullptr;
    // What has been unlisted for long belongs to an earlier encoder.
    const Bytes held = has_come && !unlisted_.contains(each->first) ? std::move(each->second.media) : Bytes{};
    each = has_come ? early_.erase(each) : std::next(each);
    for (const TsPacket early : ts_packets(held)) {
      if (!reader_.tables().is_table(early)) read(early);
    }
  }
}

void UnitQueue::give_up_unlisted(EventTime before) {
  std::erase_if(early_, [&](const auto& each) {
    if (each.second.born < before) unlisted_.insert(each.first);
    return each.second.born < before;
  });
}

void UnitQueue::take(UnitEvents& events) {
  for (AccessUnit& picture : events.begun) {
    Track& track = tracks_[picture.pid];
    track.unfinished.push_back(push(std::move(picture)));
    follows_tables_ = false;
  }
  for (const AccessUnit& picture : events.judged) {
    const ParameterSets* sets = reader_.parameter_sets(picture.pid);
    for (Entry* entry : tracks_[picture.pid].unfinished) {
      if (entry != nullptr && entry->height == 0 && sets != nullptr && sets->format())
        entry->height = sets->format()->height;
    }
  }
  for (AccessUnit& unit : events.finished) {
    std::deque<Entry*>& unfinished = tracks_[unit.pid].unfinished;
    if (unfinished.empty()) {
      push(std::move(unit));
      continue;
    }
    if (AccessUnit* head = unfinished.front()) *head = std::move(unit);
    unfinished.pop_front();
  }
}

// Null if no table lists its PID.
UnitQueue::Entry* UnitQueue::push(AccessUnit unit) {
  if (tables_->find(unit.pid) == nullptr) return nullptr;
  Track& track = tracks_[unit.pid];
  const bool unbroken = std::exchange(track.unbroken, true);
  const bool follows_seam = unit.pid == reader_.video_pid() && std::exchange(follows_seam_, false);
  Entry& entry = entries_.emplace_back(
      Entry{std::move(unit), tables_, born_, track.pes_stream, 0, unbroken, follows_tables_, follows_seam});
  entry.may_be_late = is_received_ && (unbroken || !track.dts);
  return &entry;
}

std::optional<UnitQueue::Entry> UnitQueue::poll() {
  if (entries_.size() <= (finished_ ? 0 : kHeldUnits)) return std::nullopt;
  Entry& entry = entries_.front();
  Track& track = tracks_[entry.pid];
  // Only the next picture would show where this one ends, and its track has stopped.
  if (!track.unfinished.empty() && track.unfinished.front() == &entry) {
    UnitEvents events = reader_.flush(entry.pid);
    take(events);
  }
  if (entry.stream().kind() != Kind::kOther) judge_front(track);
  Entry polled = std::move(entry);
  entries_.pop_front();
  return polled;
}

void UnitQueue::judge_front(Track& track) {
  Entry& entry = entries_.front();
  if (track.dts && leaps(*track.dts, entry.dts)) mend_strays(*track.dts);
  if (is_main_video(entry)) main_video_dts_ = entry.dts;
  entry.precedes_leap = (!track.dts || leaps(*track.dts, entry.dts)) && front_precedes_leap();
  const std::int64_t before = track.dts.value_or(entry.dts);
  if (leaps(before, entry.dts) || leaps(entry.dts, entry.pts)) entry.pause = pause_at_front(track);
  const std::int64_t step = ticks_between(before, entry.dts);
  track.lead = std::max(step >= 0 ? track.lead - step : 0, ticks_between(entry.dts, entry.pts));
  track.dts = entry.dts;
  if (!entry.unbroken) track.births.clear();
  track.births.push_back(entry.born);
  if (track.births.size() > kNeighbors) track.births.pop_front();
  if (entry.is_of_main_program()) main_dts_ = entry.dts;
  entry.is_foreign = track.was_foreign = !entry.may_be_late && front_is_foreign();
}

bool UnitQueue::front_precedes_leap() const {
  const auto next = std::ranges::find_if(entries_, is_main_video);
  if (!main_video_dts_ || next == entries_.end() || !leaps(*main_video_dts_, next->dts)) return false;
  const std::int64_t dts = entries_.front().dts;
  return next - entries_.begin() < static_cast<std::ptrdiff_t>(kNeighbors) &&
         std::abs(ticks_between(dts, next->dts)) < std::abs(ticks_between(dts, *main_video_dts_));
}

// That track's next units, as far as nothing is missing before them.
std::vector<UnitQueue::Entry*> UnitQueue::coming(int pid) {
  std::vector<Entry*> found;
  for (Entry& entry : entries_) {
    if (entry.pid != pid) continue;
    if (!entry.unbroken || found.size() == kNeighbors) break;
    found.push_back(&entry);
  }
  return found;
}

// Timestamps that leap away, and soon back to where they would have been, are an encoder's slip and no break.
void UnitQueue::mend_strays(std::int64_t before) {
  const std::vector<Entry*> units = coming(entries_.front().pid);
  const auto last = std::ranges::adjacent_find(units, leaps, &Entry::dts);
  if (last == units.end()) return;
  const std::int64_t steps = last - units.begin() + 2;
  const std::int64_t span = ticks_between(before, last[1]->dts);
  if (span < steps || span > 2 * steps * last[1]->duration) return;
  for (std::int64_t step = 1; step < steps; ++step) {
    Entry& stray = *units[step - 1];
    const std::int64_t dts = before + span * step / steps;
    // Either stamp may be the wrong one, or both.
    if (leaps(dts, stray.pts)) stray.pts = dts + ticks_between(stray.dts, stray.pts);
    stray.dts = dts;
  }
}

std::int64_t UnitQueue::pause_at_front(const Track& track) {
  const Entry& entry = entries_.front();
  if (!entry.unbroken) return 0;
  const bool is_picture = entry.stream().kind() == Kind::kVideo;
  std::vector<EventTime> births{
      is_picture ? track.births.begin() : track.births.end() - !track.births.empty(), track.births.end()};
  for (const Entry* each : coming(entry.pid)) {
    if (is_picture || each == &entry) births.push_back(each->born);
  }
  Duration longest{};
  for (std::size_t i = 1; i < births.size(); ++i)
    longest = std::max<Duration>(longest, births[i] - births[i - 1]);
  return std::max({longest / 1ms * kTsTicksPerSecond / 1000, track.lead,
                   is_picture && !entry.keyframe ? kLongestUnprovedStill : 0});
}

bool UnitQueue::front_is_foreign() const {
  const auto is_far = [&](std::int64_t dts) {
    return std::abs(ticks_between(dts, entries_.front().dts)) > kWidestSkew;
  };
  if (main_dts_ && !is_far(*main_dts_)) return false;
  // At a break, the main program's last units may still follow.
  bool has_main = false;
  for (const Entry& each : entries_ | std::views::take(4 * kNeighbors)) {
    if (!each.is_of_main_program() || each.stream().kind() == Kind::kOther) continue;
    if (!is_far(each.dts)) return false;
    has_main = true;
  }
  return has_main || tracks_.at(entries_.front().pid).was_foreign;
}

}  // namespace mixcast
