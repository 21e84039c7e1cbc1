#pragma once

#include "origin/archive/archive_reader.h"
#include "origin/join/stitcher.h"

namespace mixcast {

// Passes a recording's clips through a Stitcher, and reads for it what the takes have around each seam.
class Seams {
 public:
  using ClipReader = std::function<Result<Segment>(const Fill&)>;

  // The seams must outlive it. `visit` gets each clip a few hundred clips later.
  Seams(std::span<const Seam> seams, ClipReader read, SegmentVisitor visit,
        joiner::Stamps stamps = joiner::Stamps::kAsRead);

  // Both fail only if `visit` does.
  Result<> add(const Segment& clip);
  Result<> finish() { return pass_on(true); }

  [[nodiscard]] const joiner::Stitcher& stitcher() const { return stitcher_; }

 private:
  // A spare's cuts have numbers of their own, so a number alone does not tell a clip.
  using Key = std::tuple<SegmentId, EventTime, std::size_t>;

  Result<> pass_on(bool ended);
  // Without what cannot be read. That is a loss like any other, which no cut relies on.
  Bytes read(std::span<const Fill> clips);

  std::map<Key, const Seam*> seams_;  // By their first clips.
  ClipReader read_;
  SegmentVisitor visit_;
  joiner::Stitcher stitcher_;
};

// Reads published clips out of turn. It keeps what it has read last, since seams often come close together.
class SegmentCache {
 public:
  explicit SegmentCache(Path folder) : folder_(std::move(folder)) {}

  [[nodiscard]] Result<Segment> read(const Clip& clip);

 private:
  Path folder_;
  std::map<SegmentId, Segment> segments_;
};

}  // namespace mixcast
