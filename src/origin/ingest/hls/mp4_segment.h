#pragma once

#include <string>

#include "base/bytes.h"
#include "base/result.h"
#include "base/units.h"

namespace mixcast::ingest::hls {

// An init segment and a segment of fMP4 (ISO/IEC 14496-12), as far as its tables say what it holds.
class Mp4Segment {
 public:
  // Fails if it ends before what its boxes announce.
  static Result<Mp4Segment> read(ByteView file);

  // How long before its decoding time a picture is shown, at most. MPEG-TS cannot say that.
  [[nodiscard]] Duration earliest_showing() const;
  // Makes every picture of that same `file` show later. Returns by how many seconds.
  double show_later(ByteSpan file, Duration by) const;
  // What MPEG-TS that was made of it lacks, in words. Empty if it has every frame.
  [[nodiscard]] std::string lacking_in(ByteView packets) const;

 private:
  struct Track {
    std::uint32_t id = 0;
    std::uint32_t ticks_per_second = 0;
    std::string handler;
    std::string codec;
    std::uint64_t samples = 0;
    std::vector<std::size_t> offsets;  // Where the file has its samples' composition offsets.
    std::int64_t least_offset = 0;
  };

  // False if the last is cut short.
  bool read_boxes(ByteView file, ByteView boxes, int depth);
  void read_box(ByteView file, std::string_view type, ByteView body);
  void read_run(ByteView file, ByteView body);
  [[nodiscard]] const Track* video() const;

  std::vector<Track> tracks_;
  std::size_t current_ = 0;
  bool awaits_data_ = false;
};

}  // namespace mixcast::ingest::hls
