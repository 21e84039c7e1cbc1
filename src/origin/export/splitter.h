#pragma once

#include <set>

#include "base/segment.h"
#include "media/program.h"
#include "origin/export/timeline.h"

namespace mixcast {

// Splits archived MPEG-TS into tracks, each a transport stream of its own on one unbroken timeline.
//
// A track is "the first video" or "the second sound", whichever PID each encoder gave it. FFmpeg picks its
// streams by PID in the first seconds of an input, so it needs this to see a backup encoder, or sound that
// begins late.
class Splitter {
 public:
  struct Track {
    ElementaryStream stream;  // As it first came.
    int ordinal = 0;          // Among those of its kind.
    Bytes output;             // For the caller to take.
    std::int64_t pes_packets = 0;
    std::set<int> aac_formats;  // A file can describe only one.
    int counter = 0;            // The continuity counter of its last packet,
    std::optional<EventTime>
        unbroken_since;  // and the birth of its last PES packet, if nothing is missing since.
    // A PES packet of sound waits here until it is whole, since FFmpeg gives up at the first that is not.
    Bytes unfinished;
    std::optional<std::int64_t> owed = 0;  // The bytes that it still lacks, if its header says.
  };

  // Fails where a track changes its codec, since no file can follow that.
  Result<> add(const Segment& segment);

  [[nodiscard]] std::vector<Track>& tracks() { return tracks_; }
  // The PIDs that carried something other than picture and sound.
  [[nodiscard]] const std::set<int>& left_out() const { return left_out_; }
  // When sound came that had been cut short, and is left out.
  [[nodiscard]] const std::vector<EventTime>& broken_sound() const { return broken_sound_; }

 private:
  Result<> assign_tracks(EventTime when);
  void route(const TsPacket& packet);
  void hold_back(Track& track, const TsPacket& packet);

  Program program_;
  std::vector<ElementaryStream> assigned_;
  std::map<int, int> track_of_pid_;
  std::vector<Track> tracks_;
  Timeline timeline_;
  std::set<int> left_out_;
  SegmentId last_id_ = 0;
  std::vector<EventTime> broken_sound_;
  EventTime born_;  // Of the latest segment.
  bool begun_ = false;
  Bytes before_tables_;
};

}  // namespace mixcast
