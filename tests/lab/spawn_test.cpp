#include <gtest/gtest.h>
#include <sched.h>
#include <sys/mman.h>
#include <sys/wait.h>

#include <csignal>
#include <thread>

#include "lab/run/clock.h"
#include "lab/run/process.h"

namespace mixcast::lab {
namespace {

TEST(Spawn, AChildIsNeverMeasuredWithItsParentsMemory) {
  const std::vector<char> ballast(100 << 20, 1);
  // As in the lab, one thread maps memory, which holds up an exec, and an urgent one measures.
  const std::jthread mapper{[](const std::stop_token& stop) {
    while (!stop.stop_requested())
      munmap(mmap(nullptr, 1 << 20, PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_POPULATE, -1, 0), 1 << 20);
  }};
  std::jthread{[] {
    cpu_set_t one{};
    CPU_SET(sched_getcpu(), &one);
    sched_setaffinity(0, sizeof one, &one);
    make_thread_urgent();
    for (int i = 0; i < 1000; ++i) {
      const pid_t child = spawn({"sleep", "10"}, {}).value();
      EXPECT_LT(load_of(child).peak_rss_mb, 50);
      kill(child, SIGKILL);
      waitpid(child, nullptr, 0);
    }
  }}.join();
  EXPECT_EQ(ballast.back(), 1);
}

TEST(Spawn, ARoleThatIsToldToStopAsItStartsExitsCleanly) {
  const pid_t child = spawn({MIXCAST_BIN_DIR "/mixcast", "tracker", "--channel", std::string(64, '1'),
                             "--listen", "127.0.0.1:0"},
                            {})
                          .value();
  kill(child, SIGTERM);
  int status = -1;
  waitpid(child, &status, 0);
  EXPECT_EQ(status, 0);
}

}  // namespace
}  // namespace mixcast::lab
