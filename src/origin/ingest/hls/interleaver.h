#pragma once

#include "origin/ingest/hls/programs.h"
#include "origin/ingest/hls/sound_choice.h"
#include "origin/ingest/hls/timetable.h"

namespace mixcast::ingest::hls {

// Makes an encoder's ladder of a lineup's segments. Every frame keeps its bytes and its timestamps.
//
// Frames go out in the order of their times, so all wait for a track that delivers at its pace, however far
// behind. One that falls silent is not waited for, and what it makes up for later goes out at once.
class Interleaver final : public Muxer {
 public:
  explicit Interleaver(const Lineup& lineup);

  Result<> add(Instant now, Download download) override;
  [[nodiscard]] std::vector<Paced> poll(Instant now) override;
  [[nodiscard]] std::vector<Paced> flush(Instant now) override;
  [[nodiscard]] Duration advance() const override { return timetable_.advance(); }
  [[nodiscard]] std::size_t held(std::size_t track) const override { return held_[track].size(); }
  [[nodiscard]] std::vector<Begun> begun(std::size_t track) const override;
  [[nodiscard]] Instant next_wakeup() const override;
  [[nodiscard]] bool is_empty() const override { return frames_.empty(); }
  [[nodiscard]] bool is_full() const override;

 private:
  // Times that frames are due at are the timetable's.
  struct Turn {
    Instant due;
    int pid = 0;
    std::size_t track = 0;

    auto operator<=>(const Turn&) const = default;
  };
  struct Held {
    Begun out;
    std::size_t waiting = 0;  // Frames.
  };
  struct Waiting {
    Frame frame;
    Held* segment = nullptr;
  };
  struct Latest {
    Instant due;
    int part = 0;
  };

  [[nodiscard]] Duration longest_silence() const { return target_ + Timetable::kReserve; }
  // No frame after a jump of the timestamps may be due before this, so that none overtakes one from before.
  [[nodiscard]] Instant beginning_of(const Timetable::Anchor& anchor);
  void enqueue(std::vector<Frame> frames, const Timetable::Anchor& anchor, Duration duration, Held& segment);
  void let_go(std::size_t track);
  void describe(const ElementaryStream& stream);
  void write(Bytes& out, const Frame& frame);

  std::size_t variants_;
  Programs programs_;
  Timetable timetable_;
  std::vector<SegmentReader> readers_;  // By track.
  std::multimap<Turn, Waiting> frames_;
  std::vector<std::deque<Held>> held_;    // By track.
  std::map<int, SoundChoice> sounds_;     // By PID.
  std::map<std::size_t, Instant> heard_;  // When each track last had a segment.
  Instant flows_since_ = kLongAgo;        // When the packager began, or ended a stall.
  Instant first_heard_ = kNever;
  Duration target_{};
  std::map<std::pair<std::size_t, int>, Latest> latest_;  // By track and PID.
  std::map<int, Instant> beginnings_;                     // Of the latest parts.
};

}  // namespace mixcast::ingest::hls
