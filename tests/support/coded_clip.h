#pragma once

#include <fmt/format.h>

#include <cinttypes>

#include "tests/support/scratch.h"

// Real pictures and audio, as FFmpeg codes and delimits them.
namespace mixcast::testing {

struct CodedFrame {
  std::int64_t dts = 0;  // In ticks of 90 kHz.
  std::int64_t pts = 0;
  bool keyframe = false;
  Bytes bytes;
};

struct CodedClip {
  Bytes muxed;  // FFmpeg's own MPEG-TS.
  std::vector<CodedFrame> video;
  std::vector<CodedFrame> audio;
};

inline void run_ffmpeg(const Scratch& folder, const std::string& arguments) {
  const std::string command =
      fmt::format("cd {} && timeout 200 ffmpeg -nostdin -y -v error {}", (folder / "").string(), arguments);
  MIXCAST_CHECK(std::system(command.c_str()) == 0);
}

inline std::vector<CodedFrame> coded_frames(const Path& list, const Path& data) {
  const Bytes bytes = contents(data);
  std::vector<CodedFrame> frames;
  std::ifstream lines{list};
  auto next = bytes.begin();
  for (std::string line; std::getline(lines, line);) {
    CodedFrame frame{.keyframe = line.find("F=0x0") == std::string::npos};
    int size = 0;
    if (std::sscanf(line.c_str(), "0, %" SCNd64 ", %" SCNd64 ", %*d, %d", &frame.dts, &frame.pts, &size) != 3)
      continue;
    frame.bytes.assign(next, next + size);
    next += size;
    frames.push_back(std::move(frame));
  }
  return frames;
}

// 30 pictures a second with a keyframe each second, and a rising tone. `options` name the codecs.
inline CodedClip encode_clip(const std::string& options, int seconds = 3,
                             const std::string& size = "128x72") {
  const Scratch folder;
  run_ffmpeg(
      folder,
      fmt::format("-f lavfi -i testsrc2=size={}:rate=30 -f lavfi -i 'aevalsrc=sin(2000*t+500*t*t)/2:s=48000' "
                  "-t {} -threads 1 -g 30 -sc_threshold 0 {} clip.ts",
                  size, seconds, options));
  run_ffmpeg(folder,
             "-copyts -i clip.ts -map 0:v -c copy -f framecrc v.txt -map 0:v -c copy -f data v.bin "
             "-map 0:a -c copy -f framecrc a.txt -map 0:a -c copy -f data a.bin");
  CodedClip clip{contents(folder / "clip.ts"), coded_frames(folder / "v.txt", folder / "v.bin"),
                 coded_frames(folder / "a.txt", folder / "a.bin")};
  // In HEVC, FFmpeg gives the first zero of a picture's start code to the picture before.
  for (std::size_t i = 1; i < clip.video.size() && clip.video[i].bytes[2] == 1; ++i) {
    if (clip.video[i - 1].bytes.back() != 0) break;
    clip.video[i - 1].bytes.pop_back();
    clip.video[i].bytes.insert(clip.video[i].bytes.begin(), 0);
  }
  return clip;
}

}  // namespace mixcast::testing
