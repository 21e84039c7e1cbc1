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
  std::vector<Span> outages{{Duration::zero(), facts.duration}};
  for (const auto& of_tracker : facts.tracker_outages) outages = intersect(outages, of_tracker);
  return outages;
}

}  // namespace

bool is_excused(const RunFacts& facts, const Publication& segment) {
  const Duration born = segment.born;
  const auto near_failover = [born](Duration at) {
    return Span{at - kOriginGrace, at + kFailoverGrace}.contains(born);
  };
  if (segment.written_late || std::ranges::any_of(facts.failovers, near_failover)) return true;
  if (facts.overload) {
    const Span overload = with_aftermath(*facts.overload);
    if (overload.contains(born) || overload.contains(born + facts.delay)) return true;
  }
  return std::ranges::any_of(facts.origin_outages, [born](Span outage) {
    return Span{outage.from - kOriginGrace, outage.to + kOriginGrace}.contains(born);
  });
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
