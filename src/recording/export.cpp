#include "recording/export.h"

#include <fmt/format.h>

#include <csignal>

#include "os/child.h"
#include "os/pipe.h"
#include "recording/draft_file.h"
#include "recording/splitter.h"

namespace mixcast {
namespace {

using Words = std::vector<std::string>;
using Track = Splitter::Track;

bool is_picture(const Track& track) {
  return track.stream.kind() == ElementaryStream::Kind::kVideo && track.ordinal == 0;
}

// By which another process can open it.
std::string path_of(const Fd& file) { return fmt::format("/proc/{}/fd/{}", getpid(), file.get()); }

std::string text_of(const Fd& file) {
  const Bytes bytes = read_file(path_of(file), SIZE_MAX).value_or(Bytes{});
  return {bytes.begin(), bytes.end()};
}

// The archive is read twice. The first time, the small tracks go to scratch files. The second time, the
// picture goes straight to FFmpeg, so that an export needs little more room than its result.
class Export {
 public:
  Export(Recording& recording, Path file) : recording_(recording), file_(std::move(file)) {}

  Result<> run() {
    const DraftFile draft{file_};
    return survey()
        .and_then([&] { return scratch_file_beside(file_); })
        .and_then([&](const Fd& log) { return mux(draft.path(), log); })
        .and_then([&] { return draft.publish(); })
        .and_then([&]() -> Result<> {
          if (omissions_.empty()) return {};
          return fail("{} was written, but is not complete: {}", file_.string(), fmt::join(omissions_, "; "));
        });
  }

 private:
  Result<> survey() {
    const auto visit = [&](const Segment& segment) {
      return survey_.add(segment).and_then([&] { return set_tracks_aside(); });
    };
    if (auto played = recording_.play(visit); !played) return played;
    for (const int pid : survey_.left_out())
      omissions_.push_back(fmt::format("PID {} is left out, being neither known picture nor sound", pid));
    if (std::ranges::any_of(survey_.tracks(), is_picture)) return {};
    return fail("there is no video to export");
  }

  Result<> set_tracks_aside() {
    for (std::size_t i = 0; Track & track : survey_.tracks()) {
      if (i == aside_.size()) {
        auto file = scratch_file_beside(file_);
        if (!file) return fail("{}", file.error());
        aside_.push_back(std::move(*file));
      }
      const Bytes output = std::exchange(track.output, {});
      if (!write_all(aside_[i++].get(), is_picture(track) ? ByteView{} : output))
        return fail_errno("cannot write {}", file_.string());
    }
    return {};
  }

  Result<> mux(const Path& draft, const Fd& log) {
    Pipe picture = Pipe::open();
    auto ffmpeg = Child::start(
        {.words = command(draft), .input = picture.reading.get(), .output = log.get(), .errors = log.get()});
    if (!ffmpeg)
      return fail("{}; install FFmpeg, or leave out --out to get MPEG-TS on stdout", ffmpeg.error());
    picture.reading = {};
    send_picture(std::move(picture.writing));
    const bool ok = ffmpeg->wait().ok();
    return check_log(ok, text_of(log));
  }

  // What goes wrong here shows in FFmpeg's count of frames.
  void send_picture(Fd pipe) const {
    Splitter splitter;
    const auto visit = [&](const Segment& segment) -> Result<> {
      std::ignore = splitter.add(segment);
      for (Track& track : splitter.tracks()) {
        const Bytes output = std::exchange(track.output, {});
        if (is_picture(track) && !write_all(pipe.get(), output)) return fail("FFmpeg has gone");
      }
      return {};
    };
    std::ignore = recording_.play(visit);
  }

  Words command(const Path& draft) {
    Words inputs{"ffmpeg", "-nostdin", "-loglevel", "level+error", "-progress", "pipe:1", "-stats_period",
                 "3600",   "-copyts",  "-f",        "mpegts",      "-i",        "pipe:0"};
    Words outputs{"-map", "0", "-c", "copy", "-avoid_negative_ts", "make_zero"};
    for (std::size_t i = 0, input = 0; i < aside_.size(); ++i) {
      const Track& track = survey_.tracks()[i];
      if (is_picture(track) || track.pes_packets == 0) continue;
      inputs.insert(inputs.end(), {"-f", "mpegts", "-i", "file:" + path_of(aside_[i])});
      outputs.insert(outputs.end(), {"-map", std::to_string(++input)});
      if (track.aac_formats.size() < 2) continue;
      inform("the sound changes its sampling rate or channels, so it is encoded anew");
      outputs.insert(outputs.end(),
                     {fmt::format("-c:{}", input), "aac", fmt::format("-b:{}", input), "192k"});
    }
    inputs.insert(inputs.end(), outputs.begin(), outputs.end());
    inputs.push_back("file:" + draft.string());
    return inputs;
  }

  // FFmpeg 5 exits with 0 even when it could not finish the file.
  Result<> check_log(bool exited_well, const std::string& log) {
    if (!exited_well || log.find("Error writing trailer") != std::string::npos ||
        log.find("Error closing file") != std::string::npos)
      return fail("FFmpeg could not write {}: {}", file_.string(), last_complaint(log));
    const auto count = log.rfind("frame=");
    const std::int64_t written = count == std::string::npos ? 0 : std::strtoll(&log[count + 6], nullptr, 10);
    const std::int64_t frames = std::ranges::find_if(survey_.tracks(), is_picture)->pes_packets;
    if (written < frames)
      omissions_.push_back(fmt::format("FFmpeg left out {} of {} frames", frames - written, frames));
    return {};
  }

  static std::string last_complaint(const std::string& log) {
    const auto level = log.rfind("[error] ");
    if (level == std::string::npos) return "it gave no reason";
    const std::string rest = log.substr(level + 8);
    return rest.substr(0, rest.find('\n'));
  }

  Recording& recording_;
  Path file_;
  Splitter survey_;
  std::vector<Fd> aside_;  // One for each track.
  std::vector<std::string> omissions_;
};

}  // namespace

Result<> export_recording(Recording& recording, const Path& file) {
  if (std::error_code ignored; std::filesystem::exists(file, ignored))
    return fail("{} exists already", file.string());
  if (std::ranges::count(std::array{".mp4", ".mkv", ".mov", ".ts"}, file.extension().string()) == 0)
    return fail("--out: the name must end in .mp4, .mkv, .mov or .ts");
  std::signal(SIGPIPE, SIG_IGN);
  std::signal(SIGXFSZ, SIG_IGN);
  return Export{recording, file}.run();
}

}  // namespace mixcast
