#include "origin/join/tie.h"

#include <set>
#include <unordered_map>

namespace mixcast::joiner {
namespace {

// A clip that is shown twice in a row, once to each server, passes for one only if an input is later than
// this.
constexpr Duration kMargin = 2s;
static_assert(overlap_for_proof(0s) == 2 * kMargin);
constexpr Duration kLevel = 500ms;
// A loss that the continuity counters miss spoils a picture, and must not make the input another encoder's.
constexpr int kPicturesPerFlaw = 20;
constexpr int kMostFlawsInARow = 2;

// What the bytes say of one offset.
struct Evidence {
  std::vector<Duration> skews;  // One for each picture that agrees.
  std::int64_t first_dts = 0;
  std::int64_t last_dts = 0;
  bool has_equal_picture = false;  // And not only equal openings.
  int other_pictures = 0;
  int in_a_row = 0;
  int gaps = 0;        // Places where the first shot has pictures between two of the second's.
  int same_audio = 0;  // Less the frames that differ.

  [[nodiscard]] bool refutes() const {
    return in_a_row > kMostFlawsInARow || other_pictures * kPicturesPerFlaw > std::ssize(skews);
  }

  void add(const Picture& picture, const Picture& twin, bool at_end) {
    if (picture.digest == 0 || twin.digest == 0) return;
    const bool damaged = picture.damaged || twin.damaged;
    const bool open_alike = picture.opening == twin.opening;
    if (picture.digest != twin.digest && !(open_alike && (damaged || at_end))) {
      const bool is_stub = at_end && std::min(picture.coded_bytes, twin.coded_bytes) < 96;
      in_a_row += !damaged && !is_stub;
      other_pictures += !damaged && !is_stub && !open_alike;
      return;
    }
    in_a_row = 0;
    has_equal_picture |= picture.digest == twin.digest;
    if (skews.empty()) first_dts = picture.dts;
    last_dts = picture.dts;
    skews.push_back(twin.born - picture.born);
    if (picture.audio != 0 && twin.audio != 0 && std::abs(picture.audio_lead - twin.audio_lead) <= kRounding)
      same_audio += picture.audio == twin.audio ? 1 : -1;
  }
};

Evidence compare(Shot one, Shot other, std::int64_t offset) {
  Evidence evidence;
  std::optional<std::size_t> gap;
  for (const Picture& picture : one.subspan(find_picture(one, other.front().dts - offset).index)) {
    const auto [index, found] = find_picture(other, picture.dts + offset);
    if (index == other.size() || evidence.in_a_row > kMostFlawsInARow) break;
    if (found) {
      gap.reset();
      evidence.add(picture, other[index], &picture == &one.back() || index + 1 == other.size());
    } else if (gap != index) {
      evidence.in_a_row += std::exchange(gap, index).has_value();
      ++evidence.gaps;
    }
  }
  return evidence;
}

std::span<const Picture> near(std::span<const Picture> pictures, Shot shot, Duration reach) {
  const auto begin = std::ranges::lower_bound(pictures, shot.front().born - reach, {}, &Picture::born);
  return {begin,
          std::ranges::upper_bound(begin, pictures.end(), shot.back().born + reach, {}, &Picture::born)};
}

using Key = std::uint64_t Picture::*;

// Null for a key that recurs nearby, also outside the shot.
std::unordered_map<std::uint64_t, const Picture*> by_key(const Side& side, Key key) {
  std::unordered_map<std::uint64_t, const Picture*> pictures;
  for (const Picture& picture : side.shot) pictures[picture.*key] = &picture;
  for (const Picture& picture : near(side.input, side.shot, 2 * kMostSkew)) {
    const auto found = pictures.find(picture.*key);
    if (found != pictures.end() && found->second != &picture) found->second = nullptr;
  }
  pictures[0] = nullptr;
  return pictures;
}

struct Candidate {
  std::int64_t offset = 0;
  std::size_t uniques = 0;  // So many pictures or frames of audio come once in each.
};

// The offset that most of what comes once in each would have.
std::optional<Candidate> offset_by_content(const Side& one, const Side& other) {
  std::optional<Candidate> best;
  for (const Key key : {&Picture::digest, &Picture::opening, &Picture::audio}) {
    if (std::max(one.input.size(), other.input.size()) < 4)
      break;  // Not two whole pictures that could recur.
    auto ones = by_key(one, key);
    auto others = by_key(other, key);
    std::vector<std::int64_t> offsets;
    for (const Picture& picture : one.shot) {
      const Picture* twin = ones[picture.*key] != nullptr ? others[picture.*key] : nullptr;
      if (twin == nullptr || std::chrono::abs(twin->born - picture.born) > kMostSkew) continue;
      // Two incomplete pictures of a still may be equally long.
      if (key == &Picture::digest && &picture == &one.input.back() && twin == &other.input.back()) continue;
      offsets.push_back(twin->dts - picture.dts +
                        (key == &Picture::audio ? twin->audio_lead - picture.audio_lead : 0));
    }
    std::ranges::sort(offsets);
    // Not every frame of audio has a key, so one that recurs seldom may pass for unique.
    if (offsets.size() < (key == &Picture::audio ? 3 : 1)) continue;
    const std::int64_t offset = offsets[offsets.size() / 2];
    best = best.value_or(Candidate{offset});
    if (std::abs(offset - best->offset) <= 2 * kRounding)
      best->uniques = std::max(best->uniques, offsets.size());
  }
  return best;
}

// How far the timestamps are from what the births would have them.
std::int64_t drift(const Picture& one, const Picture& other) {
  return ticks_between(one.dts + (other.born - one.born) / 1ms * kTsTicksPerSecond / 1000, other.dts);
}

std::int64_t wraps_between(const Picture& one, const Picture& other) {
  return other.dts - one.dts - (other.born - one.born) / 1ms * kTsTicksPerSecond / 1000 - drift(one, other);
}

// The offsets at which an end or the middle of one shot looks like a picture of the other, nearest first.
std::vector<std::int64_t> offsets_by_births(Shot one, Shot other) {
  constexpr std::size_t kMostTried = 64;
  std::set<std::pair<Duration, std::int64_t>> found;
  const auto probe = [&](Shot probed, Shot searched, int sign) {
    for (const std::size_t at : {std::size_t{0}, probed.size() / 2, probed.size() - 1}) {
      for (const Picture& twin : near(searched, probed.subspan(at, 1), kMostSkew)) {
        if (twin.opening != 0 && twin.opening == probed[at].opening)
          found.emplace(std::chrono::abs(twin.born - probed[at].born), sign * (twin.dts - probed[at].dts));
      }
    }
  };
  probe(one, other, 1);
  probe(other, one, -1);
  std::vector<std::int64_t> offsets;
  for (const auto& [skew, offset] : found) {
    if (offsets.size() < kMostTried && std::ranges::count(offsets, offset) == 0) offsets.push_back(offset);
  }
  return offsets;
}

// Whether the input shows an end of that shot again, timestamp and all.
bool loops(const Side& side) {
  return std::ranges::any_of(std::array{side.shot.first(1), side.shot.last(1)}, [&](Shot end) {
    const auto is_same = [&](const Picture& each) {
      return each.dts == end[0].dts && each.opening == end[0].opening;
    };
    return std::ranges::count_if(near(side.input, end, 2 * kMostSkew), is_same) > 1;
  });
}

// Whether the later one has the earlier one's beginning, and its server had no input while that ran.
bool may_be_replay(const Side& early, const Side& late, std::int64_t offset) {
  return late.shot.front().dts <= early.shot.front().dts + offset && near(late.input, early.shot, 0s).empty();
}

std::optional<Tie> tie_at(const Side& one, const Side& other, Candidate candidate,
                          const std::optional<Tie>& earlier) {
  const std::int64_t offset = candidate.offset;
  bool unique = candidate.uniques > 0;
  Evidence evidence = compare(one.shot, other.shot, offset);
  if (evidence.skews.empty() || evidence.refutes()) return std::nullopt;
  // An input may fall far behind later, as on a narrow line.
  const auto is_far = [](Duration skew) { return std::chrono::abs(skew) > kMostSkew; };
  if (!std::ranges::all_of(evidence.skews, is_far)) std::erase_if(evidence.skews, is_far);
  const auto middle = evidence.skews.begin() + std::ssize(evidence.skews) / 2;
  std::ranges::nth_element(evidence.skews, middle);
  const Duration skew = std::chrono::abs(*middle);
  const bool equal = ticks_between(0, offset) == 0 && !one.remuxed && !other.remuxed;
  const Duration shared = duration_of(evidence.last_dts - evidence.first_dts);
  const bool holds = earlier && std::abs(ticks_between(earlier->offset, offset)) <= kRounding &&
                     std::chrono::abs(*middle - earlier->skew) < kLevel;
  // Nobody shows a video again, with the same timestamps, before it is half over.
  const bool lags_throughout = skew > kMostSkew && equal && 2 * skew < shared;
  // Among pictures that mostly recur, one may be unique only because its round has not come again yet.
  const bool moves = 2 * candidate.uniques > evidence.skews.size();
  const Duration margin = moves ? std::min(kMargin, shared * 3 / 4) : 2 * kMargin;
  const bool is_as_late = earlier && std::chrono::abs(*middle - earlier->skew) < kUsualSkew;
  const bool beyond_doubt = holds || lags_throughout || (equal && skew < kLevel) ||
                            (unique && (is_as_late || skew + margin < shared));
  // Pictures that loop under other audio are another round. But two muxers may also pack audio differently.
  const bool other_round = evidence.same_audio < 0 && !beyond_doubt && !(equal && skew <= kMargin);
  if ((skew > kMostSkew && !lags_throughout) || other_round ||
      !(evidence.has_equal_picture || unique || equal || holds))
    return std::nullopt;
  const bool in_turn = !holds && skew > std::max(shared, kMargin);
  const bool replay = !holds && skew > std::max(shared, kLevel) &&
                      (*middle > 0s ? may_be_replay(one, other, offset) : may_be_replay(other, one, -offset));
  const bool recurs = loops(one) || loops(other);
  unique = unique && !(in_turn && recurs);
  return Tie{offset,
             *middle,
             beyond_doubt || (unique && equal),
             unique,
             equal,
             replay,
             evidence.first_dts,
             evidence.last_dts,
             recurs};
}

}  // namespace

std::optional<Tie> find_tie(const Side& one, const Side& other, const std::optional<Tie>& earlier) {
  const Side a{near(one.shot, other.shot, kMostSkew), one.input, one.remuxed};
  const Side b{near(other.shot, one.shot, kMostSkew), other.input, other.remuxed};
  if (a.shot.empty() || b.shot.empty()) return std::nullopt;
  const auto by_content = offset_by_content(a, b);
  auto best = by_content ? tie_at(one, other, *by_content, earlier) : std::nullopt;
  if (best && best->proved) return best;

  const std::int64_t zero = wraps_between(a.shot.front(), b.shot.front());
  const auto as_stamped = tie_at(one, other, {zero}, earlier);
  if (earlier) {
    const std::int64_t apart = b.shot.front().dts - a.shot.front().dts;
    const auto as_before = tie_at(one, other, {apart + ticks_between(apart, earlier->offset)}, earlier);
    if (as_before && as_before->proved) return as_before;
  }
  // A loop's pictures come once in an input that is little longer than a round. Then a nearer offset fits
  // too.
  const auto beats_best = [&](const std::optional<Tie>& tie) {
    if (!tie || !best) return tie.has_value();
    return std::chrono::abs(tie->skew) < std::chrono::abs(best->skew) &&
           std::abs(tie->offset - best->offset) > kRounding &&
           (!best->unique || tie->first_dts != tie->last_dts || best->first_dts == best->last_dts);
  };
  if (beats_best(as_stamped) && (as_stamped->equal_timestamps || std::chrono::abs(as_stamped->skew) < kLevel))
    return as_stamped;
  // Equal timestamps that say "no overlap" are likelier than a likeness that would fit in many places.
  if (!a.remuxed && !b.remuxed && offset_on_one_clock(one.shot, other.shot)) return best;
  for (const std::int64_t offset : offsets_by_births(a.shot, b.shot)) {
    if (const auto tie = tie_at(one, other, {offset}, earlier); beats_best(tie)) best = tie;
  }
  return best;
}

bool is_other_round(const Tie& tie, std::span<const Tie> all, bool doubts_replay) {
  const auto is_as_far = [&](const Tie& other) { return std::chrono::abs(other.skew - tie.skew) < kLevel; };
  auto peers = all | std::views::filter(is_as_far);
  return (doubts_replay && std::chrono::abs(tie.skew) > kMargin &&
          std::ranges::all_of(peers, &Tie::may_be_replay)) ||
         (!tie.unique && std::ranges::any_of(all, &Tie::proved) && std::ranges::none_of(peers, &Tie::proved));
}

bool is_borne_out(const Tie& tie, std::span<const Tie> all) {
  return std::ranges::any_of(all, [&](const Tie& other) {
    return other.proved && !other.may_be_replay &&
           std::chrono::abs(std::chrono::abs(other.skew) - std::chrono::abs(tie.skew)) < kLevel;
  });
}

bool contradict(Shot one, Shot other, std::int64_t offset) { return compare(one, other, offset).refutes(); }

std::optional<std::int64_t> offset_on_one_clock(Shot one, Shot other) {
  // Where they come nearest, since clocks drift.
  const auto nearest = [](Shot shot, Duration born) -> const Picture& {
    return *std::ranges::lower_bound(shot.first(shot.size() - 1), born, {}, &Picture::born);
  };
  const Picture& ours = nearest(one, other.front().born);
  const Picture& theirs = nearest(other, ours.born);
  if (std::chrono::abs(duration_of(drift(ours, theirs))) > kMostSkew) return std::nullopt;
  const std::int64_t zero = wraps_between(ours, theirs);
  const Evidence evidence = compare(one, other, zero);
  const bool overlap = !evidence.skews.empty() || evidence.other_pictures + evidence.in_a_row > 0;
  return overlap || evidence.gaps > 1 ? std::nullopt : std::optional{zero};
}

}  // namespace mixcast::joiner
