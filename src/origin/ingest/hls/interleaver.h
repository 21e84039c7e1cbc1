#pragma once

#include "media/stream_reader.h"
#include "origin/ingest/hls/programs.h"
#include "origin/ingest/hls/timetable.h"

namespace mixcast::ingest::hls {

// Makes an encoder's ladder of a lineup's segments. Every frame keeps its bytes and its timestamps. A stream
// is known by its kind and place, since an ad has other PIDs than the show.
//
// Frames go out in the order of their times, so all wait for a track that is late, but only for a while.
class Interleaver final : public Muxer {
 public:
  explicit Interleaver(Lineup lineup)
      : lineup_(std::move(lineup)), programs_(lineup_), readers_(lineup_.tracks.size()) {}

  Result<> add(Instant now, Download download) override;
  [[nodiscard]] Bytes poll(Instant now) override;
  [[nodiscard]] Bytes flush(Instant now) override;
  [[nodiscard]] Instant next_wakeup() const override;
  [[nodiscard]] bool is_empty() const override { return frames_.empty(); }
  [[nodiscard]] bool is_full() const override;

 private:
  struct Frame {
    ElementaryStream stream;  // With its PID in our output.
    AccessUnit unit;
  };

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
  Instant flows_since_ = kLongAgo;                        // When a segment last found no frames waiting.
  std::map<int, Instant> latest_;                         // Of each PID.
};

}  // namespace mixcast::ingest::hls
