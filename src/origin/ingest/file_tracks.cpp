#include "origin/ingest/file_tracks.h"

#include <fmt/ranges.h>

#include <filesystem>
#include <map>
#include <set>

#include "origin/ingest/file_survey.h"

namespace mixcast::ingest {
namespace {

using Track = FileSurvey::Track;

constexpr const char* kWhatIsSent =
    "only its first video and its audio are sent. Cues and subtitles pass by SRT, UDP or stdin";
constexpr int kMostPrimingFrames = 4;      // Every MP4 hides a few frames of audio, which are silent.
constexpr double kUsualHeadStartS = 0.25;  // Priming and B-frames explain so much.
constexpr double kMuxDelayS = 1;  // Where one of MPEG's streams was cut, the video is up to so far ahead.

class Selector {
 public:
  explicit Selector(const FileSurvey& file) : file_(file) {}

  void add(const Track& track) {
    const std::string name = fmt::format("{} ({}, {})", track.index, track.type, track.codec);
    const bool is_video =
        track.type == "video" && (!std::exchange(has_video_, true) || file_.programs.size() > 1);
    if (track.is_too_late && (is_video || track.type == "audio"))
      return lost_.push_back(fmt::format("the file's track {}, which begins after 500 MB", name));
    if ((!is_video && track.type != "audio") || !track.is_readable) return left_out_.push_back(name);
    const std::size_t place = places_.size();
    places_[track.index] = place;
    const std::optional<std::string> encoder =
        is_video ? video_encoder(track, place) : audio_encoder(track, place);
    options_ += fmt::format(" -map 0:{} -c:{} {}", track.index, place, encoder.value_or("copy"));
    copies_video_ = copies_video_ || (is_video && !encoder);
    // Audio that overtook the first converted picture would come before the first keyframe, and be lost.
    if (is_video && encoder) lead_ = std::max<Duration>(lead_, 2s + from_ms(1000 * head_start_s(track)));
    // Filters that were rebuilt for a new size would repeat the leader. `scale` follows the change instead.
    if (is_video && !leader(track).empty())
      input_options_ += fmt::format(" -reinit_filter:{} 0", track.index);
    if (encoder) converted_.push_back(name);
    // By itself FFmpeg repeats the parameter sets only at IDR frames, but viewers start at any keyframe.
    if (!encoder && track.is_avc) options_ += fmt::format(" -bsf:{} h264_mp4toannexb,dump_extra", place);
  }

  [[nodiscard]] TrackSelection finish() const {
    TrackSelection selection{split(file_.input_options + input_options_ +
                                   (file_.lacks_pts && copies_video_ ? " -fflags +genpts" : "")),
                             split(options_ + program_options())};
    selection.lost = lost_;
    selection.lead = lead_;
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
  // In MPEG's streams each program has its own, and a later part may have another.
  [[nodiscard]] bool shares_clock(const Track& audio, const Track& video) const {
    const auto has_both = [&](const FileSurvey::Program& each) {
      return std::ranges::count(each.tracks, audio.index) > 0 &&
             std::ranges::count(each.tracks, video.index) > 0;
    };
    return !file_.is_mpeg || (audio.first_byte < video.first_byte &&
                              (file_.programs.empty() || std::ranges::any_of(file_.programs, has_both)));
  }

  [[nodiscard]] double head_start_s(const Track& video) const {
    double most = 0;
    for (const Track& track : file_.tracks) {
      if (track.type == "audio" && track.start_s && video.start_s && shares_clock(track, video))
        most = std::max(most, *video.start_s - *track.start_s);
    }
    return most;
  }

  // A stream begins with a picture, so sound that comes earlier needs black ones.
  [[nodiscard]] std::string leader(const Track& video) const {
    if (head_start_s(video) < (file_.is_mpeg ? kMuxDelayS : kUsualHeadStartS)) return "";
    return fmt::format(",setpts=PTS-{0}/TB,tpad=start_duration={0}", head_start_s(video));
  }

  // Without a PTS, only a decoder can tell in what order B-frames are shown.
  [[nodiscard]] std::optional<std::string> video_encoder(const Track& track, std::size_t place) const {
    const std::set<std::string> portable{"h264", "hevc", "mpeg2video"};
    if (portable.contains(track.codec) && !track.needs_container && track.hidden_packets == 0 &&
        !(file_.lacks_pts && track.has_b_frames) && leader(track).empty())
      return std::nullopt;
    return fmt::format(
        "libx264 -preset:{0} veryfast -tune:{0} zerolatency -crf:{0} 20 -maxrate:{0} 4500k "
        "-bufsize:{0} 2000k -x264-params:{0} force-cfr=0:fps=30 -fps_mode:{0} passthrough -enc_time_base:{0} "
        "1/90000 "
        "-bsf:{0} h264_metadata=tick_rate=60 "  // Or players take the time base for the frame rate.
        "-force_key_frames:{0} expr:if(n_forced,gte(t,prev_forced_t+0.999),1) "
        "-filter:{0} {2}crop=2*trunc(iw/2):2*trunc(ih/2),format=yuv420p{1}",
        place, leader(track), leader(track).empty() ? "" : "scale,");
  }

  // Browsers decode few layouts of AAC beyond stereo.
  static std::optional<std::string> audio_encoder(const Track& track, std::size_t place) {
    const std::set<std::string> portable{"aac", "aac_latm", "mp2", "mp3", "ac3", "eac3", "opus", "dts"};
    if (portable.contains(track.codec) && !track.needs_container &&
        track.hidden_packets <= kMostPrimingFrames)
      return std::nullopt;
    return fmt::format("aac -ar:{0} 48000 -ac:{0} {1}", place, std::clamp(track.channels, 1, 2));
  }

  [[nodiscard]] std::string program_options() const {
    std::string options;
    if (file_.programs.size() < 2) return options;
    for (const FileSurvey::Program& program : file_.programs) {
      options += fmt::format(" -program program_num={}", program.number);
      for (const int index : program.tracks) {
        if (const auto place = places_.find(index); place != places_.end())
          options += fmt::format(":st={}", place->second);
      }
    }
    return options;
  }

  const FileSurvey& file_;
  Duration lead_ = kUsualLead;
  bool copies_video_ = false;
  bool has_video_ = false;
  std::map<int, std::size_t> places_;  // In the output, by the index in the file.
  std::string input_options_;
  std::string options_;
  Words left_out_;
  Words lost_;
  Words converted_;
};

}  // namespace

TrackSelection select_tracks(const std::string& path, const std::vector<int>& programs,
                             const std::function<void()>& before_long_read) {
  const Words as_they_come = split("-map 0:v:0? -map 0:a? -c copy");
  // A pipe cannot be read twice.
  if (std::error_code ignored; std::filesystem::is_other(path, ignored)) {
    return TrackSelection{.output_options = as_they_come,
                          .news = {fmt::format("a pipe's tracks cannot be listed: {}", kWhatIsSent)}};
  }
  const FileSurvey file = survey_file(path, programs, before_long_read);
  if (file.tracks.empty()) return TrackSelection{.output_options = as_they_come};
  if (file.codec_change) {
    return TrackSelection{.news = {fmt::format("the file's {}, so it is sent as it is", *file.codec_change)},
                          .bypasses_ffmpeg = true};
  }
  Selector selector{file};
  for (const Track& track : file.tracks) selector.add(track);
  return selector.finish();
}

}  // namespace mixcast::ingest
