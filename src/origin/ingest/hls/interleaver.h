#pragma once

#include "media/stream_reader.h"
#include "origin/ingest/hls/programs.h"
#include "origin/ingest/hls/timetable.h"

namespace mixcast::ingest::hls {

// Makes an encoder's ladder of a lineup's segments. Every frame keeps its bytes and its timestamps. A stream
// is known by its kind and place, since an ad has other PIDs than the show.
//
// Frames go out in the order of their times, so all wait for a track that delivers at its pace, however far
// behind. One that falls silent is not waited for, and what it makes up for later goes out at once.
class Interleaver final : public Muxer {
 public:
  explicit Interleaver(Lineup lineup)
      : lineup_(std::move(lineup)), programs_(lineup_), readers_(lineup_.tracks.size()) {}

  Result<> add(Instant now, Download download) override;
  [[nodiscard]] std::vector<Paced> poll(Instant now) override;
  [[nodiscard]] std::vector<Paced> flush(Instant now) override;
  [[nodiscard]] Instant next_wakeup() const override;
  [[nodiscard]] bool is_empty() const override { return frames_.empty(); }
  [[nodiscard]] bool is_full() const override;

 private:
  struct Frame {
    ElementaryStream stream;  // With its PID in our output.
    AccessUnit unit;
  };

  [[nodiscard]] Duration longest_silence() const { return target_ + Timetable::kReserve; }
  [[nodiscard]] std::vector<Frame> read(const Download& download);
  // Nothing for one that is left out.
  [[nodiscard]] std::optional<ElementaryStream> output_for(std::size_t track, int pid) const;
  void describe(const ElementaryStream& stream);
  void write(Bytes& out, const Frame& frame);

  Lineup lineup_;
  Programs programs_;
  Timetable timetable_;
  std::vector<StreamReader> readers_;                     // By track.
  std::multimap<std::pair<Instant, int>, Frame> frames_;  // By when they are due, and PID.
  std::map<std::size_t, Instant> heard_;                  // When each track last had a segment.
  Instant flows_since_ = kLongAgo;                        // When the packager began, or ended a stall.
  Instant first_heard_ = kNever;
  Duration target_{};
  std::map<int, Instant> latest_;  // Of each PID.
};

}  // namespace mixcast::ingest::hls
