#pragma once

#include "lab/sim/web/messages.h"

namespace mixcast::lab {

// Cuts one of our servers' HTTP responses into the messages that a page reads. A body without a length is the
// HTTP stream.
class ResponseReader {
 public:
  void add(ByteView bytes);
  [[nodiscard]] std::optional<Bytes> poll();

  [[nodiscard]] bool has_message() const { return !messages_.empty(); }
  [[nodiscard]] bool is_whole() const { return whole_; }

 private:
  void read_head();
  void read_frames(std::size_t fresh);

  std::string unread_;
  int status_ = 0;
  std::optional<std::size_t> length_;
  bool whole_ = false;
  std::deque<Bytes> messages_;
};

}  // namespace mixcast::lab
