#pragma once

#include <condition_variable>
#include <mutex>
#include <stop_token>

#include "platform/os/system.h"

namespace mixcast::standby {

// Repeats a read each second until it works. It fails only after a stop. A server must not tell its partners
// that it has nothing because it could not look.
template <typename Read>
auto insist_on(const Read& read, const std::stop_token& stop) {
  std::mutex mutex;
  for (std::unique_lock lock{mutex};;) {
    auto outcome = read().or_else(warn);
    if (outcome || stop.stop_requested()) return outcome;
    std::condition_variable_any{}.wait_for(lock, stop, 1s, [] { return false; });
  }
}

}  // namespace mixcast::standby
