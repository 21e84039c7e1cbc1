#include "origin/export/rung_picker.h"

#include <fmt/format.h>

namespace mixcast {
namespace {

// Longer than any rung's frame time.
constexpr Duration kOutage = 2s;

}  // namespace

Result<> RungPicker::add(const Segment& segment) {
  const Instant now{segment.born.time_since_epoch()};
  splitter_.add(now, segment);
  return pass_on(now);
}

Result<> RungPicker::finish() {
  if (auto passed = pass_on(kNever); !passed || place_) return passed;
  return fail("--rung: this recording is no ladder, so leave that flag out");
}

Result<> RungPicker::pass_on(Instant until) {
  while (auto split = splitter_.poll(until)) {
    if (auto chosen = split->ladder && !place_ ? choose(*split->ladder) : Result<>{}; !chosen) return chosen;
    Segment& segment = split->segment;
    if (place_) {
      watch_video(*split);
      segment.keyframe = split->switch_point;
      segment.media = std::move(split->versions[*place_].media);
      segment.size = segment.media.size();
    }
    if (auto visited = visit_(segment); !visited) return visited;
  }
  return {};
}

Result<> RungPicker::choose(const Ladder& ladder) {
  if (const auto named = find_rung(ladder, wish_)) place_ = *named - kTopRung;
  std::vector<std::string> choices;
  for (std::size_t place = 0; place < ladder.size() && !place_; ++place) {
    const std::string height = fmt::format("{}p", ladder[place].height);
    if (wish_ == height || wish_ == fmt::format("r{}", place)) place_ = place;
    const bool adds_nothing = ladder[place].name == height || ladder[place].height == 0;
    choices.push_back(ladder[place].name + (adds_nothing ? "" : " (" + height + ")"));
  }
  if (place_) return {};
  return fail("--rung: the recording has no rung named {}; it has {}", wish_, fmt::join(choices, ", "));
}

void RungPicker::watch_video(const LadderSplitter::Split& split) {
  if (split.versions[*place_].has_video || wish_ == "audio") return others_went_on_.reset();
  if (std::ranges::none_of(split.versions, &Version::has_video)) return;
  others_went_on_ = others_went_on_.value_or(split.segment.born);
  if (!first_outage_ && split.segment.born - *others_went_on_ > kOutage) first_outage_ = others_went_on_;
}

}  // namespace mixcast
