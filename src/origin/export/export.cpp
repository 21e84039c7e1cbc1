#include "origin/export/export.h"

#include <fmt/format.h>

#include <csignal>
#include <sstream>

#include "origin/export/draft_file.h"
#include "origin/export/splitter.h"
#include "platform/os/child.h"
#include "platform/os/pipe.h"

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

// The errors in FFmpeg's log. Its codecs and formats name themselves in front of the level, and may complain
// of a stream that comes through whole. The program itself speaks only of what has failed.
struct Complaints {
  Words all;
  Words own;

  explicit Complaints(const std::string& log) {
    std::istringstream lines{log};
    for (std::string line; std::getline(lines, line);) {
      const auto level = std::min(line.find("[error] "), line.find("[fatal] "));
      if (level == std::string::npos || line.size() == level + 8) continue;
      all.push_back(line.substr(level + 8));
      if (level == 0) own.push_back(all.back());
    }
  }

  // FFmpeg 5 exits with 0 even when it could not finish the file, or read one of its inputs to the end.
  [[nodiscard]] bool tell_of_io_error() const {
    return std::ranges::any_of(all, [](const std::string& line) {
      const auto begins = [&](const char* words) { return line.starts_with(words); };
      return std::ranges::any_of(
          std::array{"Error writing trailer", "Error closing file", "Error during demuxing", "file:"},
          begins);
    });
  }

  // The cause comes a line or two before its consequences.
  [[nodiscard]] std::string reason() const {
    if (all.empty()) return "it gave no reason";
    return fmt::to_string(fmt::join(std::span{all}.last(std::min<std::size_t>(all.size(), 3)), "; "));
  }
};

// Why the track cannot be copied into that file as it is.
std::optional<std::string> why_encoded_anew(const Track& track, const Path& file) {
  if (track.aac_formats.size() > 1) return "the sound changes its sampling rate or channels";
  const std::string codec = track.stream.codec();
  const bool mov = file.extension() == ".mov";
  if ((codec == "AAC in LATM" && (mov || file.extension() == ".mp4")) || (codec == "Opus" && mov))
    return fmt::format("{} cannot hold {}", file.extension().string(), codec);
  return std::nullopt;
}

// FFmpeg would keep to the first frame's format. This is the best of all that the track has, and at least
// stereo at 48 kHz, since the headers of HE-AAC tell half of both.
Words encode_anew(const Track& track, std::size_t output) {
  int rate = 48'000;
  int channels = 2;
  for (const int format : track.aac_formats) {
    constexpr std::array kHigherRates{96'000, 88'200, 64'000};
    const std::size_t rate_code = format >> 10 & 15;
    if (rate_code < kHigherRates.size()) rate = std::max(rate, kHigherRates[rate_code]);
    const int layout = format >> 6 & 7;
    channels = std::max(channels, layout == 7 ? 8 : layout);
  }
  const auto flag = [&](const char* name) { return fmt::format("-{}:{}", name, output); };
  Words words{flag("c"),           "aac", flag("b"), fmt::format("{}k", 96 * channels), flag("ar"),
              std::to_string(rate)};
  if (channels > 2)
    words.insert(words.end(), {flag("ac"), std::to_string(channels)});
  else  // Only ADTS headers are read, so there may be more.
    words.insert(words.end(), {flag("filter"), "aformat=channel_layouts=stereo|5.1|7.1"});
  return words;
}

// The archive is read twice. The first time, the small tracks go to scratch files. The second time, the
// picture goes straight to FFmpeg, so that an export needs little more room than its result.
class Export {
 public:
  Export(const StreamPlayer& play, Path file) : play_(play), file_(std::move(file)) {}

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
    if (auto played = play_(visit); !played) return played;
    survey_.finish();
    if (auto stored = set_tracks_aside(); !stored) return stored;
    if (!survey_.passed_over().empty())
      warn(fmt::format("{} leaves out: {}. An export without --out has all of the stream", file_.string(),
                       fmt::join(survey_.passed_over(), ", ")));
    if (const auto& broken = survey_.broken_sound(); !broken.empty())
      warn(fmt::format("sound that was cut short is left out, first at {} ({} in all)",
                       to_local_time(broken[0]), broken.size()));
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
    const auto send = [&]() -> Result<> {
      for (Track& track : splitter.tracks()) {
        const Bytes output = std::exchange(track.output, {});
        if (is_picture(track) && !write_all(pipe.get(), output)) return fail("FFmpeg has gone");
      }
      return {};
    };
    std::ignore = play_([&](const Segment& segment) { return splitter.add(segment).and_then(send); });
    splitter.finish();
    std::ignore = send();
  }

  Words command(const Path& draft) {
    Words inputs{"ffmpeg", "-nostdin", "-loglevel", "level+error", "-progress", "pipe:1", "-stats_period",
                 "3600",   "-copyts",  "-f",        "mpegts",      "-i",        "pipe:0"};
    Words outputs{"-map", "0", "-c", "copy", "-avoid_negative_ts", "make_zero"};
    for (std::size_t i = 0, input = 0; i < aside_.size(); ++i) {
      const Track& track = survey_.tracks()[i];
      if (is_picture(track) || track.stamped_units == 0) continue;
      inputs.insert(inputs.end(), {"-f", "mpegts", "-i", "file:" + path_of(aside_[i])});
      outputs.insert(outputs.end(), {"-map", std::to_string(++input)});
      const auto why = why_encoded_anew(track, file_);
      if (!why) continue;
      inform(*why + ", so it is encoded anew");
      std::ranges::copy(encode_anew(track, input), std::back_inserter(outputs));
    }
    inputs.insert(inputs.end(), outputs.begin(), outputs.end());
    inputs.push_back("file:" + draft.string());
    return inputs;
  }

  Result<> check_log(bool exited_well, const std::string& log) {
    const Complaints complaints{log};
    if (!exited_well || complaints.tell_of_io_error())
      return fail("FFmpeg could not write {}: {}", file_.string(), complaints.reason());
    if (!complaints.own.empty()) omissions_.push_back("FFmpeg says: " + complaints.own.front());
    const auto count = log.rfind("frame=");
    const std::int64_t written = count == std::string::npos ? 0 : std::strtoll(&log[count + 6], nullptr, 10);
    const std::int64_t frames = std::ranges::find_if(survey_.tracks(), is_picture)->stamped_units;
    if (written < frames)
      omissions_.push_back(fmt::format("FFmpeg left out {} of {} frames", frames - written, frames));
    return {};
  }

  const StreamPlayer& play_;
  Path file_;
  Splitter survey_;
  std::vector<Fd> aside_;  // One for each track.
  std::vector<std::string> omissions_;
};

}  // namespace

Result<> export_recording(const StreamPlayer& play, const Path& file) {
  if (std::error_code ignored; std::filesystem::exists(file, ignored))
    return fail("{} exists already", file.string());
  if (std::ranges::count(std::array{".mp4", ".mkv", ".mov", ".ts"}, file.extension().string()) == 0)
    return fail("--out: the name must end in .mp4, .mkv, .mov or .ts");
  std::signal(SIGPIPE, SIG_IGN);
  std::signal(SIGXFSZ, SIG_IGN);
  return Export{play, file}.run();
}

}  // namespace mixcast
