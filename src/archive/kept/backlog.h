#pragma once

#include <boost/icl/interval_set.hpp>
#include <deque>
#include <list>
#include <unordered_map>

#include "base/segment.h"
#include "media/frame_index.h"

// Which frames of a server's input are not in its archive. Both classes own no file, clock or thread.
namespace mixcast {

// The births between which a server read timestamps that never stepped back, and so each of them only once.
struct Reading {
  Duration from;
  Duration to;
};

// The frames that have reached the archive lately, be they own segments or copies.
class StoredFrames {
 public:
  // In any order, but a frame that lies in two segments is known only if those come in theirs.
  void add(const Segment& segment);
  // Call it before a round of has(), and forget() after that.
  void sort();
  void forget();

  // The same picture and sound, at about the same time, or at the same timestamp during that reading. At any
  // other time it is the same video shown again.
  [[nodiscard]] bool has(const VideoFrame& frame, Duration offset, Reading reading) const;
  // Whether the recording has no break around that time.
  [[nodiscard]] bool covers(Duration born) const;

 private:
  struct Chain {
    SegmentId last = 0;
    FrameIndex index;
  };

  std::list<Chain> chains_;  // The one that grew last is first.
  std::unordered_multimap<std::uint64_t, const VideoFrame*> by_picture_;
  boost::icl::interval_set<std::int64_t> births_;
};

// One unbroken stretch of input, less what has been found in the archive. Frames are counted from 1.
class Backlog {
 public:
  // So many frames are kept on either side of one that is missing. They show an export its place.
  static constexpr std::int64_t kContext = 32;

  // `alone`: there are no partners, and so no second encoder.
  // `is_source`: all that is stored from now on comes from this input, however that is dated.
  explicit Backlog(bool alone, bool is_source = false) : alone_(alone), is_source_(is_source) {}

  // Returns the count of frames so far.
  std::int64_t add(ByteView media, Duration born, bool keyframe);
  // `offset` turns our births into the archive's. Frames born before `settled` have had time to be published.
  void strike_off(const StoredFrames& stored, Duration offset, Duration settled);

  // Whether a missing frame, born before `due`, is among these or has one of them as its context.
  [[nodiscard]] bool needs(std::int64_t first, std::int64_t last, Duration due = Duration::max()) const;
  // Whether the archive has a frame from beyond the context of that one.
  [[nodiscard]] bool is_passed(std::int64_t frame) const { return last_found_ > frame + kContext; }
  [[nodiscard]] std::int64_t frames() const { return frames_; }

 private:
  struct Missing {
    std::int64_t count = 0;
    VideoFrame frame;
    std::size_t reading = 0;
  };

  bool alone_;
  bool is_source_;
  std::vector<Reading> readings_;
  std::int64_t last_dts_ = 0;
  FrameIndex index_;  // Of the last frame, which may still grow.
  std::int64_t frames_ = 0;
  std::int64_t last_found_ = 0;
  std::deque<Missing> missing_;
  boost::icl::interval_set<std::int64_t> same_encoder_;  // Births near a frame that was found.
};

}  // namespace mixcast
