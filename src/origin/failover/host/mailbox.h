#pragma once

#include <poll.h>
#include <sys/eventfd.h>

#include <mutex>

#include "origin/failover/io.h"
#include "platform/os/system.h"

namespace mixcast::standby {

// Brings the outcomes of work on other threads to the member's.
class Mailbox {
 public:
  void put(Input input) {
    const std::lock_guard lock{mutex_};
    if (inputs_.empty()) eventfd_write(news_.get(), 1);
    inputs_.push_back(std::move(input));
  }
  [[nodiscard]] std::vector<Input> take() {
    const std::lock_guard lock{mutex_};
    if (eventfd_t ignored = 0; !inputs_.empty()) eventfd_read(news_.get(), &ignored);
    return std::exchange(inputs_, {});
  }
  [[nodiscard]] pollfd interest() const { return {news_.get(), POLLIN}; }

 private:
  Fd news_{eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)};
  std::mutex mutex_;
  std::vector<Input> inputs_;
};

}  // namespace mixcast::standby
