#include "origin/ingest/file_tracks.h"

#include <fmt/ranges.h>

#include <filesystem>
#include <nlohmann/json.hpp>
#include <set>

namespace mixcast::ingest {
namespace {

using Json = nlohmann::json;

constexpr const char* kWhatIsSent =
    "only its first video and its audio are sent. Cues and subtitles pass by SRT, UDP or stdin";

// It has no "streams" for a file that FFmpeg will refuse.
Json probe(const std::string& path) {
  Pipe answer = Pipe::open();
  Command command{
      .words = split(
          "ffprobe -v quiet -of json -show_entries format=format_name:program=program_num:"
          "stream=index,codec_type,codec_name,is_avc,has_b_frames,channels:stream_disposition=attached_pic"),
      .output = answer.writing.get()};
  command.words.push_back("file:" + path);
  const auto child = Child::start(command);
  std::string text;
  for_each_line(std::move(answer), [&](const std::string& line) { text += line; });
  return Json::parse(text, nullptr, false);
}

class Selector {
 public:
  explicit Selector(const Json& file)
      : programs_(file.value("programs", Json::array())),
        lacks_pts_(file.value("/format/format_name"_json_pointer, "") == "avi") {}

  void add(const Json& track) {
    const std::string type = track.value("codec_type", "");
    if (type == "attachment" || track.value("/disposition/attached_pic"_json_pointer, 0) != 0) return;
    const int index = track.value("index", 0);
    const std::string name = fmt::format("{} ({}, {})", index, type, track.value("codec_name", "unknown"));
    const bool is_video = type == "video" && (!std::exchange(has_video_, true) || programs_.size() > 1);
    if ((!is_video && type != "audio") || !track.contains("codec_name")) return left_out_.push_back(name);
    const std::size_t place = places_.size();
    places_[index] = place;
    const std::optional<std::string> encoder =
        is_video ? video_encoder(track, place) : audio_encoder(track, place);
    options_ += fmt::format(" -map 0:{} -c:{} {}", index, place, encoder.value_or("copy"));
    copies_video_ = copies_video_ || (is_video && !encoder);
    if (encoder) converted_.push_back(name);
    // By itself FFmpeg repeats the parameter sets only at IDR frames, but viewers start at any keyframe.
    if (!encoder && track.value("is_avc", "") == "true")
      options_ += fmt::format(" -bsf:{} h264_mp4toannexb,dump_extra", place);
  }

  [[nodiscard]] TrackSelection finish() const {
    TrackSelection selection{split(lacks_pts_ && copies_video_ ? "-fflags +genpts" : ""),
                             split(options_ + program_options())};
    // Audio that overtook the first converted picture would come before the first keyframe, and be lost.
    if (has_video_ && !copies_video_) selection.lead = 2s;
    if (!left_out_.empty()) {
      selection.news.push_back(
          fmt::format("left out the file's track(s) {}: {}", fmt::join(left_out_, ", "), kWhatIsSent));
    }
    if (!converted_.empty()) {
      selection.news.push_back(
          fmt::format("converting the file's track(s) {}, which MPEG-TS cannot carry as they are",
                      fmt::join(converted_, ", ")));
    }
    return selection;
  }

 private:
  // Without a PTS, only a decoder can tell in what order B-frames are shown.
  [[nodiscard]] std::optional<std::string> video_encoder(const Json& track, std::size_t place) const {
    const std::set<std::string> portable{"h264", "hevc", "mpeg2video"};
    if (portable.contains(track.value("codec_name", "")) &&
        (!lacks_pts_ || track.value("has_b_frames", 0) == 0))
      return std::nullopt;
    return fmt::format(
        "libx264 -preset:{0} veryfast -tune:{0} zerolatency -crf:{0} 20 -maxrate:{0} 4500k -bufsize:{0} "
        "2000k "
        "-force_key_frames:{0} expr:gte(t,n_forced) -filter:{0} "
        "crop=2*trunc(iw/2):2*trunc(ih/2),format=yuv420p",
        place);
  }

  // Browsers decode few layouts of AAC beyond stereo.
  static std::optional<std::string> audio_encoder(const Json& track, std::size_t place) {
    const std::set<std::string> portable{"aac", "aac_latm", "mp2", "mp3", "ac3", "eac3", "opus", "dts"};
    if (portable.contains(track.value("codec_name", ""))) return std::nullopt;
    return fmt::format("aac -ar:{0} 48000 -ac:{0} {1}", place, std::clamp(track.value("channels", 2), 1, 2));
  }

  [[nodiscard]] std::string program_options() const {
    std::string options;
    if (programs_.size() < 2) return options;
    for (const Json& program : programs_) {
      options += fmt::format(" -program program_num={}", program.value("program_num", 0));
      for (const Json& track : program.value("streams", Json::array())) {
        if (const auto place = places_.find(track.value("index", -1)); place != places_.end())
          options += fmt::format(":st={}", place->second);
      }
    }
    return options;
  }

  Json programs_;
  bool lacks_pts_;
  bool copies_video_ = false;
  bool has_video_ = false;
  std::map<int, std::size_t> places_;  // In the output, by the index in the file.
  std::string options_;
  Words left_out_;
  Words converted_;
};

}  // namespace

TrackSelection select_tracks(const std::string& path) {
  const Words as_they_come = split("-map 0:v:0? -map 0:a? -c copy");
  // A pipe cannot be read twice.
  if (std::error_code ignored; std::filesystem::is_other(path, ignored)) {
    return {.output_options = as_they_come,
            .news = {fmt::format("a pipe's tracks cannot be listed: {}", kWhatIsSent)}};
  }
  const Json file = probe(path);
  if (!file.contains("streams")) return {.output_options = as_they_come};
  Selector selector{file};
  for (const Json& track : file["streams"]) selector.add(track);
  return selector.finish();
}

}  // namespace mixcast::ingest
