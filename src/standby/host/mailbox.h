#pragma once

#include <mutex>

#include "standby/io.h"

namespace mixcast::standby {

// Brings the outcomes of work on other threads to the member's.
class Mailbox {
 public:
  void put(Input input) {
    const std::lock_guard lock{mutex_};
    inputs_.push_back(std::move(input));
  }
  [[nodiscard]] std::vector<Input> take() {
    const std::lock_guard lock{mutex_};
    return std::exchange(inputs_, {});
  }

 private:
  std::mutex mutex_;
  std::vector<Input> inputs_;
};

}  // namespace mixcast::standby
