#include "origin/export/export.h"

#include <fcntl.h>
#include <fmt/format.h>

#include <csignal>
#include <fstream>
#include <sstream>

#include "media/audio_frame.h"
#include "media/opus_layout.h"
#include "origin/export/draft_file.h"
#include "origin/export/gap_filler.h"
#include "origin/export/ts_writer.h"
#include "platform/os/child.h"
#include "platform/os/pipe.h"

namespace mixcast {
namespace {

using Words = std::vector<std::string>;
using Track = Remux::Track;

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

// A track in scratch files, by layout_of(). FFmpeg keeps to an input's first layout of Opus, and FFmpeg 5
// misdates MPEG audio that changes its sampling rate.
struct ScratchTrack {
  Fd file;
  TsWriter writer;
};
using Layouts = std::map<int, ScratchTrack>;

// The lowest four bits tell the channels. Nothing for MPEG audio that begins inside a frame.
std::optional<int> layout_of(const Remux::Unit& unit) {
  if (!is_mpeg_audio(unit.stream())) return opus_layout(unit.stream());
  const auto frames = whole_frames_in(unit.bytes);
  if (frames.empty()) return std::nullopt;
  return frames.front().sample_rate << 4 | (unit.bytes[3] >> 6 == 3 ? 1 : 2);
}

// Why the track cannot be copied into that file as it is.
std::optional<std::string> why_encoded_anew(const Track& track, const Layouts& layouts, const Path& file) {
  if (track.aac_formats.size() > 1 || layouts.size() > 1)
    return "the sound changes its sampling rate or channels";
  const std::string codec = track.stream.codec();
  const bool mov = file.extension() == ".mov";
  if ((codec == "AAC in LATM" && (mov || file.extension() == ".mp4")) || (codec == "Opus" && mov))
    return fmt::format("{} cannot hold {}", file.extension().string(), codec);
  return std::nullopt;
}

Words aac_encoder(std::size_t output, int rate, int channels) {
  const auto flag = [&](const char* name) { return fmt::format("-{}:{}", name, output); };
  return {flag("c"), "aac", flag("b"), fmt::format("{}k", 96 * channels), flag("ar"), std::to_string(rate)};
}

// Makes one track of the inputs from `first` on, with enough channels for each.
Words merge_layouts(const Track& track, const Layouts& layouts, std::size_t first, std::size_t output) {
  int most = 0;
  // The higher codes give each channel an Opus stream of its own.
  for (const auto& [layout, part] : layouts) most = std::max(most, layout & 15);
  const int channels = most <= 2 ? 2 : most <= 6 ? 6 : 8;
  std::string graph;
  std::string parts;
  for (std::size_t input = first; input < first + layouts.size(); ++input) {
    // `ainterleave` writes microseconds, whatever its time base.
    graph += fmt::format("[{0}:a]aformat=channel_layouts={1}c:sample_rates=48000,asettb=AVTB[part{0}];",
                         input, channels);
    parts += fmt::format("[part{}]", input);
  }
  graph += fmt::format("{}ainterleave={}[all{}]", parts, layouts.size(), output);
  Words words = aac_encoder(output, 48'000, channels);
  words.insert(words.end(), {"-filter_complex", graph, "-map", fmt::format("[all{}]", output),
                             fmt::format("-metadata:s:{}", output), "language=" + track.stream.language()});
  return words;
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
  Words words = aac_encoder(output, rate, channels);
  // GapFiller has no silence for this codec, and a browser would play the sound behind a gap early.
  const std::string fill = silence_like(track.stream, track.first_unit) ? "" : "aresample=async=1,";
  if (channels > 2)
    words.insert(words.end(), {flag("ac"), std::to_string(channels)});
  else  // Only ADTS headers are read, so there may be more.
    words.insert(words.end(), {flag("filter"), fill + "aformat=channel_layouts=stereo|5.1|7.1"});
  return words;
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
    Layouts& layouts = aside_[unit.track];
    const std::optional<int> stated = layout_of(unit);
    int& layout = layout_[unit.track];
    // What came before the first whole frame belongs with it.
    if (stated && is_mpeg_audio(unit.stream()) && layouts.contains(0)) {
      auto first = layouts.extract(0);
      first.key() = *stated;
      layouts.insert(std::move(first));
    }
    layout = stated.value_or(layout);
    if (!layouts.contains(layout)) {
      auto file = scratch_file_beside(file_);
      if (!file) return fail("{}", file.error());
      layouts.emplace(layout, ScratchTrack{std::move(*file), {remux_, {unit.track}}});
    }
    auto& [file, writer] = layouts.at(layout);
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
    // Sound that is encoded anew has other frames, so no count shows what it has lost.
    if (!encoded_.empty() && !complaints.own.empty())
      omissions_.push_back("FFmpeg says: " + complaints.own.front());
    return played;
  }

  Words command(const Path& draft) {
    Words inputs{"ffmpeg", "-nostdin", "-loglevel", "level+error", "-copyts", "-f", "mpegts", "-i", "pipe:0"};
    Words outputs{"-map", "0", "-c", "copy", "-avoid_negative_ts", "make_zero"};
    for (std::size_t count = 1; const auto& [index, layouts] : aside_) {
      const Track& track = remux_.tracks()[index];
      const std::size_t input = std::exchange(count, count + layouts.size());
      // FFmpeg 5 dates the first frame by the last sampling rate that it has seen while probing.
      if (track.aac_formats.size() > 1) inputs.insert(inputs.end(), {"-analyzeduration", "100000"});
      for (const auto& [layout, part] : layouts)
        inputs.insert(inputs.end(), {"-f", "mpegts", "-i", "file:" + path_of(part.file)});
      if (layouts.size() == 1) outputs.insert(outputs.end(), {"-map", std::to_string(input)});
      const auto why = why_encoded_anew(track, layouts, file_);
      if (!why) continue;
      inform(*why + ", so it is encoded anew");
      encoded_.insert(index);
      std::ranges::copy(
          layouts.size() == 1 ? encode_anew(track, index) : merge_layouts(track, layouts, input, index),
          std::back_inserter(outputs));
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
      if (packets[index] >= (encoded_.contains(index) ? 1 : frames)) continue;
      omissions_.push_back(fmt::format("FFmpeg left out {} of {} frames of track {} ({})",
                                       frames - packets[index], frames, index + 1, track.stream.codec()));
    }
    return {};
  }

  const Remux& remux_;
  Path file_;
  std::map<std::size_t, Layouts> aside_;        // For each track but the first.
  std::map<std::size_t, std::int64_t> frames_;  // By track, with the silent ones.
  std::map<std::size_t, int> layout_;           // By track, the latest.
  std::set<std::size_t> encoded_;               // The tracks that are encoded anew.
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
