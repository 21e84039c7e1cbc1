#pragma once

#include <deque>
#include <set>

#include "base/segment.h"
#include "media/latest_tables.h"
#include "media/stream_reader.h"
#include "origin/export/timeline.h"

namespace mixcast {

// Splits archived MPEG-TS into the access units of the main program's tracks, on one unbroken timeline.
//
// A track is "the first video" or "the French audio", whichever PID each encoder gave it. Audio without a
// language goes by its order. FFmpeg picks its streams by PID in the first seconds of an input, so it needs
// this to see a backup encoder, or sound that begins late.
class Splitter {
 public:
  struct Track {
    ElementaryStream stream;  // As it first came.
    int ordinal = 0;          // Among those of its kind, or among the data tracks of its type.
    std::uint8_t pes_stream = 0;
    std::int64_t stamped_units = 0;
    std::set<int> aac_formats;                // A file can describe only one.
    std::optional<EventTime> unbroken_since;  // The birth of its last unit, if nothing is missing since.
    int height = 0;                           // Of its largest picture.

    [[nodiscard]] bool is_picture() const {
      return stream.kind() == ElementaryStream::Kind::kVideo && ordinal == 0;
    }
  };
  struct Unit : AccessUnit {
    int track = 0;
    std::int64_t shift = 0;  // From its timestamps to the timeline.
  };

  // Only MPEG-TS can hold the tracks that are neither video nor audio, such as SCTE-35 and timed ID3.
  explicit Splitter(bool keeps_data = false) : keeps_data_(keeps_data) {}

  // Fails where a track changes its codec, since no file can follow that.
  Result<> add(const Segment& segment);
  // After the last segment.
  void finish();

  [[nodiscard]] std::vector<Unit> take_units() { return std::exchange(units_, {}); }
  [[nodiscard]] const std::vector<Track>& tracks() const { return tracks_; }
  // After finish(): whether it is a smaller video beside the first, which files leave out.
  [[nodiscard]] bool is_lower_rung(int track) const;
  // They announce the data tracks.
  [[nodiscard]] const Bytes& program_descriptors() const { return program_descriptors_; }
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
  // Gives each stream that has no track yet the first free one that fits.
  void match_tracks(bool (*fits)(const ElementaryStream&, const ElementaryStream&));
  void note_unassigned(const TsPacket& packet, const ElementaryStream* stream);
  [[nodiscard]] std::optional<Place> place(const AccessUnit& unit);
  void write(AccessUnit unit);
  void write_data();

  bool keeps_data_;
  StreamReader reader_;
  std::map<int, int> track_of_pid_;
  std::vector<Track> tracks_;
  std::vector<Unit> units_;
  Bytes program_descriptors_;
  Timeline timeline_;
  // Data comes too seldom to show a break, so it moves with the pictures. After tables, which may be a new
  // encoder's, it waits for the next picture.
  std::int64_t picture_shift_ = 0;
  bool awaits_picture_ = true;
  std::vector<Unit> waiting_data_;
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
