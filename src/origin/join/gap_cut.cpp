#include "origin/join/gap_cut.h"

#include "media/restamp.h"
#include "media/skew.h"

namespace mixcast::joiner {
namespace {

using Run = std::span<const Pes>;

constexpr std::size_t kFewestCompared = 32;

// The unbroken runs on both sides of a gap. Either is empty where the input begins or ends.
struct Sides {
  Run before;
  Run after;
};

bool breaks_after(const SeamTrack& track, std::size_t i, std::int64_t usual_step) {
  return track.all[i].has_gap || track.all[i + 1].follows_gap || track.step_after(i) < 0 ||
         2 * track.step_after(i) > 3 * usual_step;
}

// Of the widest gap near the seam. One that follows the seam's own is left to a later seam.
std::optional<Sides> find_gap(const SeamTrack& track) {
  const std::int64_t step = std::max<std::int64_t>(track.usual_step(), 1);
  std::vector<std::size_t> borders{0, 0};
  for (std::size_t i = 1; i < track.all.size(); ++i) {
    if (breaks_after(track, i - 1, step)) borders.push_back(i);
  }
  borders.insert(borders.end(), 2, track.all.size());
  std::optional<Sides> found;
  std::int64_t widest = -1;
  for (std::size_t i = 1; i + 1 < borders.size(); ++i) {
    const std::size_t at = borders[i];
    const auto away = static_cast<std::int64_t>(std::max(at, track.begun()) - std::min(at, track.begun()));
    const std::int64_t width = at == 0 || at == track.all.size() ? 0 : std::abs(track.step_after(at - 1));
    if (away * step > kFurthestCut || width <= widest) continue;
    widest = width;
    found = {Run{track.all}.first(at).subspan(borders[i - 1]),
             Run{track.all}.first(borders[i + 1]).subspan(at)};
    if (away <= 1 && width > step + kMostJitter) break;
  }
  return found;
}

ByteView bytes_of(const SeamTrack& track, Run run) {
  return run.empty() ? ByteView{} : ByteView{track.bytes}.first(run.back().end).subspan(run.front().begin);
}

// The first two places at which one has the other's first bytes, or its last. Each is where the other would
// begin.
std::vector<std::int64_t> find_edge(ByteView in, ByteView of, bool last) {
  const std::size_t size = std::min({in.size(), of.size(), std::size_t{kCompared}});
  const ByteView edge = last ? of.last(size) : of.first(size);
  std::vector<std::int64_t> places;
  for (auto from = in.begin(); size >= kFewestCompared && places.size() < 2; ++from) {
    from = std::search(from, in.end(), edge.begin(), edge.end());
    if (from == in.end()) break;
    places.push_back((from - in.begin()) - (edge.data() - of.data()));
  }
  return places;
}

// Whether one input resumes before the other stops.
bool overlap(const SeamTrack& one, Run stopping, const SeamTrack& other, Run resuming) {
  const ByteView earlier = bytes_of(one, stopping);
  const ByteView later = bytes_of(other, resuming);
  return !find_edge(earlier, later, false).empty() ||
         !find_edge(later, earlier.last(std::min(earlier.size(), kFewestCompared)), true).empty();
}

class Gap {
 public:
  Gap(SeamTrack& old, Sides ours, SeamTrack& next, Sides theirs, std::int64_t offset)
      : old_(old), next_(next), ours_(ours), theirs_(theirs), offset_(offset) {}

  [[nodiscard]] std::optional<AudioCut> cut() const {
    const auto before = shift_between(ours_.before, theirs_.before, true);
    const auto after = shift_between(ours_.after, theirs_.after, false);
    if ((!before && !after) || overlap(old_, ours_.before, next_, theirs_.after) ||
        overlap(next_, theirs_.before, old_, ours_.after))
      return std::nullopt;
    const Pes* first = theirs_.after.data();
    std::int64_t end = ours_.before.back().end;
    if (before && theirs_.before.back().end + *before > end) {
      first = &*std::ranges::upper_bound(theirs_.before, end - *before, {}, &Pes::end);
      end = first->begin + *before;
    }
    if (end < std::max(old_.earliest_cut, ours_.before.front().begin)) return std::nullopt;
    old_.run = ours_.before;
    next_.run = theirs_.after;
    const std::int64_t resumed = theirs_.after.front().begin + after.value_or(0);
    AudioCut cut = after && resumed > ours_.after.front().begin ? cut_twice(end, *first, resumed)
                                                                : cut_at(old_, end, next_, *first);
    if (is_loss()) cut.verdict = AudioCut::Verdict::kLostInBoth;
    return cut;
  }

 private:
  // From the new track's bytes to the old one's, if one run ends or begins at just one place in the other.
  [[nodiscard]] std::optional<std::int64_t> shift_between(Run ours, Run theirs, bool by_ends) const {
    const auto there = find_edge(bytes_of(old_, ours), bytes_of(next_, theirs), by_ends);
    const auto here = find_edge(bytes_of(next_, theirs), bytes_of(old_, ours), by_ends);
    if (std::max(there.size(), here.size()) != 1) return std::nullopt;
    return ours.front().begin - theirs.front().begin + (there.empty() ? -here[0] : there[0]);
  }

  // The old input has more behind the gap too, up to its byte `resumed`.
  [[nodiscard]] AudioCut cut_twice(std::int64_t end, const Pes& first, std::int64_t resumed) const {
    const Pes& last = *std::ranges::lower_bound(ours_.before, end, {}, &Pes::end);
    const Pes& head = *std::ranges::lower_bound(ours_.after, resumed, {}, &Pes::end);
    const std::size_t kept = std::min(last.packet, old_.seam_packet);
    const std::size_t rest = theirs_.after.front().packet;
    Bytes tail = next_.packets_between(first.packet, rest);
    for (std::size_t at = 0; at < tail.size(); at += kTsPacketBytes)
      shift_timestamps(ByteSpan{tail}.subspan(at, kTsPacketBytes), -offset_);
    AudioCut cut{.dropped = old_.seam_packet - kept,
                 .new_lead = next_.packets_between(rest, next_.seam_packet),
                 .skipped = rest - std::min(rest, next_.seam_packet)};
    for (const Bytes& part : {old_.packets_between(kept, last.packet), old_.shortened(last, end - last.begin),
                              tail, old_.packets_between(ours_.after.front().packet, head.packet),
                              old_.shortened(head, resumed - head.begin)})
      SeamTrack::append(cut.old_rest, part);
    leave_written(old_, cut);
    return cut;
  }

  // Any other step is an encoder that has begun anew.
  [[nodiscard]] bool is_loss() const {
    return std::ranges::any_of(std::array{ours_, theirs_}, [](const Sides& sides) {
      if (sides.before.empty() || sides.after.empty()) return false;
      const Duration step = duration_of(ticks_between(sides.before.back().time, sides.after.front().time));
      return step > 0s && step <= kMostSkew;
    });
  }

  SeamTrack& old_;
  SeamTrack& next_;
  Sides ours_;
  Sides theirs_;
  std::int64_t offset_;
};

}  // namespace

bool resumes_at_seam(int pid, Surroundings input) {
  const SeamTrack track{pid, input};
  const std::size_t begun = track.begun();
  return begun < track.all.size() && (begun == 0 || breaks_after(track, begun - 1, track.usual_step()));
}

bool only_meets(int pid, Surroundings old_input, Surroundings new_input) {
  const SeamTrack old{pid, old_input};
  const SeamTrack next{pid, new_input};
  return (old.begun() == old.all.size() || resumes_at_seam(pid, old_input)) &&
         resumes_at_seam(pid, new_input) &&
         !overlap(old, Run{old.all}.first(old.begun()), next, Run{next.all}.subspan(next.begun()));
}

std::optional<AudioCut> cut_at_gap(SeamTrack& old, SeamTrack& next, std::int64_t offset) {
  const auto ours = find_gap(old);
  const auto theirs = find_gap(next);
  if (!ours || !theirs || ours->before.empty() || theirs->after.empty()) return std::nullopt;
  return Gap{old, *ours, next, *theirs, offset}.cut();
}

}  // namespace mixcast::joiner
