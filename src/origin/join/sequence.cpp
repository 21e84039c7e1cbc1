#include "origin/join/sequence.h"

#include <set>

namespace mixcast::joiner {
namespace {

using Moments = std::vector<const Moment*>;

bool is_published(const Moment* moment) { return moment->elected().published(); }

Guess between(const Moment& one, const Moment& other) {
  const auto [from, to] = std::minmax(one.elected().piece().clip.born, other.elected().piece().clip.born);
  return {from, to};
}

// Those at whose time a scene of a higher rank was running.
std::set<const Moment*> covered_in(const Moments& all) {
  std::set<const Moment*> covered;
  std::map<std::size_t, SegmentId> running;
  Moments present = all;
  std::ranges::sort(present);
  for (auto moment = all.begin(); moment != all.end(); ++moment) {
    const std::size_t scene = (*moment)->scene();
    const SegmentId rank = (*moment)->elected().rank();
    running.erase(scene);
    if (std::ranges::any_of(running, [&](const auto& other) { return other.second > rank; }))
      covered.insert(*moment);
    // In doubt, a spare that runs on leaves a frame out, and does not repeat it.
    for (auto each = moment; is_published(*moment) && each != all.begin();) {
      if (is_published(*--each) || (*moment)->born() - (*each)->born() > kUsualSkew) break;
      if (running.contains((*each)->scene())) covered.insert(*each);
    }
    if ((*moment)->goes_on && std::ranges::binary_search(present, *moment + 1))
      running[scene] = std::min(rank, (*moment)[1].elected().rank());
  }
  return covered;
}

// Also across a step in one take's timestamps, unless time has passed there.
bool leads_up_to(const Moment& one, const Moment& next) {
  const Picture* picture = next.best().picture;
  return one.scene() == next.scene() || std::ranges::any_of(one.versions, [&](const Version& each) {
           return each.picture + 1 == picture && picture->born - each.picture->born < 500ms;
         });
}

// A scene can be decoded only from a keyframe. One that was published goes back to its last, so that no time
// is lost, and a spare waits for its next.
Moments decodable(const Moments& all, const std::set<const Moment*>& covered) {
  struct Entry {
    const Moment* keyframe = nullptr;
    std::size_t shown = 0;
  };
  std::map<std::size_t, Entry> waiting;  // By scene.
  Moments shown;
  for (const Moment* moment : all) {
    const bool keyframe = moment->best().picture->keyframe;
    if (covered.contains(moment)) {
      Entry& entry = waiting[moment->scene()];
      if (keyframe) entry = {moment, shown.size()};
      continue;
    }
    const auto entry = waiting.find(moment->scene());
    const bool goes_on = !shown.empty() && leads_up_to(*shown.back(), *moment);
    if (!keyframe && entry != waiting.end()) {
      if (!is_published(moment) || entry->second.keyframe == nullptr) continue;
      shown.resize(std::min(shown.size(), entry->second.shown));
      while (!shown.empty() && shown.back()->born() == entry->second.keyframe->born()) shown.pop_back();
      for (const Moment* each = entry->second.keyframe; each != moment; ++each) shown.push_back(each);
    } else if (!keyframe && !goes_on && !is_published(moment)) {
      continue;
    }
    waiting.erase(moment->scene());
    shown.push_back(moment);
  }
  return shown;
}

using Births = std::map<const Take*, std::set<Duration>>;

// Whether the show changes to a take that was covered shortly before.
bool follows_covered(const Moment& one, const Moment& next, Births& covered) {
  const std::set<Duration>& births = covered[&next.best().take()];
  const auto first = births.upper_bound(next.born() - 2 * kMostSkew);
  return !leads_up_to(one, next) && first != births.end() && *first <= next.born();
}

// Whether the show changes takes at a step in the timestamps, and only a likeness says which step that is.
bool turns_on_likeness(const Moment& one, const Moment& next) {
  const auto is_only_like = [](const Moment& moment, const Take& take) {
    return std::ranges::any_of(moment.versions, [&](const Version& each) {
      return &each.take() == &take && each.strip->proof != moment.best().strip->proof;
    });
  };
  return is_only_like(one, next.best().take()) || is_only_like(next, one.best().take());
}

// A muxer need not begin its PES packets with its pictures. Another muxer's cannot be joined to those.
bool tears_picture(const Moment& one, const Moment& next) {
  const Version& old = one.best();
  const Picture& after = old.picture[old.picture != &old.take().pictures.back() ? 1 : 0];
  return &old.take() != &next.best().take() && after.carry != next.best().picture->carry;
}

// How many moments from `edge` on are unpublished, and all that the show has on that side, if they could be
// there only because their input is early or late.
template <typename Iterator>
std::ptrdiff_t overhang(Iterator edge, Iterator end) {
  const auto is_near = [](const Moment* one, const Moment* other) {
    return std::chrono::abs(one->born() - other->born()) <= kMostSkew;
  };
  Iterator each = edge;
  for (; each != end && is_near(*each, each[-1]); ++each) {
    if (is_published(*each) || !is_near(*each, edge[-1])) return 0;
  }
  return each - edge;
}

// Nothing proves that a published picture which is left out had another version.
void doubt_left_out(const Moments& all, const std::set<const Moment*>& covered, Sequence& sequence) {
  std::map<std::size_t, std::pair<const Moment*, const Moment*>> left_out;
  for (const Moment* moment : all) {
    if (covered.contains(moment) && is_published(moment))
      left_out.try_emplace(moment->scene(), moment, moment).first->second.second = moment;
  }
  for (const auto& [scene, ends] : left_out) sequence.guesses.push_back(between(*ends.first, *ends.second));
}

}  // namespace

Sequence sequence_of(Order& order, const Borders& borders) {
  Moments all = order.merge();
  std::vector<Guess> unfilled = remove_overruns(all, borders);
  const std::set<const Moment*> covered = covered_in(all);
  Sequence sequence{decodable(all, covered), std::move(unfilled)};
  Moments& shown = sequence.moments;
  Births covered_births;
  for (const Moment* moment : covered) covered_births[&moment->best().take()].insert(moment->born());
  std::set<const Moment*> dropped;
  for (auto next = shown.begin(); !shown.empty() && ++next != shown.end();) {
    const Moment* one = next[-1];
    const Moment* other = *next;
    const bool is_one_scene = one->scene() == other->scene();
    const bool ran_beside = is_one_scene ? one->best().strip->proof != other->best().strip->proof
                                         : (one->goes_on && covered.contains(one + 1)) ||
                                               follows_covered(*one, *other, covered_births);
    if (is_one_scene ? tears_picture(*one, *other) : turns_on_likeness(*one, *other))
      sequence.guesses.push_back(between(*one, *other));
    if (!ran_beside && (is_one_scene || order.compare(*one, *other).certain)) continue;
    const std::ptrdiff_t late = ran_beside && is_published(one) ? overhang(next, shown.end()) : 0;
    const std::ptrdiff_t early =
        ran_beside && is_published(other) ? overhang(std::reverse_iterator{next}, shown.rend()) : 0;
    dropped.insert(next - early, next + late);
    if (early + late == 0) sequence.guesses.push_back(between(*one, *other));
  }
  std::erase_if(shown, [&](const Moment* moment) { return dropped.contains(moment); });
  doubt_left_out(all, covered, sequence);
  return sequence;
}

}  // namespace mixcast::joiner
