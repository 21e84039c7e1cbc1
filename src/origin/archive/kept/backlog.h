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
  // A frame with the same picture and sound as one of the input. It is valid until forget().
  struct Twin {
    const FrameIndex* among = nullptr;
    const VideoFrame* frame = nullptr;
    Duration skew{};        // How much later it was born,
    std::int64_t step = 0;  // and stamped.
  };

  // In any order, but a frame that lies in two segments is known only if those come in theirs.
  void add(const Segment& segment);
  // Call it before a round of questions, and forget() after that.
  void sort();
  void forget();

  // Of those that were born at about the same time: one with its timestamp if there is any, and the nearest.
  [[nodiscard]] std::optional<Twin> twin_of(const VideoFrame& frame, Duration offset) const;
  // One that was born far from it counts only with its timestamp, and during that reading. At any other time
  // it is the same video shown again.
  [[nodiscard]] bool has_far_twin(const VideoFrame& frame, Duration offset, Reading reading) const;
  // Whether the recording has no break around that time.
  [[nodiscard]] bool covers(Duration born) const;

 private:
  struct Chain {
    SegmentId last = 0;
    FrameIndex index;
  };

  std::list<Chain> chains_;  // The one that grew last is first.
  std::unordered_multimap<std::uint64_t, Twin> by_picture_;
  boost::icl::interval_set<std::int64_t> births_;
};

// One unbroken stretch of input, and what of it has been found in the archive. Frames are counted from 1.
//
// In a loop or a still, many frames are alike. A stored one then stands only for the one that fits it best.
// In doubt a frame counts as missing, which only costs room: an export leaves out what it has already.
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
  struct Read {
    std::int64_t count = 0;
    VideoFrame frame;
    std::size_t reading = 0;
    bool missing = true;
  };

  [[nodiscard]] Reading reach_of(const Read& read) const;
  // Of the frame at that place in read_.
  [[nodiscard]] bool is_itself(std::ptrdiff_t at, const StoredFrames::Twin& twin) const;
  [[nodiscard]] bool has_other_start(std::ptrdiff_t at, const StoredFrames::Twin& twin) const;
  [[nodiscard]] bool has_rival(std::ptrdiff_t at, const StoredFrames::Twin& twin) const;
  void forget_found();

  bool alone_;
  bool is_source_;
  std::vector<Reading> readings_;
  std::int64_t last_dts_ = 0;
  FrameIndex index_;  // Of the last frame, which may still grow.
  std::int64_t frames_ = 0;
  std::int64_t last_found_ = 0;
  std::deque<Read> read_;  // The latest, the missing ones, and those around them.
  boost::icl::interval_set<std::int64_t> same_encoder_;  // Births near a frame that was found.
};

}  // namespace mixcast
