#include "origin/join/order.h"

namespace mixcast::joiner {

Order::Answer Order::compare(const Moment& one, const Moment& other) {
  const Lead ahead = lead_from(one.scene(), other.scene());
  const Lead behind = lead_from(other.scene(), one.scene());
  const bool is_led = (ahead == Lead::kNone) != (behind == Lead::kNone);
  // A lone origin's spare lies before the next run, unless that has published its beginning.
  const auto is_lone_spare = [](const Moment& moment) {
    return std::ranges::any_of(moment.versions,
                               [](const Version& each) { return each.piece().log->is_lone_spare(); });
  };
  if (is_led && (is_lone_spare(one) || is_lone_spare(other))) return {behind == Lead::kNone};
  if (precedes(one, other)) return {true};
  if (precedes(other, one)) return {false};
  // The first format of chunks does not say what an exact splice follows.
  const Log& run = *other.elected().piece().log;
  if (run.published() && run.previous == 0 && is_spliced_exactly(run) && one.elected().piece().log < &run)
    return {true};
  if (const auto ticks = std::max(ahead, behind) != Lead::kStepsBack ? step(one, other) : std::nullopt)
    return {*ticks > 0};
  if (is_led) return {behind == Lead::kNone};
  const bool before = one.born() < other.born();
  const auto [first, second] = before ? std::pair{&one, &other} : std::pair{&other, &one};
  return {before, !may_precede(second->scene(), first->scene())};
}

std::optional<std::int64_t> Order::step(const Moment& from, const Moment& to) {
  const Version& one = from.best();
  const Version& other = to.best();
  if (!scenes_.share_timestamps()) return std::nullopt;
  const auto [offset, is_new] = offsets_.try_emplace({one.strip, other.strip});
  if (is_new) offset->second = offset_on_one_clock(one.strip->shot, other.strip->shot);
  if (!offset->second) return std::nullopt;
  return other.picture->dts - one.picture->dts - *offset->second;
}

// Scenes are added in the order of their numbers, from the end, where each usually belongs.
std::vector<const Moment*> Order::merge() {
  std::vector<std::pair<const Log*, const std::vector<Moment>*>> scenes;
  for (const std::vector<Moment>& scene : scenes_.all()) {
    const auto published =
        std::ranges::find_if(scene, [](const Moment& each) { return each.elected().published(); });
    if (!scene.empty())
      scenes.emplace_back((published != scene.end() ? *published : scene.front()).elected().piece().log,
                          &scene);
  }
  std::ranges::sort(scenes);
  std::vector<const Moment*> all;
  for (const auto& [log, scene] : scenes) {
    std::size_t older = all.size();
    all.resize(older + scene->size());
    for (std::size_t left = scene->size(); left > 0;) {
      const Moment& moment = (*scene)[left - 1];
      const bool is_last = older == 0 || compare(*all[older - 1], moment).before;
      all[older + left - 1] = is_last ? &moment : all[older - 1];
      --(is_last ? left : older);
    }
  }
  return all;
}

bool Order::precedes(const Moment& first, const Moment& second) const {
  return std::ranges::any_of(first.versions, [&](const Version& a) {
    return std::ranges::any_of(second.versions, [&](const Version& b) {
      return &a.take() == &b.take() ? a.picture < b.picture : takes_.precedes(a.piece(), b.piece());
    });
  });
}

// Whether the births allow all of a scene to lie before all of the other.
bool Order::may_precede(std::size_t scene, std::size_t other) const {
  return scenes_.all()[scene].back().born() <= scenes_.all()[other].front().born() + kMostSkew;
}

// Whether the time between two shots of one take holds what other takes add to their scenes.
bool Order::leaves_room(const Strip& first, const Strip& second) const {
  constexpr Duration kSlack = 500ms;
  const std::int64_t added = scenes_.all()[first.scene].back().time - first.shot.back().dts - first.shift +
                             second.shot.front().dts + second.shift -
                             scenes_.all()[second.scene].front().time;
  return duration_of(added) <= second.shot.front().born - first.shot.back().born + kSlack;
}

Order::Lead Order::lead_from(std::size_t scene, std::size_t other) {
  const auto [lead, is_new] = leads_.try_emplace({scene, other});
  if (!is_new || !may_precede(scene, other)) return lead->second;
  for (const Strip* a : scenes_.strips_in(scene)) {
    for (const Strip* b : scenes_.strips_in(other)) {
      if (a->take != b->take || a->shot.data() > b->shot.data() || !leaves_room(*a, *b)) continue;
      const bool steps_back = ticks_between(a->shot.back().dts, b->shot.front().dts) < 0;
      lead->second = std::max(lead->second, steps_back ? Lead::kStepsBack : Lead::kGoesOn);
    }
  }
  return lead->second;
}

}  // namespace mixcast::joiner
