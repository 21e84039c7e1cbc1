#include <gtest/gtest.h>
#include <sys/wait.h>

#include <thread>

#include "platform/os/system.h"

namespace mixcast {
namespace {

TEST(ProcessAge, CountsFromTheFork) {
  const Instant before = host_now();
  const pid_t child = fork();
  if (child == 0) {
    std::this_thread::sleep_for(100ms);
    const Duration age = process_age();
    _exit(age >= 100ms && age <= host_now() - before + 10ms ? 0 : 1);
  }
  int status = -1;
  waitpid(child, &status, 0);
  EXPECT_EQ(status, 0);
}

}  // namespace
}  // namespace mixcast
