#pragma once

#include <atomic>
#include <functional>
#include <thread>
#include <vector>

namespace mixcast::lab {

// Threads that do the same tasks round after round. Each begins with its own share, whose data its cache
// still holds, and then helps the others. A round ends when its tasks are done, not when every thread has
// shown up, so on a busy machine a thread without a core delays nobody unless it is in the middle of a task.
class Crew {
 public:
  using Work = std::function<void(int thread, int task)>;

  // The caller of run_round() is thread 0.
  Crew(int threads, int tasks_each, Work work);
  ~Crew();

  void run_round();

 private:
  struct alignas(64) Cursor {
    std::atomic<std::int64_t> claimed = 0;  // Tasks of one share, over all rounds.
  };

  void serve(int thread);
  void work_through(int thread, std::uint32_t round);

  int threads_;
  int tasks_each_;
  Work work_;
  std::vector<Cursor> cursors_;
  alignas(64) std::atomic<std::uint32_t> round_ = 0;
  std::atomic<bool> closing_ = false;
  alignas(64) std::atomic<int> unfinished_ = 0;
  std::vector<std::jthread> helpers_;
};

}  // namespace mixcast::lab
