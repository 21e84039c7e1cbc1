#pragma once

#include "origin/export/remakes.h"

namespace mixcast {

// Encodes frames anew, and keeps them in a scratch file for each reading of the export.
class Remade {
 public:
  struct Frame {
    std::int64_t pts = 0;  // On the timeline, as is the next.
    std::int64_t dts = 0;
    std::int64_t duration = 0;
    std::int64_t place = 0;            // Among its track's units.
    std::optional<std::size_t> group;  // Of a picture: the first that its FFmpeg was given.
    int stream_type = 0;
    bool keyframe = false;  // In sound: the first of an FFmpeg.
    off_t offset = 0;
    std::size_t size = 0;
  };
  using Frames = std::vector<Frame>;
  // Visits all units of the recording, until that fails.
  using Reader = std::function<Result<>(const std::function<Result<>(Splitter::Unit&)>&)>;

  explicit Remade(Path neighbor) : neighbor_(std::move(neighbor)) {}

  Result<Frames> make_pictures(std::span<const Remake> remakes, std::span<const PictureGroup> groups,
                               const Reader& read);
  // All of that surveyed track, as AAC. What FFmpeg cannot decode becomes silence, and gets a `complaint`.
  Result<Frames> make_sound(std::size_t track, const std::set<SoundFormat>& formats, const Reader& read,
                            std::optional<std::string>& complaint);
  [[nodiscard]] Result<Splitter::Unit> read(const Frame& frame, std::size_t track,
                                            const ElementaryStream& stream) const;

 private:
  Result<> keep(const AccessUnit& unit, int stream_type, Frames& frames);

  Path neighbor_;
  Fd file_;
  off_t size_ = 0;
};

// The birth of the first group of which more than a few frames are not among those. A loss excuses it.
[[nodiscard]] std::optional<EventTime> first_undecoded(const Remake& remake,
                                                       std::span<const PictureGroup> groups,
                                                       const Remade::Frames& frames);

}  // namespace mixcast
