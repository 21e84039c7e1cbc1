#pragma once

#include "origin/export/timeline.h"
#include "origin/export/unit_queue.h"

namespace mixcast {

// Pictures of one video track, from a keyframe, a break, a pause or new tables to the next of those.
struct PictureGroup {
  std::shared_ptr<const ProgramTables> tables;
  std::size_t video = 0;  // Among the tables' videos.
  std::size_t part = 0;   // Of the timeline.
  bool has_keyframe = false;
  int height = 0;
  EventTime born;
  std::int64_t first_unit = 0;  // Both count the units of all tracks.
  std::int64_t last_unit = 0;
  std::optional<std::size_t> previous;  // The group before it on its PID.
  std::int64_t stamped = 0;             // So many of its pictures have timestamps of their own.
  std::vector<std::int64_t> times;      // When each is shown, on the timeline.
  std::vector<std::size_t> own_sound;   // The tracks that its program has in place of the first program's.
  std::size_t leading = 0;  // So many are shown before its first picture, and need the group before.
  std::int64_t delay = 0;   // Its first picture's PTS less its DTS.
  std::int64_t last_dts = 0;
  std::int64_t bytes = 0;
  std::size_t sample = 0;  // Among the splitter's: a picture with the same headers.
  bool is_closed = false;  // It begins with an IDR picture, so it can follow any encoder's pictures.
  bool has_loss = false;   // One of its pictures is torn, or some are missing before one.
  bool ends_damaged = false;
  bool has_seam = false;  // The take changes inside it, or at either end.

  // When its first picture is shown that needs no earlier group.
  [[nodiscard]] std::int64_t begins() const { return times[leading]; }
};

// What FFmpeg and players expect to stay the same in a track of sound. What its headers do not tell is 0.
struct SoundFormat {
  std::string codec;
  int code = 0;  // aac_format(), opus_layout(), or the mode of AC-3.
  int sample_rate = 0;
  int channels = 0;

  auto operator<=>(const SoundFormat&) const = default;
};

// Splits archived MPEG-TS into the access units of all its tracks, on one unbroken timeline, and keeps the
// account of what it has found.
//
// A track of sound or data is "the French audio", whichever PID each encoder gave it. Audio without a
// language goes by its order. Pictures are only grouped, and rungs.h tells whose they are.
class Splitter {
 public:
  struct Track {
    ElementaryStream stream;  // As it first came, or first came with a language.
    std::uint8_t pes_stream = 0;
    bool of_main_program = false;
    std::optional<std::size_t> original;  // Of another program's sound: the first's of that language.
    std::int64_t units = 0;
    std::set<SoundFormat> formats;            // A file can describe only one.
    std::optional<std::string> codec_change;  // The first, in the organizer's words.
    // Of sound: its first unit, and by their count the first and each that follows a gap.
    Bytes first_unit;
    struct Onset {
      std::size_t part = 0;
      std::int64_t time = 0;
    };
    std::map<std::int64_t, Onset> onsets;
    std::int64_t end = 0;
  };
  struct Unit : UnitQueue::Entry {
    std::optional<std::size_t> group;  // Of a picture.
    std::size_t track = 0;             // Of any other.
    std::size_t part = 0;
    std::int64_t shift = 0;                    // From its timestamps to the timeline.
    std::optional<ElementaryStream> made_for;  // A frame that the export has made has no tables.

    [[nodiscard]] std::int64_t shown_at() const { return dts + shift + ticks_between(dts, pts); }
    [[nodiscard]] const ElementaryStream& stream() const { return made_for ? *made_for : Entry::stream(); }
  };

  Splitter() = default;
  // For the same stream again. Only such a splitter's units have their final shifts.
  [[nodiscard]] Splitter again() const;
  // A fresh one that makes one track of those that agree in every frame that they share. Nothing if none do.
  [[nodiscard]] std::optional<Splitter> merging_copies() const;

  void add(const Segment& segment);
  // After the last segment.
  void finish();

  [[nodiscard]] std::vector<Unit> take_units() { return std::exchange(units_, {}); }
  [[nodiscard]] const std::vector<Track>& tracks() const { return tracks_; }
  [[nodiscard]] const std::vector<PictureGroup>& groups() const { return groups_; }
  // The first picture with each header that states a size.
  [[nodiscard]] const std::vector<Unit>& samples() const { return samples_; }
  [[nodiscard]] std::int64_t count() const { return count_; }
  // They announce the data tracks.
  [[nodiscard]] const Bytes& program_descriptors() const { return program_descriptors_; }
  [[nodiscard]] const UnitQueue& input() const { return queue_; }

 private:
  using Digests = std::map<std::pair<std::size_t, std::int64_t>, std::size_t>;  // By part and timestamp.

  [[nodiscard]] bool merge(Unit& unit);
  void assign_tracks();
  void assign_copies(const std::map<int, int>& originals);
  void assign_copy(const ProgramMap& program, const ElementaryStream& stream, std::size_t original);
  // Gives each stream that has no track yet the first free one that fits.
  void match_tracks(std::span<const ElementaryStream> streams,
                    bool (*fits)(const ElementaryStream&, const ElementaryStream&));
  void take(Unit unit);
  [[nodiscard]] bool place(Unit& unit, int lane);
  void add_picture(Unit unit, std::size_t video);
  void begin_group(const Unit& first, std::size_t video, std::optional<std::size_t> previous);
  void add_sound(Unit unit);
  void write_data();
  void write(Unit unit);

  UnitQueue queue_;
  std::shared_ptr<const ProgramTables> tables_;
  std::map<int, std::size_t> track_of_pid_;
  std::map<std::pair<std::size_t, std::size_t>, std::size_t> copies_;  // By the program's place and original.
  std::map<int, std::vector<std::size_t>> own_sound_;                  // By the video's PID.
  std::map<std::size_t, Digests> digests_;                             // By track, once there are copies.
  std::set<std::size_t> merged_;                                       // Both copies and originals.
  std::map<int, std::size_t> video_of_pid_;
  std::map<int, std::size_t> group_of_pid_;
  std::vector<Track> tracks_;
  std::vector<PictureGroup> groups_;
  std::vector<Unit> samples_;
  std::map<Bytes, std::size_t> sample_of_header_;
  std::vector<Unit> units_;
  std::int64_t count_ = 0;
  Bytes program_descriptors_;
  Timeline timeline_;
  std::map<int, Timeline> foreign_timelines_;  // By PID.
  std::set<int> begun_lanes_;
  std::vector<std::int64_t> known_delays_;
  // Data comes too seldom to show a break, so it moves with the pictures. After tables, which may be a new
  // encoder's, it waits for the next picture.
  std::int64_t picture_shift_ = 0;
  std::vector<Unit> waiting_data_;
};

// What follows each of a picture's start codes.
[[nodiscard]] std::vector<ByteView> parts_of(ByteView picture);
// Nothing for MPEG audio that begins inside a frame.
[[nodiscard]] std::optional<SoundFormat> sound_format(const Splitter::Unit& unit);
// The profile, sampling rate and channels.
[[nodiscard]] int aac_format(ByteView adts);
// In the organizer's words.
[[nodiscard]] std::string name_codec_change(const ElementaryStream& from, const ElementaryStream& to,
                                            EventTime born);

}  // namespace mixcast
