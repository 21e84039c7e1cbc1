#pragma once

#include <poll.h>

#include <deque>

#include "media/input_plan.h"
#include "media/ts_framer.h"
#include "platform/os/child.h"
#include "platform/os/pipe.h"

namespace mixcast::ingest {

// One run of FFmpeg, which makes a video track for each rendition out of one MPEG-TS. They keep the input's
// timestamps and keyframes. No call blocks.
class TranscoderProcess {
 public:
  // If there are `skips`, each rendition leaves out so much from the first picture on.
  static Result<TranscoderProcess> start(const std::vector<Rendition>& renditions,
                                         std::span<const Duration> skips = {});
  // Any other that reads and writes MPEG-TS.
  static Result<TranscoderProcess> start(Command command);

  void write(Bytes packets);
  // It then ends, once it has put out all.
  void close() { closes_ = true; }
  // As much as the pipe takes.
  void write_input();
  // Moves what its pipes allow, and returns whole TS packets.
  [[nodiscard]] Bytes advance();

  [[nodiscard]] std::array<pollfd, 2> interests() const;
  [[nodiscard]] std::size_t unwritten_bytes() const { return unwritten_bytes_; }
  [[nodiscard]] bool is_closed() const { return closes_; }
  [[nodiscard]] bool has_ended() const { return ended_; }
  // The last line of its log.
  [[nodiscard]] const std::string& last_words() const { return last_words_; }

 private:
  void read_log();

  Fd input_;
  Fd output_;
  Fd log_;
  std::optional<Child> child_;
  std::deque<Bytes> unwritten_;
  std::size_t unwritten_bytes_ = 0;
  TsFramer framer_;
  std::string last_words_;
  bool closes_ = false;
  bool ended_ = false;
};

}  // namespace mixcast::ingest
