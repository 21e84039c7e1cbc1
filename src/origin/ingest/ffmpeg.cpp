#include "origin/ingest/ffmpeg.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <filesystem>
#include <map>
#include <set>
#include <sstream>

#include "origin/ingest/stage.h"
#include "platform/os/child.h"
#include "platform/os/pipe.h"

namespace mixcast::ingest {
namespace {

using Words = std::vector<std::string>;

constexpr int kClockBits = 24;

Words split(const std::string& text) {
  std::istringstream stream{text};
  return {std::istream_iterator<std::string>{stream}, {}};
}

Command ffmpeg(std::initializer_list<Words> parts) {
  Command command{.words = split("ffmpeg -nostdin -hide_banner -loglevel error")};
  for (const Words& part : parts) command.words.insert(command.words.end(), part.begin(), part.end());
  return command;
}

// By default the muxer holds audio for 350 ms, and waits up to 10 s for a stream that lags. A frame that
// states its length can be shown without waiting for the next one.
Words to_stdout() {
  return split(
      "-f mpegts -flush_packets 1 -muxdelay 0 -max_interleave_delta 50000 -omit_video_pes_length 0 "
      "-pes_payload_size 0 pipe:1");
}

// Crops off testsrc2's own counter and calms its colors. Then it stamps each frame with the wall clock, draws
// that stamp, and gives the frame its steady one back.
std::string clock_filter() {
  std::string filter =
      "crop=h=540:y=36,lutyuv=y=10+val*0.42:u=150+(val-128)/7:v=118+(val-128)/9,settb=1/1000,setpts=RTCTIME/"
      "1000,drawbox=h=16:c=black:t=fill,";
  for (int bit = 0; bit < kClockBits; ++bit) {
    filter += fmt::format("drawbox=x=iw*{0}/{1}:w=iw/{1}:h=16:c=white:t=fill:", bit, kClockBits);
    filter += fmt::format("enable='mod(floor(round(t*1000)/{}),2)',", 1 << bit);
  }
  return filter +
         R"(drawtext=text='%{pts\:localtime\:0\:%T}.%{eif\:mod(t*100,100)\:d\:2}':font=monospace:fontsize=96:)"
         "fontcolor=white:box=1:boxcolor=black@0.75:boxborderw=28:x=(w-636)/2:y=(h-72)/2,"
         "settb=1/30,setpts=N";
}

// Until its writers have gone.
void for_each_line(Pipe pipe, const auto& visit) {
  pipe.writing = {};
  std::string line;
  for (char letter = 0; TEMP_FAILURE_RETRY(read(pipe.reading.get(), &letter, 1)) == 1;)
    letter == '\n' ? visit(std::exchange(line, {})) : line.push_back(letter);
}

// What ffprobe says of one track, by the names of its fields.
using Track = std::map<std::string, std::string>;

// None for a pipe, which cannot be read twice.
std::map<int, Track> tracks_of(const std::string& path) {
  if (std::error_code ignored; !std::filesystem::is_regular_file(path, ignored)) return {};
  Pipe answer = Pipe::open();
  Command probe{.words = split("ffprobe -v quiet -show_entries stream=codec_type,codec_name,is_avc -of flat"),
                .output = answer.writing.get()};
  probe.words.push_back("file:" + path);
  const auto child = Child::start(probe);
  std::map<int, Track> tracks;
  for_each_line(std::move(answer), [&](std::string line) {  // streams.stream.0.codec_name="h264"
    std::ranges::replace_if(
        line, [](char each) { return each == '.' || each == '=' || each == '"'; }, ' ');
    const Words words = split(line);
    if (words.size() == 5 && words[0] == "streams") tracks[std::stoi(words[2])][words[3]] = words[4];
  });
  return tracks;
}

struct Selection {
  Words options = split("-map 0:v:0? -map 0:a? -c copy");
  Words left_out;
};

// The first video and all audio, but for further audio that MPEG-TS has no type for.
Selection select_tracks(const std::string& path) {
  const std::set<std::string> portable{"aac", "aac_latm", "mp2", "mp3", "ac3", "eac3", "opus", "dts"};
  Selection selection;
  std::set<std::string> types_seen;
  for (auto& [index, track] : tracks_of(path)) {
    const std::string& type = track["codec_type"];
    const std::string& codec = track["codec_name"];
    const bool first = types_seen.insert(type).second;
    // By itself FFmpeg repeats the parameter sets only at IDR frames, but viewers start at any keyframe.
    if (first && track["is_avc"] == "true")
      selection.options.insert(selection.options.end(), {"-bsf:v", "h264_mp4toannexb,dump_extra"});
    if (type == "video" ? first : type == "audio" && (first || portable.contains(codec))) continue;
    if (type == "audio")
      selection.options.insert(selection.options.end(), {"-map", fmt::format("-0:{}", index)});
    if (type != "attachment") selection.left_out.push_back(fmt::format("{} ({}, {})", index, type, codec));
  }
  return selection;
}

// FFmpeg takes a read error for the end of `input`, and exits with 0. It only names the input in its log.
Result<> run_to_end(Command ffmpeg, const std::string& input = "lavfi", const Words& left_out = {}) {
  Pipe log = Pipe::open();
  ffmpeg.errors = log.writing.get();
  return Child::start(ffmpeg).and_then([&](Child child) -> Result<> {
    tell("ready: playing the input");
    if (!left_out.empty()) {
      tell(fmt::format("left out the file's track(s) {}: only its first video and its audio are sent",
                       fmt::join(left_out, ", ")));
    }
    bool unreadable = false;
    for_each_line(std::move(log), [&](const std::string& line) {
      unreadable = unreadable || line.starts_with(input + ": ");
      tell(line);
    });
    if (!child.wait().ok() || unreadable) return fail("FFmpeg could not play the input");
    return {};
  });
}

}  // namespace

Result<> play_file(const std::string& path) {
  const Selection tracks = select_tracks(path);
  const std::string input = "file:" + path;
  return run_to_end(ffmpeg({{"-re", "-i", input}, tracks.options, to_stdout()}), input, tracks.left_out);
}

Result<> play_test_pattern() {
  return run_to_end(ffmpeg({split("-re -f lavfi -i testsrc2=size=960x576:rate=30"),
                            split("-re -f lavfi -i sine=frequency=220:beep_factor=4:sample_rate=48000"),
                            {"-vf", clock_filter()},
                            split("-c:v libx264 -preset ultrafast -tune zerolatency -threads 1 -g 30"),
                            split("-b:v 1800k -maxrate 1800k -bufsize 600k -c:a aac -b:a 64k"),
                            to_stdout()}));
}

}  // namespace mixcast::ingest
