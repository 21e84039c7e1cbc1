#include "lab/check/excuses.h"

#include <algorithm>

namespace mixcast::lab {
namespace {

constexpr Duration kOverloadGrace = 15s;
constexpr Duration kFailoverGrace = 3s;

bool overlap(Span a, Span b) { return a.from <= b.to && b.from <= a.to; }

Span with_aftermath(Span overload) { return {overload.from, overload.to + kOverloadGrace}; }

std::vector<Span> intersect(const std::vector<Span>& first, const std::vector<Span>& second) {
  std::vector<Span> common;
  for (const Span& a : first) {
    for (const Span& b : second) {
      if (overlap(a, b)) common.push_back({std::max(a.from, b.from), std::min(a.to, b.to)});
    }
  }
  return common;
}

std::vector<Span> trackerless(const RunFacts& facts) {
  if (facts.tracker_outages.empty()) return {};  // The only tracker is the origin's own.
  std::vector<Span> outages{{Duration::zero(), facts.duration}};
  for (const auto& of_tracker : facts.tracker_outages) outages = intersect(outages, of_tracker);
  return outages;
}

// Stops at the first span for which `visit` returns true, and tells whether there was one.
bool find_excuse(const RunFacts& facts, const auto& visit) {
  const auto failover = [&](Duration at) { return visit(Span{at - kOriginGrace, at + kFailoverGrace}); };
  const auto outage = [&](Span span) {
    return visit(Span{span.from - kOriginGrace, span.to + kOriginGrace});
  };
  const auto overload = [&](Span span) {
    return visit(span) || visit(Span{span.from - facts.delay, span.to - facts.delay});
  };
  return std::ranges::any_of(facts.failovers, failover) ||
         std::ranges::any_of(facts.origin_outages, outage) ||
         (facts.overload && overload(with_aftermath(*facts.overload)));
}

}  // namespace

bool is_excused(const RunFacts& facts, const Publication& segment) {
  return segment.written_late ||
         find_excuse(facts, [&](Span births) { return births.contains(segment.born); });
}

std::vector<Span> excused_births(const RunFacts& facts) {
  std::vector<Span> all;
  find_excuse(facts, [&](Span births) {
    all.push_back(births);
    return false;
  });
  return all;
}

Span excused_by_narrowing(const RunFacts& facts, Duration at) {
  return {at - 1s, at + facts.keyframe_interval + 2s};
}

Duration tracker_up_from(const RunFacts& facts, Duration at) {
  for (const Span& outage : trackerless(facts)) {
    if (outage.contains(at)) return outage.to;
  }
  return at;
}

std::vector<Span> service_outages(const RunFacts& facts) {
  std::vector<Span> outages = trackerless(facts);
  outages.insert(outages.end(), facts.origin_outages.begin(), facts.origin_outages.end());
  std::ranges::sort(outages, {}, &Span::from);
  return outages;
}

Duration overloaded_time(const RunFacts& facts, Span span) {
  if (!facts.overload) return 0s;
  const auto common = intersect({span}, {with_aftermath(*facts.overload)});
  return common.empty() ? 0s : common[0].to - common[0].from;
}

bool is_calm(const RunFacts& facts, Span span) {
  if (facts.overload && overlap(span, with_aftermath(*facts.overload))) return false;
  return std::ranges::none_of(service_outages(facts), [span](Span outage) {
    return overlap(span, {outage.from, outage.to + kOriginGrace});
  });
}

}  // namespace mixcast::lab
