#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <mutex>
#include <thread>

namespace mixcast::standby {

// Runs jobs that block, in order, on a thread. It finishes them all before it is destroyed.
class Worker {
 public:
  using Job = std::function<void(const std::stop_token&)>;

  void post(Job job) {
    const std::lock_guard lock{mutex_};
    jobs_.push_back(std::move(job));
    posted_.notify_one();
  }

 private:
  void run(const std::stop_token& stop) {
    for (std::unique_lock lock{mutex_}; posted_.wait(lock, stop, [&] { return !jobs_.empty(); });
         lock.lock()) {
      const Job job = std::move(jobs_.front());
      jobs_.pop_front();
      lock.unlock();
      job(stop);
    }
  }

  std::mutex mutex_;
  std::condition_variable_any posted_;
  std::deque<Job> jobs_;
  std::jthread thread_{[this](const std::stop_token& stop) { run(stop); }};
};

}  // namespace mixcast::standby
