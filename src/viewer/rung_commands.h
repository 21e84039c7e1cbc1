#pragma once

#include "platform/os/system.h"
#include "protocol/mesh/viewer_types.h"

namespace mixcast {

// `wish`, as changed by one line of --commands, such as {"rung":"480p"}, {"rung":"auto"} or
// {"max_height":720}. With an empty ladder, any well-formed name passes.
[[nodiscard]] Result<RungWish> apply_command(RungWish wish, std::string_view line, const Ladder& ladder);
// It fails, with the names that there are, if the ladder lacks the rung that is wished for.
[[nodiscard]] Result<> check_wish(const RungWish& wish, const Ladder& ladder);

// Reads the lines of --commands from a pipe or a file, without ever waiting. Writers may come and go.
class CommandReader {
 public:
  // "-" is stdin.
  static Result<CommandReader> open(const Path& path);

  [[nodiscard]] std::optional<std::string> poll_line(Instant now);

 private:
  Fd fd_;
  std::string unread_;
  Instant next_read_ = kLongAgo;
};

}  // namespace mixcast
