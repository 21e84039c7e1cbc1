#pragma once

#include <map>

#include "lab/check/viewer_judge.h"
#include "lab/report/report.h"

namespace mixcast::lab {

inline constexpr SegmentId kLastSegment = 599;

// One minute of ten segments a second, numbered from 0, and one viewer who does all right until a test
// changes its story.
class Story {
 public:
  Story() {
    for (SegmentId id = 0; id <= kLastSegment; ++id) {
      published.push_back({.segment = id,
                           .born = born(id),
                           .filled = born(id),
                           .published = born(id) + 5ms,
                           .offset = 188 * static_cast<std::size_t>(id),
                           .size = 188,
                           .keyframe = id % 10 == 0,
                           .fingerprint = output(id).fingerprint});
      add(born(id) + 300ms, Decoded{id});
      add(born(id) + facts.delay, output(id));
    }
  }

  static Duration born(SegmentId id) { return id * 100ms; }
  static Output output(SegmentId id) { return {id, 188, static_cast<Fingerprint>(id + 1000)}; }

  void add(Duration at, const Observation& observation) { seen.emplace(at, observation); }
  void omit(SegmentId from, SegmentId to) {
    const auto among = [=](const auto* event) {
      return event && from <= event->segment && event->segment <= to;
    };
    std::erase_if(seen, [&](const auto& entry) {
      return among(std::get_if<Output>(&entry.second)) || among(std::get_if<Decoded>(&entry.second));
    });
  }
  void skip(SegmentId from, SegmentId to) {
    omit(from, to);
    for (SegmentId id = from; id <= to; ++id) add(born(id) + facts.delay, Skipped{id, id});
  }
  void play_at_age(SegmentId from, SegmentId to, Duration age) {
    omit(from, to);
    for (SegmentId id = from; id <= to; ++id) add(born(id) + age, output(id));
  }
  // The viewer says nothing meanwhile, and then skips what it has missed.
  void pause(Span span) {
    const Skipped missed{(span.from - facts.delay) / 100ms, span.to / 100ms};
    omit(missed.from, missed.to);
    add(span.from, Change::kPaused);
    add(span.to, Change::kRecovered);
    add(span.to + 1ms, missed);
  }

  [[nodiscard]] Json report() const {
    Record record(facts, 1);
    for (const Publication& segment : published) record.publications.add(segment);
    record.superseded = superseded;
    record.archives = archives;
    ViewerJudge judge(record, viewer, 0s);
    for (const auto& [at, observation] : seen) judge.observe(record.tallies[0], at, observation);
    judge.finish(record.tallies[0], facts.duration);
    return make_report(record, sum_up(record));
  }
  // The names of the broken promises.
  [[nodiscard]] std::string broken() const {
    std::string names;
    const Json counts = report()["violations"];
    for (const auto& [name, count] : counts.items()) {
      if (count != 0) names += (names.empty() ? "" : " ") + name;
    }
    return names;
  }
  [[nodiscard]] ArchiveListing archive(Span run, SegmentId from, SegmentId to) const {
    ArchiveListing listing{.started = run.from, .listed = run.to};
    for (SegmentId id = from; id <= to; ++id) listing.entries.push_back({id, 188, output(id).fingerprint});
    return listing;
  }

  RunFacts facts{.mode = Mode::kProcesses, .viewers = 1, .duration = 60s, .delay = 1s};
  ViewerFacts viewer;
  std::vector<Publication> published;
  std::map<SegmentId, Publication> superseded;
  std::multimap<Duration, Observation> seen;
  std::vector<ArchiveListing> archives;
};

}  // namespace mixcast::lab
