#pragma once

#include <deque>
#include <set>

#include "base/segment.h"
#include "media/latest_tables.h"
#include "media/stream_reader.h"
#include "origin/export/timeline.h"

namespace mixcast {

// Splits archived MPEG-TS into the main program's tracks, each a transport stream of its own on one unbroken
// timeline, with a PES packet for each access unit.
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
    std::int64_t stamped_units = 0;
    std::set<int> aac_formats;                // A file can describe only one.
    int counter = 0;                          // The continuity counter of its next packet.
    std::optional<EventTime> unbroken_since;  // The birth of its last unit, if nothing is missing since.
  };

  // Fails where a track changes its codec, since no file can follow that.
  Result<> add(const Segment& segment);
  // After the last segment.
  void finish();

  [[nodiscard]] std::vector<Track>& tracks() { return tracks_; }
  // The PIDs that carried something of an unknown kind, which may have been picture or sound.
  [[nodiscard]] const std::set<int>& left_out() const { return left_out_; }
  // In the organizer's words: the other programs, cues and metadata that came.
  [[nodiscard]] const std::set<std::string>& passed_over() const { return passed_over_; }
  // When sound came that had been cut short, and is left out.
  [[nodiscard]] const std::vector<EventTime>& broken_sound() const { return broken_sound_; }

 private:
  struct Place {
    int track = 0;
    std::int64_t shift = 0;
  };

  Result<> read(ByteView media);
  Result<> assign_tracks();
  void note_unassigned(const TsPacket& packet, const ElementaryStream* stream);
  [[nodiscard]] std::optional<Place> place(const AccessUnit& unit);
  void write(const AccessUnit& unit);

  StreamReader reader_;
  std::map<int, int> track_of_pid_;
  std::vector<Track> tracks_;
  Timeline timeline_;
  // By PID. A picture is placed when it begins, since it may be finished only after the next encoder's start.
  std::map<int, std::deque<std::optional<Place>>> begun_pictures_;
  std::set<int> left_out_;
  std::set<std::string> passed_over_;
  SegmentId last_id_ = 0;
  std::vector<EventTime> broken_sound_;
  EventTime born_;  // Of the latest segment.
  bool begun_ = false;
  LatestTables first_tables_;
  Bytes before_tables_;
};

}  // namespace mixcast
