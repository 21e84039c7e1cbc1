#pragma once

#include "tests/support/coded_clip.h"

namespace mixcast::testing {

// Four seconds of x264 in three programs, 144, 96 and 48 lines high, that share two languages. The first has
// 60 pictures a second, and the others 30.
inline Bytes encode_ladder(const std::string& options = "-bf 0 -force_key_frames 'expr:gte(t,n_forced)'") {
  const Scratch folder;
  run_ffmpeg(
      folder,
      "-f lavfi -i testsrc2=size=256x144:rate=60 -f lavfi -i sine=440 -f lavfi -i sine=880 -t 4 "
      "-filter_complex '[0]split=3[a][x][y];[x]fps=30,scale=170:96[b];[y]fps=30,scale=86:48[c]' "
      "-map '[a]' -map '[b]' -map '[c]' -map 1 -map 2 -c:v libx264 -preset veryfast -threads 1 "
      "-sc_threshold 0 -c:a aac -program st=0:st=3:st=4 -program st=1:st=3:st=4 -program st=2:st=3:st=4 " +
          options + " ladder.ts");
  return contents(folder / "ladder.ts");
}

// A hash for each frame that FFmpeg gives under these output options.
inline std::vector<std::string> frame_hashes(ByteView stream, const std::string& options) {
  const Scratch folder;
  std::ofstream{folder / "in.ts"}.write(reinterpret_cast<const char*>(stream.data()), std::ssize(stream));
  run_ffmpeg(folder, "-i in.ts " + options + " -autoscale 0 -vsync passthrough -f framemd5 frames.txt");
  std::vector<std::string> hashes;
  std::ifstream lines{folder / "frames.txt"};
  for (std::string line; std::getline(lines, line);) {
    std::array<char, 33> hash{};
    if (std::sscanf(line.c_str(), "%*d, %*d, %*d, %*d, %*d, %32s", hash.data()) == 1)
      hashes.emplace_back(hash.data());
  }
  return hashes;
}

}  // namespace mixcast::testing
