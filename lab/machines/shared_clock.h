#pragma once

#include <functional>
#include <thread>

#include "lab/run/clock.h"
#include "platform/net/udp_socket.h"

// One machine keeps the checker's time, and the others set their steady clocks by it once. Wall clocks play
// no part, so a test may do to them what it likes.
namespace mixcast::lab {

inline constexpr std::uint16_t kClockPort = 6999;

// One question to the keeper, and its answer.
struct ClockReading {
  Duration asked{};
  Duration told{};  // By the keeper's clock.
  Duration answered{};

  [[nodiscard]] Duration round_trip() const { return answered - asked; }
  // How far the keeper is ahead, if both ways took equally long.
  [[nodiscard]] Duration offset() const { return told - (asked + answered) / 2; }
};

// A thread that tells `clock`'s time to all who ask.
Result<std::jthread> keep_time(const Address& listen, RunClock clock);

// Waits up to a minute for the keeper.
Result<RunClock> set_clock_by(const Address& keeper);

// A thread that goes on asking, twenty times a second. That measures the clock's error, and the gaps tell
// when this machine was cut off.
Result<std::jthread> watch_clock(const Address& keeper, RunClock clock,
                                 const std::function<void(const ClockReading&)>& sink);

}  // namespace mixcast::lab
