#include "lab/report/progress.h"

#include <fmt/core.h>
#include <unistd.h>

namespace mixcast::lab {

using Clock = std::chrono::steady_clock;
constexpr const char* kClearLine = "\r\033[K";

Progress::Progress(Duration duration)
    : duration_(duration), terminal_(isatty(STDERR_FILENO) == 1), began_(Clock::now()), shown_(began_) {}

Progress::~Progress() {
  if (terminal_) std::fputs(kClearLine, stderr);
}

void Progress::show(Duration at, int audience) {
  const auto now = Clock::now();
  if (now - shown_ < (terminal_ ? 250ms : 15s) || at <= 0s) return;
  shown_ = now;
  const double spent_s = std::chrono::duration<double>(now - began_).count();
  const int left_s = static_cast<int>(spent_s * (to_seconds(duration_) / to_seconds(at) - 1));
  fmt::print(stderr, "{}{:.0f} of {:.0f} s, {} viewers, {}:{:02} left{}", terminal_ ? kClearLine : "",
             to_seconds(at), to_seconds(duration_), audience, left_s / 60, left_s % 60,
             terminal_ ? "" : "\n");
}

}  // namespace mixcast::lab
