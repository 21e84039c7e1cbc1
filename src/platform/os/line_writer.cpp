#include "platform/os/line_writer.h"

#include <thread>

#include "platform/os/pipe.h"
#include "platform/os/stop.h"

namespace mixcast {
namespace {

constexpr std::size_t kMaxWaiting = 1000;

}  // namespace

bool LineWriter::write(std::string text) {
  const std::lock_guard lock{mutex_};
  if (waiting_.size() == kMaxWaiting) return false;
  waiting_.push_back(std::move(text));
  if (!std::exchange(started_, true)) std::thread{&LineWriter::run, this}.detach();
  changed_.notify_all();
  return true;
}

void LineWriter::drain(std::chrono::steady_clock::time_point deadline) {
  std::unique_lock lock{mutex_};
  changed_.wait_until(lock, deadline, [&] { return waiting_.empty(); });
}

void LineWriter::run() {
  leave_signals_to_others();
  for (std::unique_lock lock{mutex_};;) {
    changed_.wait(lock, [&] { return !waiting_.empty(); });
    const std::string& text = waiting_.front();
    lock.unlock();
    write_all(fd_, {reinterpret_cast<const std::uint8_t*>(text.data()), text.size()});
    lock.lock();
    waiting_.pop_front();
    changed_.notify_all();
  }
}

}  // namespace mixcast
