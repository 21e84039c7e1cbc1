#include "origin/export/rung_picker.h"

#include <fmt/format.h>

namespace mixcast {
namespace {

// Longer than any rung's frame time.
constexpr Duration kOutage = 2s;
// The splitter does not wait for a new rung's first picture, which alone tells its height.
constexpr Duration kLookAhead = 500ms;
constexpr int kKeyframesToFindALadder = 5;

}  // namespace

Result<> RungPicker::add(const Segment& segment) {
  const Instant now{segment.born.time_since_epoch()};
  splitter_.add(now, segment);
  Result<> passed = pass_on(now);
  for (const TsPacket packet : ts_packets(segment.media)) std::ignore = ahead_.add(packet);
  return passed;
}

Result<> RungPicker::finish() {
  if (auto passed = pass_on(kNever); !passed || place_) return passed;
  return fail("--rung: this recording is no ladder, so leave that flag out");
}

Result<> RungPicker::pass_on(Instant until) {
  while (auto split = splitter_.poll(until)) held_.push_back(std::move(*split));
  for (; !held_.empty(); held_.pop_front()) {
    LadderSplitter::Split& split = held_.front();
    const Instant born{split.segment.born.time_since_epoch()};
    if (split.ladder && born <= until && until < born + kLookAhead) break;
    if (split.order) order_ = *split.order;
    if (split.ladder) update_heights(*split.ladder);
    if (auto chosen = split.ladder && !place_ ? choose(*split.ladder) : Result<>{}; !chosen) return chosen;
    if (split.ladder) follow(*split.ladder);
    Segment& segment = split.segment;
    if (place_) {
      watch_video(split);
      segment.keyframe = split.switch_point;
      segment.media = is_absent_ ? Bytes{} : std::move(split.versions[*place_].media);
      segment.size = segment.media.size();
    }
    if (auto visited = visit_(segment); !visited) return visited;
  }
  return {};
}

void RungPicker::update_heights(Ladder& ladder) const {
  auto rung = ladder.begin();
  const std::vector<ElementaryStream> videos = ahead_.tables().videos();
  for (const std::size_t program : order_) {
    rung = std::find_if_not(rung, ladder.end(), is_audio);
    if (rung == ladder.end()) return;
    const ParameterSets* sets =
        program < videos.size() ? ahead_.parameter_sets(videos[program].pid) : nullptr;
    if (sets != nullptr && sets->format()) rung->height = sets->format()->height;
    ++rung;
  }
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

// A ladder goes on listing the last places of an earlier encoder that had more, so the first match counts.
void RungPicker::follow(const Ladder& ladder) {
  if (height_ == 0) {
    height_ = ladder[*place_].height;
    equals_above_ = std::ranges::count(std::span{ladder}.first(*place_), height_, &RungInfo::height);
    return;
  }
  std::vector<std::size_t> matches;
  for (std::size_t place = 0; place < ladder.size(); ++place) {
    if (ladder[place].height == height_) matches.push_back(place);
  }
  const bool is_found = equals_above_ < matches.size();
  if (is_found) place_ = matches[equals_above_];
  is_absent_ = !is_found && wish_ == fmt::format("{}p", height_);
}

void RungPicker::watch_video(const LadderSplitter::Split& split) {
  if (is_absent_ && !first_outage_) first_outage_ = split.segment.born;
  if (split.versions[*place_].has_video || wish_ == "audio") return others_went_on_.reset();
  if (std::ranges::none_of(split.versions, &Version::has_video)) return;
  others_went_on_ = others_went_on_.value_or(split.segment.born);
  if (!first_outage_ && split.segment.born - *others_went_on_ > kOutage) first_outage_ = others_went_on_;
}

bool begins_with_a_lower_rung(const StreamPlayer& play) {
  LadderSplitter splitter{{}};
  LadderSplitter::Order order;
  int keyframes = 0;
  std::ignore = play([&](const Segment& segment) -> Result<> {
    const Instant now{segment.born.time_since_epoch()};
    splitter.add(now, segment);
    while (const auto split = splitter.poll(now)) order = split->order.value_or(order);
    if (segment.keyframe && ++keyframes > kKeyframesToFindALadder) return fail("enough is known");
    return {};
  });
  return !order.empty() && order.front() != 0;
}

}  // namespace mixcast
