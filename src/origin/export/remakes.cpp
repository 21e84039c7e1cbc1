#include "origin/export/remakes.h"

namespace mixcast {
namespace {

using Syntax = ElementaryStream::Syntax;

// A scaler that rounds a width changes the pixels' shape by less.
constexpr double kUnseenStretch = 1.03;
// With these, a rung has the parameter sets that the transcoder gives it.
constexpr const char* kLikeTranscoder =
    "-c:v libx264 -preset veryfast -tune zerolatency -crf 20 "
    "-x264-params keyint=infinite:scenecut=0:force-cfr=0:fps=30:stitchable=1";
constexpr const char* kH264 =
    "-c:v libx264 -preset veryfast -crf 16 -bf 0 -x264-params scenecut=0:force-cfr=0:fps=30";
constexpr const char* kHevc =
    "-c:v libx265 -preset veryfast -crf 16 -x265-params log-level=none:bframes=0:open-gop=0:fps=30";

Syntax syntax_of(const PictureGroup& group) { return group.tables->videos()[group.video].syntax(); }

}  // namespace

bool RemakePlanner::goes_on(std::size_t one, std::size_t next) const {
  return group(next).previous == one && group(next).part == group(one).part;
}

std::vector<RemakePlanner::Interval> RemakePlanner::intervals_of(const RungCourse& course,
                                                                 const ByEnd& own) const {
  std::vector<Interval> intervals;
  for (std::size_t index = 0; index < lineups_.roles.size(); ++index) {
    const Lineups::Role& role = lineups_.roles[index];
    if (role.place != 0 || !lineups_.all[role.lineup].is_transcoded || course.places[role.lineup] <= 0)
      continue;
    const PictureGroup& source = group(index);
    const bool follows = !intervals.empty() && source.previous == intervals.back().groups.back();
    const auto beside = own.lower_bound(source.begins());
    const bool is_spanned = beside != own.end() && beside->second->times.front() < source.begins();
    if (!follows && !source.has_keyframe) continue;
    if (source.has_keyframe && !(follows && is_spanned)) {
      if (follows) intervals.back().until = source.begins();
      intervals.push_back({.from = source.begins()});
    }
    intervals.back().groups.push_back(index);
    intervals.back().until = source.times.back() + 1;
    // Damage reaches across a keyframe that is no IDR picture, in both directions.
    const bool is_open = follows && !source.is_closed;
    intervals.back().is_short |= source.has_seam || (is_open && group(*source.previous).has_seam);
    if (is_open && source.has_seam && intervals.size() > 1) intervals.end()[-2].is_short = true;
  }
  return intervals;
}

void RemakePlanner::count_pictures(std::span<Interval> intervals, const ByEnd& own) const {
  const auto leading = [&](const Interval& each) {
    return static_cast<std::int64_t>(group(each.groups[0]).leading);
  };
  for (auto interval = intervals.begin(); interval != intervals.end(); ++interval) {
    std::int64_t lacking = -leading(*interval);
    for (const std::size_t index : interval->groups) lacking += group(index).stamped;
    if (interval + 1 != intervals.end() && interval[1].from == interval->until)
      lacking += leading(interval[1]);
    const auto first = own.lower_bound(interval->from);
    for (const auto& [last, each] : std::ranges::subrange(first, own.lower_bound(interval->until)))
      lacking -= std::ssize(each->times);
    interval->is_short |= lacking > 0 || first == own.end() || !first->second->has_keyframe;
  }
}

// 0 if nothing tells.
int RemakePlanner::height_of(const RungCourse& course, std::size_t source) const {
  const std::size_t lineup = lineups_.roles[source].lineup;
  const RungInfo& rung = lineups_.all[lineup].rungs[*course.places[lineup]];
  if (rung.height != 0) return rung.height;
  if (!reel_.chosen().empty()) return group(*reel_.chosen().begin()).height;
  return rung.name.ends_with('p') ? static_cast<int>(std::strtol(rung.name.c_str(), nullptr, 10)) : 0;
}

// Nothing stores a rung's bitrate, but its pictures show it.
std::string RemakePlanner::rung_encoder() const {
  std::int64_t peak = 0;
  for (const std::size_t index : reel_.chosen()) {
    const std::int64_t ticks = group(index).times.back() - group(index).times.front();
    if (2 * ticks > kTsTicksPerSecond)
      peak = std::max(peak, 8 * group(index).bytes * kTsTicksPerSecond / ticks);
  }
  return (peak == 0 ? "" : fmt::format("-maxrate {0} -bufsize {0} ", peak)) + kLikeTranscoder;
}

std::vector<Remake> RemakePlanner::of_transcoded_rung(const RungCourse& course) {
  ByEnd own;
  for (const std::size_t index : reel_.chosen()) own[group(index).times.back()] = &group(index);
  std::vector<Interval> intervals = intervals_of(course, own);
  count_pictures(intervals, own);
  std::vector<Remake> remakes;
  if (std::ranges::none_of(intervals, &Interval::is_short)) return remakes;
  const std::string reshaped = reshaping();
  const std::string encoder = rung_encoder();
  std::size_t sample = 0;
  for (auto interval = intervals.begin(); interval != intervals.end(); ++interval) {
    const PictureGroup& first = group(interval->groups.front());
    const int height = height_of(course, interval->groups.front());
    if (!interval->is_short || height <= 0) continue;
    if (std::exchange(sample, first.sample) != first.sample || remakes.empty() ||
        remakes.back().until != interval->from) {
      remakes.push_back(
          {.from = interval->from,
           .filters = fmt::format("scale=-2:'min({},2*trunc(ih/2))',format=yuv420p{}", height, reshaped),
           .encoder = encoder});
      if (!first.is_closed && interval != intervals.begin() &&
          goes_on(interval[-1].groups.back(), interval->groups.front()))
        remakes.back().inputs.insert(interval[-1].groups.begin(), interval[-1].groups.end());
    }
    remakes.back().until = interval->until;
    remakes.back().inputs.insert(interval->groups.begin(), interval->groups.end());
    if (interval + 1 != intervals.end() && group(interval[1].groups.front()).times.front() < interval->until)
      remakes.back().inputs.insert(interval[1].groups.front());
  }
  declare_sets(remakes);
  return remakes;
}

Result<PictureShape> RemakePlanner::shape(std::size_t index) {
  const std::size_t sample = group(index).sample;
  if (!shapes_.contains(sample)) shapes_.emplace(sample, shape_of(survey_.samples()[sample], neighbor_));
  return shapes_.at(sample);
}

std::string RemakePlanner::reshaping() {
  if (!needs_.one_shape) return "";
  std::map<double, std::size_t> pictures;  // By the pixels' ratio.
  std::size_t most = 0;
  for (const std::size_t index : reel_.chosen()) {
    const Result<PictureShape> own = shape(index);
    if (!own) continue;
    const std::size_t count = pictures[own->pixel_ratio()] += group(index).times.size();
    if (count > most) usual_shape_ = *own;
    most = std::max(most, count);
  }
  if (!usual_shape_) return "";
  return fmt::format(
      ",scale='if(between(sar/{0},1/{1},{1}),iw,2*round(iw*sar/{0}/2))':ih,setsar={2}/{3}:max=65535",
      usual_shape_->pixel_ratio(), kUnseenStretch, usual_shape_->pixel_width, usual_shape_->pixel_height);
}

bool RemakePlanner::is_misshapen(std::size_t index) {
  if (!usual_shape_ || !shape(index)) return false;
  const double stretch = shape(index)->pixel_ratio() / usual_shape_->pixel_ratio();
  return std::max(stretch, 1 / stretch) > kUnseenStretch;
}

std::vector<bool> RemakePlanner::find_unplayable(std::span<const std::size_t> own, bool has_opening) {
  std::vector<bool> found(own.size());
  for (std::size_t at = 0; at < own.size(); ++at) {
    const PictureGroup& each = group(own[at]);
    // The pictures behind such a keyframe speak of some that a decoder which begins there has never had.
    const bool is_bad_entry = each.has_keyframe && !each.is_closed &&
                              (at == 0 || !goes_on(own[at - 1], own[at]) || needs_.is_sought);
    const bool stops_browsers =
        needs_.is_strict && syntax_of(each) == Syntax::kH264 && (is_bad_entry || each.has_loss);
    const bool follows_remade = at == 0 ? has_opening : found[at - 1];
    found[at] = stops_browsers || is_misshapen(own[at]) || (follows_remade && !each.is_closed);
  }
  // New pictures also begin where old ones need none before them. Older codecs are not spliced at all.
  for (std::size_t at = own.size() - 1; at > 0; --at) {
    const PictureGroup& each = group(own[at]);
    const bool needs_earlier = !each.is_closed && (!each.has_keyframe || goes_on(own[at - 1], own[at]));
    if (found[at] && (needs_earlier || syntax_of(each) == Syntax::kPes)) found[at - 1] = true;
  }
  return found;
}

Result<std::vector<Remake>> RemakePlanner::of_unplayable(const std::set<std::size_t>& opening) {
  const std::vector<std::size_t> own{reel_.chosen().begin(), reel_.chosen().end()};
  std::vector<Remake> remakes;
  if (own.empty()) return remakes;
  const auto differs = [&](std::size_t index) { return group(index).sample != group(own.front()).sample; };
  const std::string reshaped = std::ranges::any_of(own, differs) ? reshaping() : "";
  const auto encoder = [&](std::size_t index) {
    return syntax_of(group(index)) == Syntax::kHevc ? kHevc : kH264;
  };
  if (!opening.empty()) {
    const Result<PictureShape> first = shape(own.front());
    if (!first) return fail("{}", first.error());
    remakes.push_back({group(*opening.begin()).begins(), group(own.front()).begins(), opening,
                       fmt::format("scale={}:{},setsar={}/{}:max=65535{}", first->width, first->height,
                                   first->pixel_width, first->pixel_height, reshaped),
                       encoder(own.front())});
  }
  const std::vector<bool> is_unplayable = find_unplayable(own, !opening.empty());
  for (std::size_t at = 0; at < own.size(); ++at) {
    if (!is_unplayable[at]) continue;
    const PictureGroup& each = group(own[at]);
    const bool goes_on_remade = at > 0 && is_unplayable[at - 1] && each.previous == own[at - 1];
    const bool is_unbroken = goes_on_remade && goes_on(own[at - 1], own[at]);
    if (!goes_on_remade ||
        (each.has_keyframe && (!is_unbroken || each.sample != group(own[at - 1]).sample))) {
      // Only the FFmpeg that has had the group before can decode the leading pictures.
      if (is_unbroken && each.leading > 0) {
        remakes.back().inputs.insert(own[at]);
        remakes.back().until = each.begins();
      }
      remakes.push_back({.from = each.begins(), .filters = "null" + reshaped, .encoder = encoder(own[at])});
    }
    remakes.back().inputs.insert(own[at]);
    remakes.back().until = each.times.back() + 1;
  }
  declare_sets(remakes);
  return remakes;
}

// With an id of their own, the new parameter sets stand beside the file's others.
void RemakePlanner::declare_sets(std::vector<Remake>& remakes) const {
  if (remakes.empty() || reel_.chosen().empty() || group(*reel_.chosen().begin()).begins() < remakes[0].until)
    return;
  const Splitter::Unit& next = survey_.samples()[group(*reel_.chosen().begin()).sample];
  if (next.stream().syntax() != Syntax::kH264) return;
  ParameterSets sets;
  for (const ByteView nal : parts_of(next.bytes)) sets.add({false, nal});
  remakes[0].declared = sets.annex_b();
  remakes[0].encoder += ":sps-id=31";
}

}  // namespace mixcast
