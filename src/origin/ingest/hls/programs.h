#pragma once

#include "media/pes_writer.h"
#include "media/program.h"
#include "media/rung_label.h"
#include "origin/ingest/hls/lineup.h"

namespace mixcast::ingest::hls {

// Writes the MPEG-TS of a lineup. Each variant is a program under its own number, and all share the other
// streams. The tables name the rungs, and so fix their order.
class Programs {
 public:
  explicit Programs(const Lineup& lineup, Rungs rungs = Rungs::kReceived);

  [[nodiscard]] static int video_pid(std::size_t variant) { return 0x100 + static_cast<int>(variant); }
  // All variants are taken to have the same codec.
  void set_video_type(int type);
  // Adds one that the programs share, or changes the one with its PID.
  void set_shared(const ElementaryStream& stream);

  // The tables go before the first keyframe of each moment, and after any change.
  void add_pes(Bytes& out, int pid, const PesPacket& pes);
  void add_section(Bytes& out, int pid, ByteView section);
  // Passes on that packets of that PID are missing here.
  void skip_packet(int pid) { counters_[pid] = (counters_[pid] + 1) % 16; }

 private:
  void add_tables(Bytes& out);

  std::vector<int> numbers_;
  Bytes label_;
  int video_type_ = 0x1b;
  std::map<int, ElementaryStream> shared_;  // By PID.
  std::map<int, int> counters_;             // Likewise.
  std::optional<std::int64_t> moment_;      // The PTS of the latest keyframe.
  int version_ = 0;
  bool has_changed_ = true;
};

}  // namespace mixcast::ingest::hls
