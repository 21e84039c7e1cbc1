#include "lab/check/bad_minutes.h"

#include <algorithm>
#include <utility>
#include "lab/check/excuses.h"

namespace mixcast::lab {
namespace {

constexpr Duration kPiece = 60s;
constexpr Duration kAllowedStart = 4s;
constexpr Duration kOldestGoodAge = 3s;
constexpr Duration kBlank = 1s;
// For so long after a start or a fault, a flaw is put down to that.
constexpr Duration kAftermath = 20s;

bool overlaps(Span span, Span piece, Duration by) {
  return span.from < piece.to && span.to > piece.from &&
         std::min(span.to, piece.to) - std::max(span.from, piece.from) >= by;
}

}  // namespace

bool BadMinutes::played(const Moment& now, std::size_t index, Rung rung) {
  const Publication& segment = now.record.publications.all()[index];
  if (!next_index_) stretch_began_ = now.at;
  broken_ = note_gap(now, index) || broken_;
  rung_ = rung;
  if (segment.empty_in(rung)) return !broken_;

  const Duration age = now.at - segment.born;
  const bool excused = is_excused(now.record.facts, segment) || !is_due(segment) || excuses(segment.born);
  if (excused || broken_) pace_.restart();
  const auto glitch =
      excused ? std::nullopt : pace_.glitch({segment.born, age, now.at <= stretch_began_ + kCatchUp});
  // A joiner's first segments were born before its time began.
  const Duration dated = std::max(segment.born, stretch_began_ + 1us);
  if (glitch) glitches_.push_back({{dated, dated}, glitch > 0s ? Flaw::kStall : Flaw::kJump});
  if (age > kOldestGoodAge && !is_excused(now.record.facts, segment)) {
    if (lateness_.empty() || now.at - lateness_.back().to > kBlank)
      lateness_.push_back({{.from = now.at}, Flaw::kLate});
    lateness_.back().to = now.at;
  }

  if (broken_ && !segment.keyframe) return false;
  const bool resumes = std::exchange(broken_, false) || returning_;
  if (resumes)
    blanks_.push_back({returning_ ? Span{shown_at_, now.at} : Span{shown_born_, segment.born},
                       returning_ ? Flaw::kBlank : Flaw::kSkip});
  returning_ = false;
  shown_at_ = now.at;
  shown_born_ = segment.born;
  return !glitch && !resumes;
}

void BadMinutes::changed(const Moment& now, Change change) {
  if (change == Change::kNarrowed) episodes_.emplace_back(Span{now.at, Duration::max()}, Episode::kNarrowed);
  if (change == Change::kPaused || change == Change::kCutOff)
    episodes_.emplace_back(Span{now.at, Duration::max()}, Episode::kReturning);
  if (change == Change::kRecovered && !episodes_.empty())
    episodes_.back().first.to = std::min(episodes_.back().first.to, now.at + kAftermath);
  if (change == Change::kNarrowed) left_out_.push_back(excused_by_narrowing(now.record.facts, now.at));
  if (change == Change::kPaused || change == Change::kCutOff) hindered_since_ = now.at;
  if (change != Change::kRecovered || !hindered_since_) return;
  left_out_.push_back({*hindered_since_, now.at + kAllowedStart});
  hindered_since_.reset();
  recovered_ = stretch_began_ = now.at;
  returning_ = true;
}

void BadMinutes::finish(const Moment& now, std::optional<Duration> first_picture_at) {
  changed(now, Change::kRecovered);
  blanks_.push_back({{shown_at_, now.at}, Flaw::kBlank});
  std::ranges::copy(excused_births(now.record.facts), std::back_inserter(left_out_));
  std::ranges::sort(left_out_, {}, &Span::from);
  Experience::OfClass& sums = now.tally.experience.classes[now.viewer.audience_class];
  for (const Span part :
       counted({std::min(first_picture_at.value_or(now.at), started_ + kAllowedStart), now.at})) {
    sums.time += part.to - part.from;
    for (Duration from = part.from; from < part.to; from += kPiece) {
      const Span piece{from, std::min(from + kPiece, part.to)};
      const auto flaw = first_flaw(piece);
      if (!flaw) continue;
      sums.bad_time += piece.to - piece.from;
      now.tally.experience.bad_pieces.push_back({flaw->first, now.viewer.number, now.viewer.audience_class,
                                                 piece.to - piece.from, flaw->second,
                                                 episode_at(flaw->first)});
    }
  }
}

bool BadMinutes::excuses(Duration born) const {
  return std::ranges::any_of(left_out_, [&](Span span) { return span.contains(born); });
}

bool BadMinutes::glitched(Span births) const {
  return std::ranges::any_of(counted(births), [&](Span part) {
    return std::ranges::any_of(glitches_, [&](Span glitch) { return overlaps(glitch, part, 0s); });
  });
}

bool BadMinutes::note_gap(const Moment& now, std::size_t index) {
  bool gap = false;
  bool due = false;
  for (std::size_t missing = next_index_.value_or(index); missing < index; ++missing) {
    const Publication& segment = now.record.publications.all()[missing];
    if (segment.empty_in(rung_)) continue;
    gap = true;
    if (!is_due(segment)) continue;
    const Duration dated = std::max(segment.born, stretch_began_ + 1us);
    if (!std::exchange(due, true)) glitches_.push_back({{.from = dated}, Flaw::kSkip});
    glitches_.back().to = dated;
  }
  next_index_ = index + 1;
  return gap;
}

std::vector<Span> BadMinutes::counted(Span span) const {
  std::vector<Span> parts;
  for (const Span gap : left_out_) {
    if (std::min(gap.from, span.to) > span.from) parts.push_back({span.from, std::min(gap.from, span.to)});
    span.from = std::max(span.from, gap.to);
  }
  if (span.to > span.from) parts.push_back(span);
  return parts;
}

std::optional<std::pair<Duration, Flaw>> BadMinutes::first_flaw(Span piece) const {
  std::optional<std::pair<Duration, Flaw>> first;
  for (const auto* spans : {&glitches_, &lateness_, &blanks_}) {
    for (const Flawed& span : *spans) {
      const std::pair own{std::max(span.from, piece.from), span.flaw};
      if (overlaps(span, piece, spans == &blanks_ ? kBlank : 0s)) first = std::min(first.value_or(own), own);
    }
  }
  return first;
}

Episode BadMinutes::episode_at(Duration time) const {
  Episode episode = time < started_ + kAftermath ? Episode::kJoining : Episode::kSteady;
  for (const auto& [span, each] : episodes_) episode = span.contains(time) ? each : episode;
  return episode;
}

}  // namespace mixcast::lab
