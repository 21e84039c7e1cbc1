#pragma once

#include "origin/archive/archive_reader.h"
#include "origin/export/remade.h"

namespace mixcast {

// Visits the same stream each time.
using StreamPlayer = std::function<Result<>(const SegmentVisitor&)>;

// The one way from a recording to a file, a site or a single rung. It reads the whole recording once, decides
// which frames go into which track, and names what those tracks lack. Each later reading is counted against
// that.
class Remux {
 public:
  struct Order {
    std::string rung;             // As follow_rung() takes it, or the name of the rung without video.
    bool every_rung = false;      // Unless one is named.
    bool keeps_data = false;      // Only MPEG-TS can hold SCTE-35, timed ID3 and the like.
    bool follows_codecs = false;  // A site can change them, and a file cannot.
    RungNamer namer;
    RemakePlanner::Needs needs;
    // If it gives a reason for a track of sound, that becomes AAC.
    std::function<std::optional<std::string>(const Splitter::Track&)> why_sound_is_remade;
    // What is encoded anew waits in that file's folder.
    Path neighbor = "/var/tmp/mixcast-export";
  };
  // Those with video come first.
  struct Track : Splitter::Track {
    std::string rung;
    std::int64_t stamped = 0;  // A muxer makes at least so many packets of its units.
    std::int64_t shortest_picture = kTsTicksPerSecond / 30;
    std::vector<Remade::Frame> remade;  // In order. They count among its units.

    [[nodiscard]] bool is_video() const { return stream.kind() == ElementaryStream::Kind::kVideo; }
    [[nodiscard]] bool is_audio() const { return stream.kind() == ElementaryStream::Kind::kAudio; }
  };
  using Unit = Splitter::Unit;  // Its `track` is among these tracks.
  using Visitor = std::function<Result<>(const Unit&)>;

  static Result<Remux> plan(StreamPlayer play, const Order& order);

  // Fails if `visit` does, or if a track's units are not those that were planned.
  Result<> play(const Visitor& visit) const;

  [[nodiscard]] const std::vector<Track>& tracks() const { return tracks_; }
  [[nodiscard]] const Bytes& program_descriptors() const { return survey_.program_descriptors(); }
  // All three are in the organizer's words. This is what was asked for, and is missing.
  [[nodiscard]] const std::vector<std::string>& holes() const { return holes_; }
  [[nodiscard]] const std::vector<std::string>& warnings() const { return warnings_; }
  // The other rungs, programs, cues and metadata that came.
  [[nodiscard]] const std::set<std::string>& passed_over() const { return passed_over_; }

 private:
  Remux(StreamPlayer play, Path neighbor) : play_(std::move(play)), remade_(std::move(neighbor)) {}

  Result<> split(Splitter& splitter, const std::function<Result<>(Unit&)>& visit) const;
  Result<> choose_rungs(const Lineups& lineups, const Order& order);
  void choose_cameras(const Lineups& lineups, const Order& order);
  void choose_sound_and_data(const Lineups& lineups, const Order& order);
  [[nodiscard]] std::size_t choose_copy(std::size_t original);
  [[nodiscard]] Remade::Reader reader() const;
  void remake(const Result<std::vector<Remake>>& remakes, const std::string& what, Reel& reel, Track& track);
  void remake_sound(std::size_t surveyed, const std::string& why, Track& track);
  void add_video(Reel& reel, Track track, const Lineups& lineups, const Order& order, bool with_opening);
  void add_sound(std::size_t surveyed, const Order& order);
  void name_lacks(const Reel& reel, const std::string& rung, bool may_be_holes);
  void name_other_videos(const Lineups& lineups);

  StreamPlayer play_;
  Splitter survey_;
  std::vector<Track> tracks_;
  std::multimap<std::size_t, std::size_t> tracks_of_group_;
  std::multimap<std::size_t, std::size_t> tracks_of_surveyed_;
  Remade remade_;
  std::set<std::size_t> remade_groups_;  // Of the tracks that have such pictures.
  std::vector<std::string> holes_;
  std::vector<std::string> warnings_;
  std::set<std::string> passed_over_;
};

}  // namespace mixcast
