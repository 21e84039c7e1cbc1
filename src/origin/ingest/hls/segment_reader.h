#pragma once

#include "media/stream_reader.h"
#include "origin/ingest/hls/download.h"
#include "origin/ingest/hls/lineup.h"

namespace mixcast::ingest::hls {

struct Frame {
  ElementaryStream stream;  // With its PID in our output.
  AccessUnit unit;
  std::size_t track = 0;
  bool lacks_packets = false;
};

// Reads the frames of one track's segments that our output wants. A stream is known by its kind and place,
// since an ad has other PIDs than the show. The variants' inner audio has the same PIDs in all of them.
class SegmentReader {
 public:
  SegmentReader(const Lineup& lineup, std::size_t track)
      : track_(track), own_(lineup.tracks[track]), has_inner_audio_(lineup.has_inner_audio) {}

  [[nodiscard]] std::vector<Frame> read(const Download& download);

 private:
  // Nothing for one that is left out.
  [[nodiscard]] std::optional<ElementaryStream> output_for(int pid) const;

  std::size_t track_;
  Track own_;
  bool has_inner_audio_;
  StreamReader reader_;
};

}  // namespace mixcast::ingest::hls
