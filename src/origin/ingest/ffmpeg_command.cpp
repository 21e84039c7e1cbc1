#include "origin/ingest/ffmpeg_command.h"

#include <iterator>
#include <sstream>

namespace mixcast::ingest {

Words split(const std::string& text) {
  std::istringstream stream{text};
  return {std::istream_iterator<std::string>{stream}, {}};
}

Command ffmpeg(std::initializer_list<Words> parts, Duration lead) {
  Command command{.words = split("ffmpeg -nostdin -hide_banner -loglevel error")};
  for (const Words& part : parts) command.words.insert(command.words.end(), part.begin(), part.end());
  // By default the muxer holds audio for 350 ms, and waits up to 10 s for a stream that lags. A frame that
  // states its length can be shown without waiting for the next one.
  const Words output = split(
      fmt::format("-f mpegts -flush_packets 1 -muxdelay 0 -max_interleave_delta {} -omit_video_pes_length 0 "
                  "-pes_payload_size 0 pipe:1",
                  lead / 1us));
  command.words.insert(command.words.end(), output.begin(), output.end());
  return command;
}

void for_each_line(Pipe pipe, const std::function<void(std::string)>& visit) {
  pipe.writing = {};
  std::string line;
  std::array<char, 4096> buffer{};
  for (ssize_t count = 0;
       (count = TEMP_FAILURE_RETRY(read(pipe.reading.get(), buffer.data(), buffer.size()))) > 0;) {
    for (const char letter : std::span{buffer}.first(count))
      letter == '\n' ? visit(std::exchange(line, {})) : line.push_back(letter);
  }
}

}  // namespace mixcast::ingest
