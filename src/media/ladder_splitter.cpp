#include "media/ladder_splitter.h"

#include <fmt/format.h>

#include <numeric>

#include "media/rung_label.h"

namespace mixcast {
namespace {

// For the next picture of a rung with few frames a second.
constexpr Duration kLongestWait = 250ms;
constexpr Duration kSilentRung = 1s;
constexpr Duration kWarningPeriod = 30s;
constexpr std::string_view kOutOfLine =
    "the keyframes of {} do not line up with the first program's, so viewers do not get that; it is still "
    "recorded. "
    "Give all rungs the same keyframe times and the same B-frame delay. With FFmpeg: "
    "-force_key_frames 'expr:gte(t,n_forced)' -sc_threshold 0, and -bf 0 if the frame rates differ";

}  // namespace

void LadderSplitter::add(Instant now, Segment segment) {
  if (segment.keyframe && !candidate_) nominate(now, segment.id);
  Split& split = splits_.emplace_back(Split{std::move(segment)});
  for (const TsPacket packet : ts_packets(split.segment.media)) read(now, packet, split);
  if (!candidate_ || filter_.programs() > 1 || !ladder_.empty()) return;
  candidate_.reset();
  if (names_.size() > 1)
    warn(now, fmt::format("--rung names {} rungs, but the input has one program, so all viewers get that",
                          names_.size()));
}

void LadderSplitter::take_over_from(const LadderSplitter& other) {
  filter_ = other.filter_;
  referee_ = other.referee_;
  ladder_ = other.ladder_;
  order_ = order_out_ = other.order_;
  rungs_out_ = ladder_.size();
}

std::optional<LadderSplitter::Split> LadderSplitter::poll(Instant now) {
  if (candidate_ && now >= candidate_->until) stop_waiting(*candidate_);
  if (splits_.empty() || (candidate_ && candidate_->id == splits_.front().segment.id)) return std::nullopt;
  Split split = std::move(splits_.front());
  splits_.pop_front();
  if (split.ladder) rungs_out_ = split.ladder->size();
  // Until here they are in the programs' order, with the one without video last.
  split.versions.resize(kMaxRungs + 1);
  if (split.order) order_out_ = *split.order;
  std::vector<Version> ordered;
  for (const std::size_t program : order_out_) ordered.push_back(std::move(split.versions[program]));
  std::ranges::move(ordered, split.versions.begin());
  const auto audio = std::ranges::find_if(ladder_, is_audio) - ladder_.begin();
  std::rotate(split.versions.begin() + audio, split.versions.end() - 1, split.versions.end());
  split.versions.resize(rungs_out_);
  for (Version& version : split.versions) version.size = version.media.size();
  return split;
}

void LadderSplitter::nominate(Instant now, SegmentId id) {
  candidate_ = {.id = id, .until = now + kLongestWait};
  for (Rung rung = kTopRung; rung <= kMaxRungs; ++rung) {
    video_seen_[rung] = video_seen_[rung].value_or(now);
    // After a pause of the whole input, no rung is more silent than another.
    candidate_->awaited[rung] = **std::ranges::max_element(video_seen_) - *video_seen_[rung] < kSilentRung;
  }
}

void LadderSplitter::read(Instant now, const TsPacket& packet, Split& split) {
  filter_.observe(packet);
  // Only the PMT that follows a PAT shows whether its program has several videos.
  if (filter_.programs() == 1 && ladder_.empty() && packet.pid() != kPatPid) return;
  const PacketReading& reading = reader_.add(packet);
  split.versions.resize(kMaxRungs + 1);
  filter_.filter(packet, kWholeStream, split.versions.back().media);
  const Rung rung = filter_.rung_of(packet.pid());
  const bool is_video = rung != kWholeStream && rung <= kMaxRungs;
  if (is_video && !admits(now, rung, reading)) return;
  for (Rung each = kTopRung; each <= kMaxRungs; ++each)
    filter_.filter(packet, each, split.versions[each - kTopRung].media);
  if (!is_video || packet.payload().empty()) return;
  split.versions[rung - kTopRung].has_video = true;
  video_seen_[rung] = now;
  if (candidate_) judge(now, rung, packet, reading);
}

bool LadderSplitter::admits(Instant now, Rung rung, const PacketReading& reading) {
  for (const AccessUnit& picture : reading.judged) {
    referee_.note_picture(rung, picture.pts, picture.keyframe);
    if (const auto why = picture.keyframe ? refusal() : std::nullopt) warn(now, *why);
  }
  return !referee_.refuses(rung);
}

void LadderSplitter::judge(Instant now, Rung rung, const TsPacket& packet, const PacketReading& reading) {
  std::optional<PacketIndex>& first = candidate_->first_packets[rung];
  if (!first && !packet.starts_unit()) return candidate_.reset();
  if (!first) candidate_->awaited[rung] = true;
  first = first.value_or(reading.index);
  for (const AccessUnit& picture : reading.judged) {
    if (!candidate_->awaited[rung] || picture.pes_packet() < *first) continue;
    if (!picture.keyframe || picture.pes_packet() != *first || !picture.begins_pes())
      return candidate_.reset();
    candidate_->awaited[rung] = false;
  }
  for (Rung each = kTopRung; each <= kMaxRungs; ++each) candidate_->awaited[each] &= !referee_.refuses(each);
  const auto awaited = std::span{candidate_->awaited}.subspan(
      kTopRung, std::min<std::size_t>(filter_.videos().size(), kMaxRungs));
  if (filter_.complete() && std::ranges::count(awaited, true) == 0) accept(now);
}

// A rung that has yet to begin, as while a transcoder starts, does not keep the others from being a ladder.
void LadderSplitter::stop_waiting(const Candidate& candidate) {
  const std::vector<ElementaryStream>& videos = filter_.videos();
  bool lined_up = filter_.complete() && !candidate.awaited[kTopRung];
  for (std::size_t i = 1; i < std::min<std::size_t>(videos.size(), kMaxRungs); ++i) {
    const bool has_begun = candidate.first_packets[i + kTopRung] || height_of(videos[i]) != 0;
    lined_up = lined_up && !(candidate.awaited[i + kTopRung] && has_begun);
  }
  lined_up ? accept(candidate.until) : candidate_.reset();
}

void LadderSplitter::accept(Instant now) {
  Split& split =
      *std::ranges::find(splits_, candidate_->id, [](const Split& each) { return each.segment.id; });
  candidate_.reset();
  if (ladder_.empty() && filter_.videos().size() < 2) return;
  referee_.note_switch_point();
  flaw_ = flaw();
  if (const auto why = refusal()) warn(now, *why);
  if (flaw_ && ladder_.empty()) return;
  split.switch_point = true;
  if (Order order = order_by_height(); order != order_) split.order = order_ = std::move(order);
  if (split.order && !names_.empty() && !std::ranges::is_sorted(order_))
    warn(now,
         fmt::format("the input's pictures are not in order of size; the first --rung, {}, names the largest",
                     names_[0]));
  if (Ladder ladder = describe(); ladder != ladder_) split.ladder = ladder_ = std::move(ladder);
  if (!names_.empty() && names_.size() != filter_.videos().size())
    warn(now,
         fmt::format("--rung names {} rungs, but the input has {}", names_.size(), filter_.videos().size()));
}

std::optional<std::string> LadderSplitter::refusal() const {
  if (filter_.videos().size() < 2) return std::nullopt;
  if (flaw_)
    return fmt::format(
        "the input's programs are no ladder: {}. To choose among them, give `broadcast` --program", *flaw_);
  std::vector<std::string> refused;
  const Order order = order_by_height();
  for (std::size_t place = 0; place < order.size(); ++place) {
    if (referee_.refuses(order[place] + kTopRung)) refused.push_back(name_of(place));
  }
  if (refused.empty()) return std::nullopt;
  return fmt::format(kOutOfLine, fmt::join(refused, " and "));
}

// A track that is labelled, or whose height is not known yet, keeps its place.
LadderSplitter::Order LadderSplitter::order_by_height() const {
  const std::size_t count = std::min<std::size_t>(filter_.videos().size(), kMaxRungs);
  const auto height = [&](std::size_t program) { return height_of(filter_.videos()[program]); };
  if (!labelled_rungs(filter_.videos()).empty()) {
    Order order(count);
    std::iota(order.begin(), order.end(), 0);
    return order;
  }
  Order order = order_;
  std::erase_if(order, [&](std::size_t program) { return program >= count; });
  while (order.size() < count) order.push_back(order.size());
  Order known;
  std::ranges::copy_if(order, std::back_inserter(known), height);
  std::ranges::sort(known, {}, [&](std::size_t program) { return std::pair{-height(program), program}; });
  for (auto next = known.begin(); std::size_t & program : order) {
    if (height(program) != 0) program = *next++;
  }
  return order;
}

std::string LadderSplitter::name_of(std::size_t place) const {
  if (const auto label = labelled_rungs(filter_.videos()); place < label.size()) return label[place];
  return place < names_.size() ? names_[place] : fmt::format("r{}", place);
}

std::optional<std::string> LadderSplitter::flaw() const {
  const std::vector<ElementaryStream>& videos = filter_.videos();
  if (videos.size() > kMaxRungs) return fmt::format("there are more than {}", kMaxRungs);
  for (std::size_t i = 1; i < videos.size(); ++i) {
    if (videos[i].type != videos[0].type)
      return fmt::format("they mix {} and {}", videos[0].codec(), videos[i].codec());
  }
  const auto is_like_first = [&](const ElementaryStream& each) {
    return height_of(each) == height_of(videos[0]);
  };
  if (names_.empty() && labelled_rungs(videos).empty() && std::ranges::all_of(videos, is_like_first) &&
      height_of(videos.front()) != 0)
    return "their pictures have the same size. If they are one show, name each with --rung";
  return std::nullopt;
}

Ladder LadderSplitter::describe() const {
  Ladder ladder = ladder_;
  for (std::size_t i = 0, place = 0; i < order_.size(); ++i, ++place) {
    if (place < ladder.size() && is_audio(ladder[place])) ++place;
    if (place == kMaxRungs) break;
    if (place == ladder.size()) ladder.push_back({name_of(i)});
    if (const int height = height_of(filter_.videos()[order_[i]]); height != 0) ladder[place].height = height;
  }
  if (filter_.has_audio() && ladder.size() < kMaxRungs && std::ranges::none_of(ladder, is_audio))
    ladder.push_back({std::string{kAudioRungName}});
  return ladder;
}

int LadderSplitter::height_of(const ElementaryStream& video) const {
  const ParameterSets* sets = reader_.parameter_sets(video.pid);
  return sets != nullptr && sets->format() ? sets->format()->height : 0;
}

void LadderSplitter::warn(Instant now, std::string warning) {
  if (now < may_warn_) return;
  may_warn_ = now + kWarningPeriod;
  warning_ = std::move(warning);
}

}  // namespace mixcast
