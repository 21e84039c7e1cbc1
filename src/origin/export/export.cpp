#include "origin/export/export.h"

#include <fcntl.h>
#include <fmt/format.h>

#include <csignal>
#include <fstream>
#include <sstream>

#include "origin/export/complaints.h"
#include "origin/export/draft_file.h"
#include "origin/export/gap_filler.h"
#include "origin/export/ts_writer.h"
#include "platform/os/child.h"
#include "platform/os/pipe.h"

namespace mixcast {
namespace {

using Words = std::vector<std::string>;
using Track = Remux::Track;

// A line of FFmpeg's format "framecrc".
struct ListedPacket {
  std::size_t track = 0;
  std::int64_t pts = 0;
  bool is_hidden = false;  // By the file's edit list.

  explicit ListedPacket(const std::string& line)
      : is_hidden(line.find("F=0x4") != std::string::npos || line.find("F=0x5") != std::string::npos) {
    char comma = 0;
    std::int64_t dts = 0;
    std::istringstream{line} >> track >> comma >> dts >> comma >> pts;
  }
};

struct ScratchTrack {
  Fd file;
  TsWriter writer;
};

std::optional<std::string> why_file_cannot_copy(const std::string& extension, const Splitter::Track& sound) {
  if (sound.formats.size() > 1) return "the sound changes its sampling rate or channels, or its codec";
  const std::string codec = sound.stream.codec();
  if ((codec == "AAC in LATM" && extension != ".mkv") || (codec == "Opus" && extension == ".mov"))
    return fmt::format("{} cannot hold {}", extension, codec);
  return std::nullopt;
}

Result<> write_all_tracks(const Remux& remux, const std::function<Result<>(ByteView)>& write) {
  TsWriter writer{remux};
  return remux.play([&](const Remux::Unit& unit) { return write(writer.pack(unit)); });
}

// FFmpeg finds an input's tracks in its first seconds, so each track is an input of its own. The small ones
// go to scratch files, and then the picture goes straight to FFmpeg, so that an export needs little more room
// than its result. MPEG-TS is written without FFmpeg, which cannot keep SCTE-35.
class Export {
 public:
  Export(const Remux& remux, Path file) : remux_(remux), file_(std::move(file)), omissions_(remux.holes()) {}

  Result<Omissions> run() {
    const DraftFile draft{file_};
    const Result<> written = file_.extension() == ".ts"
                                 ? write_ts(draft.path())
                                 : set_aside().and_then([&] { return mux(draft.path()); }).and_then([&] {
                                     return count_packets(draft.path());
                                   });
    return written.and_then([&] { return draft.publish(); }).map([&] { return omissions_; });
  }

 private:
  Result<> write(const Fd& to, ByteView bytes) const {
    if (!write_all(to.get(), bytes)) return fail_errno("cannot write {}", file_.string());
    return {};
  }

  Result<> set_aside(const Remux::Unit& unit) {
    if (!aside_.contains(unit.track)) {
      auto file = scratch_file_beside(file_);
      if (!file) return fail("{}", file.error());
      aside_.emplace(unit.track, ScratchTrack{std::move(*file), {remux_, {unit.track}}});
    }
    auto& [file, writer] = aside_.at(unit.track);
    return write(file, writer.pack(unit));
  }

  Result<> set_aside() {
    if (remux_.tracks().size() == 1) return {};
    GapFiller filler{remux_, GapFiller::Ends::kOpen, [&](const Remux::Unit& unit) {
                       frames_[unit.track] += unit.stamped || !unit.group ? 1 : 0;
                       return unit.track == 0 ? Result<>{} : set_aside(unit);
                     }};
    return filler.play();
  }

  Result<> write_ts(const Path& draft) const {
    const Fd file{::open(draft.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0666)};
    if (!file) return fail_errno("cannot write {}", file_.string());
    return write_all_tracks(remux_, [&](ByteView bytes) { return write(file, bytes); });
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
    TsWriter writer{remux_, {0}};
    Result<> played =
        remux_.play([&](const Remux::Unit& unit) { return write(picture.writing, writer.pack(unit)); });
    picture.writing = {};
    const bool exited_well = ffmpeg->wait().ok();
    const Complaints complaints{text_of(*log)};
    if (!exited_well || complaints.tell_of_io_error())
      return fail("FFmpeg could not write {}: {}", file_.string(), complaints.reason());
    return played;
  }

  Words command(const Path& draft) {
    Words inputs{"ffmpeg", "-nostdin", "-loglevel", "level+error", "-copyts", "-f", "mpegts", "-i", "pipe:0"};
    Words outputs{"-map", "0", "-c", "copy", "-avoid_negative_ts", "make_zero"};
    for (std::size_t input = 0; const auto& [index, part] : aside_) {
      inputs.insert(inputs.end(), {"-f", "mpegts", "-i", "file:" + path_of(part.file)});
      outputs.insert(outputs.end(), {"-map", std::to_string(++input)});
    }
    // With its index first, the file plays from a web host before all of it has come.
    if (file_.extension() != ".mkv") outputs.insert(outputs.end(), {"-movflags", "+faststart"});
    // Its last picture needs a duration, or else the edit list hides it.
    for (std::size_t index = 0; file_.extension() != ".mkv" && index < remux_.tracks().size(); ++index) {
      const Track& track = remux_.tracks()[index];
      if (!track.is_video()) continue;
      outputs.push_back(fmt::format("-bsf:{}", index));
      outputs.push_back(
          fmt::format(R"(setts=pts=PTS:dts=DTS:duration=max(DURATION\,{}))", track.shortest_picture));
    }
    inputs.insert(inputs.end(), outputs.begin(), outputs.end());
    inputs.push_back("file:" + draft.string());
    return inputs;
  }

  // What FFmpeg says of its work differs from version to version, so the file is read back.
  Result<> count_packets(const Path& draft) {
    const auto list = scratch_file_beside(file_);
    if (!list) return fail("{}", list.error());
    auto ffmpeg =
        Child::start({.words = {"ffmpeg", "-nostdin", "-loglevel", "fatal", "-i", "file:" + draft.string(),
                                "-map", "0", "-c", "copy", "-copyinkf", "-f", "framecrc", "pipe:1"},
                      .output = list->get()});
    if (!ffmpeg || !ffmpeg->wait().ok()) return fail("FFmpeg could not read back {}", file_.string());
    std::map<std::size_t, std::int64_t> packets;
    std::ifstream lines{path_of(*list)};
    std::optional<std::int64_t> opening;
    for (std::string line; std::getline(lines, line);) {
      if (line.starts_with('#')) continue;
      const ListedPacket packet{line};
      if (packet.track == 0) opening = opening.value_or(packet.pts);
      // An open GOP has pictures that are shown before its keyframe. At a cut, nothing can decode those.
      if (packet.track != 0 || !packet.is_hidden || packet.pts < opening) ++packets[packet.track];
    }
    for (std::size_t index = 0; index < remux_.tracks().size(); ++index) {
      const Track& track = remux_.tracks()[index];
      const std::int64_t frames = std::max(track.stamped, frames_[index]);
      if (packets[index] >= frames) continue;
      omissions_.push_back(fmt::format("FFmpeg left out {} of {} frames of track {} ({})",
                                       frames - packets[index], frames, index + 1, track.stream.codec()));
    }
    return {};
  }

  const Remux& remux_;
  Path file_;
  std::map<std::size_t, ScratchTrack> aside_;   // For each track but the first.
  std::map<std::size_t, std::int64_t> frames_;  // By track, with the silent ones.
  Omissions omissions_;
};

}  // namespace

Result<Remux> plan_export(const StreamPlayer& play, const Path& target, const Remux::Order& order) {
  Result<Remux> remux = Remux::plan(play, order);
  if (!remux) return remux;
  if (!remux->tracks().front().is_video())
    return fail("there is no video to export; that rung goes only to stdout");
  for (const Track& track : remux->tracks()) {
    if (track.codec_change && !order.follows_codecs)
      return fail("{}, and {} cannot hold both. Export each part with --event, or --from and --to",
                  *track.codec_change, target.string());
  }
  if (!remux->passed_over().empty())
    warn(
        fmt::format("{} leaves out: {}. --rung chooses another quality, a .ts file keeps cues and "
                    "metadata, and an export without --out has all of the stream",
                    target.string(), fmt::join(remux->passed_over(), ", ")));
  std::ranges::for_each(remux->warnings(), warn);
  return remux;
}

Result<Omissions> export_recording(const StreamPlayer& play, const Path& file, Remux::Order order) {
  if (std::error_code ignored; std::filesystem::exists(file, ignored))
    return fail("{} exists already", file.string());
  if (std::ranges::count(std::array{".mp4", ".mkv", ".mov", ".ts"}, file.extension().string()) == 0)
    return fail("--out: the name must end in .mp4, .mkv, .mov or .ts");
  std::signal(SIGPIPE, SIG_IGN);
  std::signal(SIGXFSZ, SIG_IGN);
  order.keeps_data = file.extension() == ".ts";
  order.needs = {.is_strict = !order.keeps_data, .one_shape = !order.keeps_data};
  if (!order.keeps_data) order.why_sound_is_remade = std::bind_front(why_file_cannot_copy, file.extension());
  order.neighbor = file;
  return plan_export(play, file, order).and_then([&](const Remux& remux) {
    return Export{remux, file}.run();
  });
}

Result<Omissions> export_stream(const StreamPlayer& play, const std::function<Result<>(ByteView)>& write,
                                Remux::Order order) {
  order.keeps_data = true;
  return Remux::plan(play, order).and_then([&](const Remux& remux) {
    std::ranges::for_each(remux.warnings(), warn);
    return write_all_tracks(remux, write).map([&] { return remux.holes(); });
  });
}

}  // namespace mixcast
