#pragma once

#include <map>

#include "media/program.h"
#include "media/track_reader.h"

namespace mixcast {

// What one TS packet was, and what it brought to light.
struct PacketReading : UnitEvents {
  PacketIndex index = 0;
  const ElementaryStream* track = nullptr;  // Null if no PMT lists its PID.
  bool is_table = false;                    // Part of the PAT or of a PMT.
  bool tables_changed = false;              // The programs or their tracks differ from now on.
  // Until a PMT has come, the id of its PES stream tells.
  ElementaryStream::Kind kind = ElementaryStream::Kind::kOther;
  bool is_video = false;     // Of any program.
  ByteView elementary;       // Its payload, less any part of a PES header.
  bool follows_gap = false;  // Packets of its track are missing just before it.
  bool is_repeat = false;    // It was sent twice, and adds nothing.
  bool spoils_pes = false;   // It shows that a PES packet lacks part of its stated length.
};

// Reads MPEG-TS (ISO/IEC 13818-1) into programs, tracks and whole access units. It may begin at any packet,
// changes nothing, and takes any bytes.
//
// Pictures are delimited by their NAL units and audio frames by their headers, so a unit may span PES packets
// or share one. A picture is finished only when the next one begins. Those who cannot wait that long get its
// head twice before: see UnitEvents.
class StreamReader {
 public:
  // The result is valid until the next call. Its units may be moved from.
  PacketReading& add(const TsPacket& packet);
  // Hands over the unfinished units, at the end or before a skip. Tables, parameter sets and the timeline
  // stay.
  [[nodiscard]] std::vector<AccessUnit> flush();
  // The same for one track.
  [[nodiscard]] UnitEvents flush(int pid);

  [[nodiscard]] const ProgramTables& tables() const { return tables_; }
  // The main program's first video track. Where the tables name none, it is the first PID that looks like
  // one.
  [[nodiscard]] std::optional<int> video_pid() const { return video_pid_; }
  // The newest of a video track, with its picture size. Null if there is no such track.
  [[nodiscard]] const ParameterSets* parameter_sets(int pid) const;
  // Where the earliest PES packet begins that may yet prove to open a keyframe, in any video track.
  [[nodiscard]] std::optional<PacketIndex> unjudged_from() const;
  [[nodiscard]] PacketIndex packets() const { return packets_; }

 private:
  void follow_tables();
  void guess_track(const TsPacket& packet);

  ProgramTables tables_;
  std::map<int, TrackReader> tracks_;  // By PID.
  StreamTimeline timeline_;
  std::optional<int> video_pid_;
  PacketIndex packets_ = 0;
  PacketReading reading_;
};

// All units of a run of TS packets, each track's in order.
[[nodiscard]] std::vector<AccessUnit> read_units(ByteView media);

}  // namespace mixcast
