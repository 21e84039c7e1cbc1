#include "lab/check/exact.h"

#include "base/term.h"
#include "lab/check/excuses.h"

namespace mixcast::lab {
namespace {

// The longest that an origin waits for a partner's disk.
constexpr Duration kBeingCopied = 500ms;

void origin_broke(Violations& violations, Duration at, std::string cause) {
  violations.add(Promise::kExact, {.at = at, .cause = std::move(cause)});
}

// A segment is on both disks before its `published` line, and a successor cannot tell whether that came. So
// the stream may go on after those that a fault caught in between.
std::size_t end_at_takeover(const Record& record, const Publication& last) {
  std::size_t end = last.offset + last.size;
  for (SegmentId id = last.segment + 1; record.unannounced.contains(id); ++id) {
    const Publication& stored = record.unannounced.at(id);
    const auto caught_it = [&](const TakeoverCost& fault) {
      return fault.cause != "origin_handover" && std::chrono::abs(fault.at - stored.born) <= kBeingCopied;
    };
    if (stored.offset != end || std::ranges::none_of(record.takeovers, caught_it)) break;
    end += stored.size;
  }
  return end;
}

void check_segment(const Record& record, const Publication& segment, const Publication* before,
                   Violations& violations) {
  const auto broke = [&](std::string_view how) {
    origin_broke(violations, segment.published, fmt::format("segment {} {}", segment.segment, how));
  };
  if (!segment.is_input) return broke("is not the input");
  if (!before || !before->is_input) return;
  // A successor may publish again what it did not know to have been published.
  if (is_new_term(before->segment, segment.segment) ? segment.offset > end_at_takeover(record, *before)
                                                    : segment.offset != before->offset + before->size) {
    broke("does not begin where the one before it ended");
  }
}

void check_run(const Record& record, Span run, Violations& violations) {
  const Duration allowance = record.facts.keyframe_interval + kOriginGrace;
  // Without a tracker an origin has no safe number, so it may publish late. It may leave out no more for
  // that.
  const Duration tracker_up = tracker_up_from(record.facts, run.from);
  Duration excused_until = tracker_up + allowance;
  const Publication* before = nullptr;
  for (const Publication& segment : record.publications.all()) {
    if (segment.published < run.from || (segment.published > run.to && run.to < record.facts.duration))
      continue;
    if (!before && segment.born > run.from + allowance) {
      origin_broke(violations, segment.published, "left out more than the wait for a keyframe");
    }
    if (!before && tracker_up > run.from && segment.published > excused_until) {
      origin_broke(violations, segment.published, "waited on after a tracker was back");
    }
    check_segment(record, segment, before, violations);
    before = &segment;
    excused_until = segment.filled + kOriginGrace;
  }
  if (excused_until < run.to) origin_broke(violations, excused_until, "publishes nothing though it runs");
}

}  // namespace

void ExactChecker::skipped(const Skipped& skip) {
  if (last_ == nullptr) return;
  if (!skips_.empty() && skips_.back().to + 1 == skip.from) {
    skips_.back().to = skip.to;
  } else {
    skips_.push_back(skip);
  }
}

void ExactChecker::played(const Moment& now, const Output& output, const Publication& original,
                          std::optional<std::size_t> index) {
  if (original.in(output.rung) != Publication::Content{output.size, output.fingerprint} ||
      (!index && !original.is_input)) {
    now.broke(Promise::kExact, "played wrong bytes for segment {}", output.segment);
  }
  if (last_ == nullptr && !original.keyframe)
    now.broke(Promise::kExact, "began with segment {}, which is no keyframe", output.segment);
  if (std::exchange(rung_, output.rung) != output.rung && last_ != nullptr && !original.keyframe)
    now.broke(Promise::kExact, "changed its rung at segment {}, which is no switch point", output.segment);
  if (last_ != nullptr && is_new_term(last_->segment, original.segment) &&
      original.offset < last_->offset + last_->size)
    now.broke(Promise::kExact, "played a moment again, as segment {}", output.segment);
  const std::size_t place = index ? *index : now.record.publications.count_below(original.segment);
  if (last_ != nullptr) check_gap(now, next_, place);
  if (last_ == nullptr || original.segment > last_->segment) last_ = &original;
  next_ = std::max(next_, index ? place + 1 : place);
  skips_.clear();
}

void ExactChecker::check_gap(const Moment& now, std::size_t from, std::size_t to) const {
  for (std::size_t index = from; index < to; ++index) {
    const SegmentId segment = now.record.publications.all()[index].segment;
    const auto covers = [segment](const Skipped& skip) { return skip.from <= segment && segment <= skip.to; };
    if (std::ranges::none_of(skips_, covers)) {
      return now.broke(Promise::kExact, "neither played segment {} nor reported it as skipped", segment);
    }
  }
}

void check_published_is_input(const Record& record, Violations& violations) {
  Duration started{};
  for (const Span& outage : record.facts.origin_outages) {
    check_run(record, {started, outage.from}, violations);
    started = outage.to;
  }
  check_run(record, {started, record.facts.duration}, violations);
}

}  // namespace mixcast::lab
