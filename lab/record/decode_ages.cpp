#include "lab/record/decode_ages.h"

namespace mixcast::lab {
namespace {

std::vector<Histogram> histograms(std::size_t count, Duration step = 1ms) {
  return std::vector(count, Histogram{step, kMaxAge});
}

template <typename T>
void merge_each(std::vector<T>& into, const std::vector<T>& from) {
  for (std::size_t i = 0; i < into.size(); ++i) into[i].merge(from[i]);
}

}  // namespace

void DecodeAges::Parts::merge(const Parts& other) {
  count += other.count;
  filling += other.filling;
  disk += other.disk;
  flight += other.flight;
  for (std::size_t i = 0; i < held_up.size(); ++i) held_up[i] += other.held_up[i];
}

DecodeAges::DecodeAges(const RunFacts& facts)
    : by_keyframe(histograms(2)),
      by_phase(histograms(kPhaseNames.size())),
      by_region(histograms(facts.regions)),
      by_class(histograms(facts.classes.size())),
      by_second(histograms(facts.duration / 1s + 1, 10ms)),
      parts_by_ms(kMaxAge / 1ms + 1) {}

void DecodeAges::add(const Sample& sample, const Publication& segment, const ViewerFacts& viewer,
                     Phase phase) {
  const Duration age = sample.age;
  by_keyframe[segment.keyframe ? 1 : 0].add(age);
  by_phase[static_cast<std::size_t>(phase)].add(age);
  by_region.at(viewer.region).add(age);
  by_class.at(viewer.audience_class).add(age);
  by_second.at(segment.born / 1s).add(age);

  Parts parts{
      .count = 1, .filling = segment.filled - segment.born, .disk = segment.published - segment.filled};
  parts.flight = std::max<Duration>(sample.flight - parts.filling - parts.disk, 0ms);
  parts.held_up.at(static_cast<std::size_t>(sample.holdup)) = age - parts.filling - parts.disk - parts.flight;
  parts_by_ms.at(age / 1ms).merge(parts);
}

void DecodeAges::merge(const DecodeAges& other) {
  merge_each(by_keyframe, other.by_keyframe);
  merge_each(by_phase, other.by_phase);
  merge_each(by_region, other.by_region);
  merge_each(by_class, other.by_class);
  merge_each(by_second, other.by_second);
  merge_each(parts_by_ms, other.parts_by_ms);
}

Histogram DecodeAges::all() const {
  Histogram sum = by_keyframe[0];
  sum.merge(by_keyframe[1]);
  return sum;
}

DecodeAges::Parts DecodeAges::parts_from(Duration least) const {
  Parts sum;
  for (std::size_t ms = least / 1ms; ms < parts_by_ms.size(); ++ms) sum.merge(parts_by_ms[ms]);
  return sum;
}

}  // namespace mixcast::lab
