#include "lab/failover/checkers.h"

#include <ranges>

#include "lab/failover/server.h"
#include "lab/stand_in_crypto.h"
#include "origin/archive/kept/redundancy.h"
#include "origin/archive/proof.h"

namespace mixcast::lab::failover {
namespace {

// A server's word that it has the newest segment is good for about half as long.
constexpr Duration kProofLag = 3s;
// The server that ends an event may have input that is this much later than a replaced origin's.
constexpr Duration kEndLag = 1s;

EditList edit(const Disk& disk) {
  Editor editor;
  for (const auto& [id, segment] : disk.segments) editor.add(segment);
  return editor.finish();
}

Bytes stream_of(const Disk& disk, const EditList& list,
                std::span<const std::vector<Segment>> stretches = {}) {
  Bytes stream;
  const auto add = [&](const Segment& segment, const Clip& clip) {
    const ByteView media = ByteView{segment.media}.subspan(clip.offset, clip.size);
    stream.insert(stream.end(), media.begin(), media.end());
  };
  for (std::size_t at = 0; at <= list.clips.size(); ++at) {
    for (const Fill& fill : std::ranges::equal_range(list.fills, at, {}, &Fill::before_clip))
      add(stretches[fill.clip.stretch - 1][fill.clip.segment - 1], fill.clip);
    if (at < list.clips.size()) add(disk.segments.at(list.clips[at].segment), list.clips[at]);
  }
  return stream;
}

// One process's input, as a keeper writes it.
std::vector<Segment> kept_of(std::span<const Reading> life, const Footage& footage) {
  std::vector<Segment> cuts;
  for (const auto [frame, born, source] : life) {
    Cut cut = footage.cut(frame, born);
    cuts.push_back({std::ssize(cuts) + 1, wall_clock_at(born), cut.keyframe, cut.size, std::move(cut.media)});
    cuts.back().source = source;
  }
  return cuts;
}

// What a Thinner leaves of them, if each file has 10 s.
std::vector<std::vector<Segment>> thin(std::span<const std::vector<Segment>> stretches, const Disk& disk) {
  const auto stored = std::views::values(disk.segments);
  const std::vector<Segment> segments{stored.begin(), stored.end()};
  std::vector<std::vector<Segment>> left;
  for (std::span<const Segment> rest : stretches) {
    for (bool goes_on = false; !rest.empty();) {
      const auto file = rest.first(std::min<std::size_t>(rest.size(), 10s / kFrameTime));
      rest = rest.subspan(file.size());
      const bool stays = !only_repeats(file, segments);
      if (!std::exchange(goes_on, stays) && stays) left.emplace_back();
      for (Segment cut : stays ? file : file.first(0)) {
        cut.id = std::ssize(left.back()) + 1;
        left.back().push_back(std::move(cut));
      }
    }
  }
  return left;
}

// Empty if it is proved whole.
std::string doubts_of(const Disk& disk, const EditList& list, bool beginning_too = true) {
  std::string doubts = list.guesses.empty() ? "" : " a guess";
  for (const Doubt& doubt : find_doubts(catalog_of(disk), list)) {
    if (beginning_too || doubt.before_clip > 0)
      doubts += fmt::format(" a hole of kind {} before clip {} (segment {})", static_cast<int>(doubt.kind),
                            doubt.before_clip, doubt.number);
  }
  return doubts;
}

}  // namespace

Catalog catalog_of(const Disk& disk) {
  StoredRuns runs;
  for (const auto& [id, segment] : disk.segments) runs.add(segment);
  return {std::move(runs), disk.notes};
}

bool has_holes(const Disk& disk) { return !find_doubts(catalog_of(disk), edit(disk)).empty(); }

bool awaits_partner(const Disk& disk) { return unheard_since(disk.notes).has_value(); }

const char* name_of(Promise promise) {
  constexpr std::array kNames{"nothing lost",  "number once",    "term once",     "moment once",
                              "export whole",  "only fit acts",  "recovers",      "two disks",
                              "export proved", "no false alarm", "input recorded"};
  return kNames[static_cast<std::size_t>(promise)];
}

// A server may repeat a term of its own only if it has lost every trace of it.
void Checkers::note_term(Host host, Term term, const Disk& disk) {
  const Host holder = holders_.emplace(term, host).first->second;
  if (holder != host)
    violate(Promise::kTermOnce, fmt::format("servers {} and {} held term {}", holder, host, term));
  if (term <= disk.key_mark.term)
    violate(Promise::kTermOnce,
            fmt::format("server {} began term {} after {}", host, term, disk.key_mark.term));
}

void Checkers::note_published(Host host, const Segment& segment, bool has_leave, bool ordered) {
  const auto [entry, is_new] =
      published_.emplace(segment.id, Published{segment.media, footage_.frames_in(segment.media)});
  if (!is_new) return violate(Promise::kNumberOnce, fmt::format("server {} used {} again", host, segment.id));
  entry->second.at = agenda_.now();
  relate(entry->second);
  if (!has_leave && !ordered && std::ranges::count(stored_[segment.id], true) < 2)
    violate(Promise::kTwoDisks, fmt::format("server {} published {} from one disk", host, segment.id));
  for (Host each = 0; each < kMostServers; ++each) {
    if (holds_[each].contains(segment.id)) note_stored(each, segment);
  }
}

void Checkers::relate(Published& published) const {
  for (Host host = 0; host < kMostServers; ++host) published.relations[host] = {furthest_[host]};
}

bool Checkers::was_told(Host host, const Published& published) const {
  for (Host other = 0; other < kMostServers; ++other) {
    if (published.relations[other].held_since <= told_[host][other]) return true;
  }
  return published.relations[host].told;
}

Receipt Checkers::note_pushed(const Segment& segment) {
  if (segment.id <= last_played_) return {};
  const Channel channel{stand_in_crypto(), event_key().channel};
  const wire::SegmentHeader header{.id = segment.id,
                                   .size = static_cast<std::uint16_t>(segment.media.size()),
                                   .keyframe = segment.keyframe};
  HeldSegment held{channel, header, agenda_.now()};
  held.set_body(Body::sign(channel, event_key(), header, segment, *segment.dealing));
  if (!viewer_takes_all_ && repeat_filter_.repeats(*held.body())) return {};
  repeat_filter_.note_played(*held.body());
  const std::vector<int> frames = footage_.frames_in(segment.media);
  if (!played_.empty() && frames.front() <= played_.back())
    violate(Promise::kMomentOnce,
            fmt::format("a viewer played frame {} after {}", frames.front(), played_.back()));
  played_.insert(played_.end(), frames.begin(), frames.end());
  last_played_ = segment.id;
  return held.body()->receipt();
}

void Checkers::note_stored(Host host, const Segment& segment) {
  stored_[segment.id][host] = true;
  holds_[host].insert(segment.id);
  furthest_[host] = std::max(furthest_[host], footage_.frames_in(segment.media).back());
  if (const auto entry = published_.find(segment.id); entry != published_.end())
    entry->second.relations[host].held_since = agenda_.now();
}

void Checkers::note_swap(Host host, const Disk& before, const Disk& after,
                         std::span<const Disk* const> others) {
  for (auto& [id, published] : published_) {
    for (Host each = 0; each < kMostServers; ++each)
      published.relations[each].told = was_told(each, published);
    // A backup may bring back what was gone. To the others, that is news.
    if (after.segments.contains(id) && destroyed_.erase(id) > 0) relate(published);
    published.relations[host] = {};
  }
  swapped_ = true;
  told_[host] = {};
  furthest_[host] = 0;
  holds_[host].clear();
  for (const auto& entry : after.segments) note_stored(host, entry.second);
  for (const auto& entry : before.segments) {
    const auto holds = [&](const Disk* disk) { return disk->segments.contains(entry.first); };
    if (was_published(entry.first) && !holds(&after) && std::ranges::none_of(others, holds))
      destroyed_.insert(entry.first);
  }
}

void Checkers::check_export(Host host, const Disk& disk, bool whole_past, bool needs_word) {
  const EditList list = edit(disk);
  const std::vector<int> frames = footage_.frames_in(stream_of(disk, list));
  const auto outcome = [&] {
    if (!doubts_of(disk, list).empty()) return "fails";
    return agenda_.now() < disk.vouched_until || disk.notes.last_end() != 0 ? "succeeds"
                                                                            : "lacks only a vouch";
  };
  if (const auto back = std::ranges::adjacent_find(frames, std::greater_equal{}); back != frames.end())
    return violate(Promise::kMomentOnce, fmt::format("server {} exports frame {} after {}, and {}", host,
                                                     back[1], back[0], outcome()));
  if (frames.empty() || !find_doubts(catalog_of(disk), list).empty()) return;
  if (needs_word && agenda_.now() >= disk.vouched_until) return;

  const int from = whole_past ? 0 : frames.front();
  for (const auto& [id, published] : published_) {
    for (const int frame : published.frames) {
      const bool owed =
          was_told(host, published) || (published.relations[host].furthest <= frame && frame < frames.back());
      if (owed && from <= frame && !destroyed_.contains(id) && !std::ranges::binary_search(frames, frame))
        return violate(Promise::kExportWhole,
                       fmt::format("server {} exports frames {} to {} without {}, and {}", host,
                                   frames.front(), frames.back(), frame, outcome()));
    }
  }
}

void Checkers::check_proof(Host host, const Disk& disk) {
  if (agenda_.now() < disk.vouched_until) check_has_all(host, disk, agenda_.now() - kProofLag);
}

void Checkers::check_has_all(Host host, const Disk& disk, Instant until) {
  const EditList list = edit(disk);
  if (!doubts_of(disk, list).empty()) return;
  ++proved_;
  const std::vector<int> frames = footage_.frames_in(stream_of(disk, list));
  for (const auto& [id, published] : published_) {
    for (const int frame : published.frames) {
      if (published.at < until && !std::ranges::binary_search(frames, frame))
        return violate(
            Promise::kExportProved,
            fmt::format("server {} exports {} frames without {}{}{}, and succeeds", host, frames.size(),
                        frame, destroyed_.contains(id) ? ", whose disks are gone" : "",
                        std::ranges::count(played_, frame) > 0 ? ", which a viewer has played" : ""));
    }
  }
}

void Checkers::check_ended(Host host, const Disk& disk, Instant ended) {
  if (disk.segments.empty() || disk.notes.last_end() < disk.segments.rbegin()->first) return;
  check_has_all(host, disk, ended - kEndLag);
}

void Checkers::check_no_false_alarm(Host host, const Disk& disk) {
  const EditList list = edit(disk);
  const std::vector<int> frames = footage_.frames_in(stream_of(disk, list));
  const bool has_every_frame =
      !footage_.steps_back() && !frames.empty() && frames.back() - frames.front() + 1 == std::ssize(frames);
  const std::string doubts =
      doubts_of(disk, list, !swapped_) + (awaits_partner(disk) ? " a partner that is not heard" : "");
  if (destroyed_.empty() && (!swapped_ || has_every_frame) && !doubts.empty())
    violate(Promise::kNoFalseAlarm,
            fmt::format("server {}'s export lacks nothing, and fails for{}{}", host, doubts,
                        input_settles_doubts_ ? ", unless it has the kept input" : ""));
}

void Checkers::check_input(const Disk& disk, std::span<const Disk* const> all) {
  std::set<int> owed;
  std::vector<std::vector<Segment>> stretches;
  for (const Disk* each : all) {
    for (const std::vector<Reading>& life : std::views::values(each->input)) {
      stretches.push_back(kept_of(life, footage_));
      bool decodes = false;
      for (int before = -1; const auto [frame, born, source] : life) {
        decodes = footage_.cut(frame, born).keyframe || (decodes && frame == before + 1);
        if (decodes) owed.insert(frame);
        before = frame;
      }
    }
  }
  check_has_input(disk, stretches, owed);
  check_has_input(disk, thin(stretches, disk), owed);
}

void Checkers::check_has_input(const Disk& disk, std::span<const std::vector<Segment>> stretches,
                               std::set<int> owed) {
  Editor editor;
  for (const auto& [id, segment] : disk.segments) editor.add(segment);
  for (const std::vector<Segment>& cuts : stretches) editor.add_kept(cuts, false);

  const EditList list = editor.finish();
  input_settles_doubts_ = doubts_of(disk, list).empty();
  if (!input_settles_doubts_) return;
  const std::vector<int> frames = footage_.frames_in(stream_of(disk, list, stretches));
  if (const auto back = std::ranges::adjacent_find(frames, std::greater_equal{}); back != frames.end())
    return violate(Promise::kMomentOnce, fmt::format("kept input puts frame {} after {}", back[1], back[0]));
  for (const int frame : frames) owed.erase(frame);
  if (!owed.empty())
    violate(Promise::kInputRecorded,
            fmt::format("the export lacks {} frames that were read, from {}", owed.size(), *owed.begin()));
}

void Checkers::check_holds_all(Host host, const Disk& disk) {
  for (const auto& [id, published] : published_) {
    const auto held = disk.segments.find(id);
    if (!destroyed_.contains(id) && (held == disk.segments.end() || held->second.media != published.media))
      return violate(Promise::kNothingLost, fmt::format("server {} lacks segment {}", host, id));
  }
}

void Checkers::violate(Promise promise, const std::string& how) {
  violations_.emplace(promise, fmt::format("at {:.2f} s {}", to_seconds(agenda_.now() - kStart), how));
}

}  // namespace mixcast::lab::failover
