#include "protocol/tracking/numbering.h"

#include <algorithm>

namespace mixcast {
namespace {

// All count milliseconds. The first period begins on the last day of 2025, and any earlier time is in it too.
constexpr SegmentId kFirstPeriod = 17'672 * kTermSpan;
constexpr SegmentId kPeriod = 25h / 1ms;
// A multiple of 2, 3, 4, 6 and 8 servers, so that each range belongs to one server's terms alone.
constexpr SegmentId kStride = 48 * kTermSpan;
// Three years, so that term 1 lies above all that term 0 can have used.
constexpr SegmentId kElectedLead = 1'000 * kTermSpan;
// More than an origin numbers between two looks.
constexpr SegmentId kMargin = 1'000'000;

constexpr SegmentId first_range_of(Term term) { return kFirstPeriod + kElectedLead + term * kTermSpan; }

static_assert(kPeriod < kTermSpan - kMargin);
static_assert(2 * (first_range_of(kLastTerm) + 24h * 365 * 65 / 1ms / kPeriod * kStride) < SegmentId{1} << 48,
              "editions fit 48 bits until 2090");

}  // namespace

SegmentId number_limit(EventTime time, Term term) {
  const SegmentId clock = time.time_since_epoch() / 1ms;
  if (term == 0) return clock;
  const SegmentId periods = std::max<SegmentId>(clock - kFirstPeriod, 0) / kPeriod;
  return first_range_of(term) + periods * kStride + (clock - kFirstPeriod - periods * kPeriod);
}

EventTime limit_reaches(SegmentId number, Term term) {
  if (term == 0) return EventTime{number * 1ms};
  const SegmentId beyond = number - first_range_of(term);
  const SegmentId periods = std::max<SegmentId>(beyond, 0) / kStride;
  return EventTime{(kFirstPeriod + periods * kPeriod + std::min(beyond - periods * kStride, kPeriod)) * 1ms};
}

bool is_at_end_of_range(SegmentId number, Term term) {
  return term != 0 && number >= first_range_of(term) && number % kTermSpan >= kTermSpan - kMargin;
}

}  // namespace mixcast
