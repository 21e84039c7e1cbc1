#include "broadcast/recording.h"

#include <csignal>

#include "archive/archive_reader.h"
#include "os/child.h"
#include "os/pipe.h"

namespace mixcast {

Result<> export_recording(const Path& folder, const Path& file) {
  if (std::error_code ignored; std::filesystem::exists(file, ignored))
    return fail("{} exists already", file.string());
  std::signal(SIGPIPE, SIG_IGN);
  Pipe stream = Pipe::open();
  // Timestamps that jump by more than a second mark an encoder's or the origin's restart.
  auto ffmpeg = Child::start({.words = {"ffmpeg", "-loglevel", "fatal", "-dts_delta_threshold", "1", "-f",
                                        "mpegts", "-i", "pipe:0", "-c", "copy", "file:" + file.string()},
                              .input = stream.reading.get()});
  if (!ffmpeg) return fail("{}", ffmpeg.error());
  stream.reading = {};
  const Result<> read = read_archive(folder, [&](const Segment& segment) {
    return write_all(stream.writing.get(), segment.media) ? Result<>{}
                                                          : fail("FFmpeg could not write {}", file.string());
  });
  stream.writing = {};
  const bool written = ffmpeg->wait().ok();
  return !read || written ? read : fail("FFmpeg could not write {}", file.string());
}

}  // namespace mixcast
