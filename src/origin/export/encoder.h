#pragma once

#include "origin/export/splitter.h"
#include "platform/os/child.h"
#include "platform/os/system.h"

namespace mixcast {

// One FFmpeg that is given some units of a track, and encodes them anew. It counts time from kFirstTime.
class Encoder {
 public:
  // It leaves room for pictures that are shown before the first.
  static constexpr std::int64_t kFirstTime = 1000 * kTsTicksPerSecond;
  using Sink = std::function<Result<>(const AccessUnit&, int stream_type)>;

  // `flags` are those of FFmpeg's output, which waits in a scratch file beside `neighbor`.
  static Result<std::unique_ptr<Encoder>> start(const Splitter::Unit& first, const std::string& flags,
                                                const Path& neighbor);

  Encoder(Child ffmpeg, Fd input, Fd output, Fd log, std::int64_t origin)
      : ffmpeg_(std::move(ffmpeg)),
        input_(std::move(input)),
        output_(std::move(output)),
        log_(std::move(log)),
        origin_(origin) {}

  void add(const Splitter::Unit& unit);
  // The units have their times on the timeline.
  Result<> finish(const Sink& visit);
  // After that: the first thing that it has failed to decode.
  [[nodiscard]] std::optional<std::string> complaint() const;

 private:
  Child ffmpeg_;
  Fd input_;
  Fd output_;
  Fd log_;
  std::int64_t origin_;
  int counter_ = 0;
};

struct PictureShape {
  int width = 0;
  int height = 0;
  int pixel_width = 0;  // 0 if the stream does not say, which means square.
  int pixel_height = 1;

  [[nodiscard]] double pixel_ratio() const {
    return pixel_width == 0 ? 1 : static_cast<double>(pixel_width) / pixel_height;
  }
};

// As FFmpeg reads it from that picture's headers.
[[nodiscard]] Result<PictureShape> shape_of(const Splitter::Unit& keyframe, const Path& neighbor);

}  // namespace mixcast
