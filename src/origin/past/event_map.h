#pragma once

#include "origin/past/stretches.h"

namespace mixcast::past {

// Where the keyframes of an archive's last event lie, so that the video between two of them takes one short
// read, however long the event is.
class EventMap {
 public:
  struct Keyframe {
    EventTime born;
    SegmentId number = 0;
    std::size_t stretch = 0;
  };
  struct Reading {
    std::vector<Segment> segments;  // After a hole they go on with a keyframe.
    bool is_whole = true;
  };

  enum class Runs { kAll, kFree };

  // `before` saves reading again the chunks that the archive's index lacks.
  [[nodiscard]] static Result<EventMap> read(const Path& folder, const EventMap& before, Runs served);

  // Nothing if the archive is empty.
  [[nodiscard]] const std::optional<Catalog::Entry>& event() const { return event_; }
  [[nodiscard]] SegmentId lowest() const { return lowest_; }
  [[nodiscard]] bool has_beginning() const { return has_beginning_; }
  // Whether it has ended, and all of it is here.
  [[nodiscard]] bool is_closed() const { return is_closed_; }
  // In the order of play, which is that of their births.
  [[nodiscard]] const std::vector<Keyframe>& keyframes() const { return keyframes_; }
  // The place of the first that is born then or later.
  [[nodiscard]] std::size_t keyframe_from(EventTime time) const;
  // From one keyframe to just before another, or with keyframes().size() to the end.
  [[nodiscard]] Reading read_between(std::size_t first, std::size_t end) const;

 private:
  [[nodiscard]] SegmentId beginning_of(std::size_t stretch) const;
  void add_chunk(ChunkSummary chunk, const EventMap& before);
  [[nodiscard]] std::map<SegmentId, Segment> read_numbers(SegmentId first, SegmentId last) const;

  std::optional<Catalog::Entry> event_;
  SegmentId lowest_ = 0;
  bool has_beginning_ = false;
  bool is_closed_ = false;
  std::vector<Stretch> stretches_;
  std::map<std::string, ChunkSummary> chunks_;  // By path. Each has all its keyframes.
  std::vector<Keyframe> keyframes_;
};

}  // namespace mixcast::past
