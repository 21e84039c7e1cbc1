#include "origin/export/export.h"

#include <fcntl.h>
#include <fmt/format.h>

#include <csignal>
#include <sstream>

#include "origin/export/draft_file.h"
#include "origin/export/ts_writer.h"
#include "platform/os/child.h"
#include "platform/os/pipe.h"

namespace mixcast {
namespace {

using Words = std::vector<std::string>;
using Track = Splitter::Track;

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

// The archive is read twice. The first time shows which tracks there are, and the small ones go to scratch
// files if FFmpeg will need them. The second time, the picture goes straight to FFmpeg, so that an export
// needs little more room than its result. MPEG-TS is written without FFmpeg, which cannot keep SCTE-35.
class Export {
 public:
  Export(const StreamPlayer& play, Path file, bool is_rung)
      : play_(play), file_(std::move(file)), is_rung_(is_rung) {}

  Result<> run() {
    const DraftFile draft{file_};
    return survey()
        .and_then([&] { return is_ts_ ? write_ts(draft.path()) : mux(draft.path()); })
        .and_then([&] { return draft.publish(); })
        .and_then([&]() -> Result<> {
          if (omissions_.empty()) return {};
          return fail("{} was written, but is not complete: {}", file_.string(), fmt::join(omissions_, "; "));
        });
  }

 private:
  using UnitVisitor = std::function<Result<>(const Splitter::Unit&)>;

  Result<> split(Splitter& splitter, const UnitVisitor& visit) const {
    const auto pass_on = [&]() -> Result<> {
      for (const Splitter::Unit& unit : splitter.take_units()) {
        if (auto visited = visit(unit); !visited) return visited;
      }
      return {};
    };
    return play_([&](const Segment& segment) { return splitter.add(segment).and_then(pass_on); })
        .map([&] { splitter.finish(); })
        .and_then(pass_on);
  }

  Result<> write(const Fd& to, ByteView bytes) const {
    if (!write_all(to.get(), bytes)) return fail_errno("cannot write {}", file_.string());
    return {};
  }

  Result<> survey() {
    const auto visit = [&](const Splitter::Unit& unit) { return is_ts_ ? Result<>{} : set_aside(unit); };
    if (auto played = split(survey_, visit); !played) return played;
    std::set<std::string> passed_over = survey_.passed_over();
    for (const int pid : survey_.left_out()) {
      if (is_rung_)
        passed_over.insert(fmt::format("another program's track on PID {}", pid));
      else
        omissions_.push_back(fmt::format("PID {} is left out, being neither known picture nor sound", pid));
    }
    for (int track = 0; track < std::ssize(survey_.tracks()); ++track) {
      if (!survey_.is_lower_rung(track)) continue;
      passed_over.insert(fmt::format("the rung {}p", survey_.tracks()[track].height));
      aside_.erase(track);
    }
    if (!passed_over.empty())
      warn(
          fmt::format("{} leaves out: {}. --rung chooses another quality, a .ts file keeps cues and "
                      "metadata, and an export without --out has all of the stream",
                      file_.string(), fmt::join(passed_over, ", ")));
    if (const auto& broken = survey_.broken_sound(); !broken.empty())
      warn(fmt::format("sound that was cut short is left out, first at {} ({} in all)",
                       to_local_time(broken[0]), broken.size()));
    if (picture_track() < std::ssize(survey_.tracks()) && survey_.tracks()[picture_track()].stamped_units > 0)
      return {};
    return fail("there is no video to export{}",
                is_rung_ ? "; leave out --out to get that rung on stdout" : "");
  }

  [[nodiscard]] int picture_track() const {
    return static_cast<int>(std::ranges::find_if(survey_.tracks(), &Track::is_picture) -
                            survey_.tracks().begin());
  }

  Result<> set_aside(const Splitter::Unit& unit) {
    if (survey_.tracks()[unit.track].is_picture()) return {};
    if (!aside_.contains(unit.track)) {
      auto file = scratch_file_beside(file_);
      if (!file) return fail("{}", file.error());
      aside_.try_emplace(unit.track, std::move(*file), TsWriter{survey_, unit.track});
    }
    auto& [file, writer] = aside_.at(unit.track);
    return write(file, writer.pack(unit));
  }

  // All tracks but the lower rungs, or `only` one.
  Result<> write_again(const Fd& to, std::optional<int> only) const {
    Splitter splitter{is_ts_};
    TsWriter writer{survey_, only};
    return split(splitter, [&](const Splitter::Unit& unit) -> Result<> {
      if (unit.track >= std::ssize(survey_.tracks())) return fail("the archive changed during the export");
      const bool is_wanted = only ? unit.track == only : !survey_.is_lower_rung(unit.track);
      return is_wanted ? write(to, writer.pack(unit)) : Result<>{};
    });
  }

  Result<> write_ts(const Path& draft) const {
    const Fd file{::open(draft.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0666)};
    if (!file) return fail_errno("cannot write {}", file_.string());
    return write_again(file, std::nullopt);
  }

  Result<> mux(const Path& draft) {
    const auto log = scratch_file_beside(file_);
    if (!log) return fail("{}", log.error());
    Pipe picture = Pipe::open();
    auto ffmpeg = Child::start({.words = command(draft),
                                .input = picture.reading.get(),
                                .output = log->get(),
                                .errors = log->get()});
    if (!ffmpeg)
      return fail("{}; install FFmpeg, or leave out --out to get MPEG-TS on stdout", ffmpeg.error());
    picture.reading = {};
    // What goes wrong here shows in FFmpeg's count of frames.
    std::ignore = write_again(std::exchange(picture.writing, {}), picture_track());
    const bool ok = ffmpeg->wait().ok();
    return check_log(ok, text_of(*log));
  }

  Words command(const Path& draft) {
    Words inputs{"ffmpeg", "-nostdin", "-loglevel", "level+error", "-progress", "pipe:1", "-stats_period",
                 "3600",   "-copyts",  "-f",        "mpegts",      "-i",        "pipe:0"};
    Words outputs{"-map", "0", "-c", "copy", "-avoid_negative_ts", "make_zero"};
    for (std::size_t input = 0; const auto& [index, aside] : aside_) {
      const Track& track = survey_.tracks()[index];
      inputs.insert(inputs.end(), {"-f", "mpegts", "-i", "file:" + path_of(aside.first)});
      outputs.insert(outputs.end(), {"-map", std::to_string(++input)});
      const auto why = why_encoded_anew(track, file_);
      if (!why) continue;
      inform(*why + ", so it is encoded anew");
      std::ranges::copy(encode_anew(track, input), std::back_inserter(outputs));
    }
    // With its index first, the file plays from a web host before all of it has come.
    if (file_.extension() != ".mkv") outputs.insert(outputs.end(), {"-movflags", "+faststart"});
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
    const std::int64_t frames = survey_.tracks()[picture_track()].stamped_units;
    if (written < frames)
      omissions_.push_back(fmt::format("FFmpeg left out {} of {} frames", frames - written, frames));
    return {};
  }

  const StreamPlayer& play_;
  Path file_;
  bool is_rung_;
  bool is_ts_ = file_.extension() == ".ts";
  Splitter survey_{is_ts_};
  std::map<int, std::pair<Fd, TsWriter>> aside_;  // By track.
  std::vector<std::string> omissions_;
};

}  // namespace

Result<> export_recording(const StreamPlayer& play, const Path& file, bool is_rung) {
  if (std::error_code ignored; std::filesystem::exists(file, ignored))
    return fail("{} exists already", file.string());
  if (std::ranges::count(std::array{".mp4", ".mkv", ".mov", ".ts"}, file.extension().string()) == 0)
    return fail("--out: the name must end in .mp4, .mkv, .mov or .ts");
  std::signal(SIGPIPE, SIG_IGN);
  std::signal(SIGXFSZ, SIG_IGN);
  return Export{play, file, is_rung}.run();
}

}  // namespace mixcast
