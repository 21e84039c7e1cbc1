#include "origin/ingest/ffmpeg.h"

#include <fcntl.h>
#include <poll.h>

#include <thread>

#include "origin/ingest/file_tracks.h"
#include "origin/ingest/ts_file.h"
#include "platform/os/backlog.h"

namespace mixcast::ingest {
namespace {

constexpr int kClockBits = 24;
constexpr int kPipeBytes = 1 << 20;  // So that a frame is one read.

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

Result<> pass_on(int input, const std::string& who, Stage& stage) {
  fcntl(input, F_SETPIPE_SZ, kPipeBytes);
  const auto turn = stage.claim_since(who, std::nullopt);
  Bytes buffer(kPipeBytes);
  for (pollfd readable{input, POLLIN};;) {
    poll(&readable, 1, -1);
    const ssize_t count = read(input, buffer.data(), buffer.size());
    if (count == 0) break;
    if (count < 0 && errno != EINTR && errno != EAGAIN) return fail_errno("cannot read the input");
    if (count > 0) turn->write_patiently(ByteView{buffer}.first(count));
    turn->expect_more(unread_bytes(input) > 0);
  }
  return {};
}

void tell_ready() { tell("ready: playing the input"); }

// FFmpeg takes a read error for the end of `input`, and exits with 0. Only its log tells.
Result<> run_to_end(Command ffmpeg, Stage& stage, const std::string& input,
                    const std::function<void()>& on_started) {
  Pipe video = Pipe::open();
  Pipe log = Pipe::open();
  ffmpeg.output = video.writing.get();
  ffmpeg.errors = log.writing.get();
  // Unless told otherwise, FFmpeg has closed up every leap that is not a pause.
  const Leaps leaps =
      std::ranges::count(ffmpeg.words, "-dts_delta_threshold") > 0 ? Leaps::kAreClosedUp : Leaps::kTakeTime;
  return Child::start(ffmpeg).and_then([&](Child child) -> Result<> {
    on_started();
    video.writing = {};
    const std::jthread passing{[&] {
      // Newer FFmpegs cannot pace a file in which a track pauses.
      (input.starts_with("file:") ? play_ts_file(video.reading, "FFmpeg", leaps, stage)
                                  : pass_on(video.reading.get(), "FFmpeg", stage))
          .or_else(tell);
    }};
    bool unreadable = false;
    std::string cause;
    for_each_line(std::move(log), [&](const std::string& line) {
      const bool is_read_error =
          line.starts_with(input + ": ") || line.find("Error during demuxing") != std::string::npos;
      if (cause.empty() || (is_read_error && !unreadable)) cause = line;
      unreadable = unreadable || is_read_error;
      tell(line);
    });
    if (!child.wait().ok() || unreadable) return fail("{}", cause.empty() ? "FFmpeg has died" : cause);
    return {};
  });
}

}  // namespace

Result<> play_file(const std::string& path, Stage& stage) {
  std::once_flag once;
  const auto tell_once = [&] { std::call_once(once, tell_ready); };
  // The survey of a large file takes longer than a start may.
  const TrackSelection tracks = select_tracks(path, stage.plan().programs, tell_once);
  if (tracks.bypasses_ffmpeg) {
    std::ranges::for_each(tracks.news, tell);
    return play_ts_file(Fd{::open(path.c_str(), O_RDONLY | O_CLOEXEC)}, "the file", Leaps::kAreClosedUp,
                        stage);
  }
  const std::string input = "file:" + path;
  return run_to_end(ffmpeg({tracks.input_options, {"-i", input}, tracks.output_options}, tracks.lead), stage,
                    input, [&] {
                      tell_once();
                      std::ranges::for_each(tracks.news, tell);
                      for (const std::string& track : tracks.lost) stage.lose(track);
                    });
}

Result<> play_test_pattern(Stage& stage) {
  return run_to_end(ffmpeg({split("-re -f lavfi -i testsrc2=size=960x576:rate=30"),
                            split("-re -f lavfi -i sine=frequency=220:beep_factor=4:sample_rate=48000"),
                            {"-vf", clock_filter()},
                            split("-c:v libx264 -preset ultrafast -tune zerolatency -threads 1 -g 30"),
                            split("-b:v 1800k -maxrate 1800k -bufsize 600k -c:a aac -b:a 64k")}),
                    stage, "lavfi", tell_ready);
}

Result<> play_stdin(Stage& stage) {
  tell("ready: reading stdin");
  return pass_on(STDIN_FILENO, "stdin", stage);
}

}  // namespace mixcast::ingest
