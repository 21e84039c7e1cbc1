#pragma once

#include <sys/types.h>
#include <unistd.h>

#include <optional>
#include <string>
#include <vector>

#include "base/result.h"

namespace mixcast {

struct Command {
  std::vector<std::string> words;    // The first is looked up on PATH.
  std::vector<std::string> secrets;  // NAME=value, for the environment: anyone can read a command line.
  int input = STDIN_FILENO;
  int output = STDOUT_FILENO;
  int errors = STDERR_FILENO;
};

[[nodiscard]] bool is_on_path(std::string_view program);

// A program that we run. It outlives neither this object nor the thread that started it.
class Child {
 public:
  struct Exit {
    bool crashed = false;  // A signal ended it.
    int code = 0;

    [[nodiscard]] bool ok() const { return !crashed && code == 0; }
  };

  static Result<Child> start(const Command& command);
  Child(Child&& other) noexcept : pid_(std::exchange(other.pid_, 0)) {}
  ~Child();

  // Once either has returned an Exit, neither may be called again.
  [[nodiscard]] std::optional<Exit> poll();
  Exit wait();
  // By a signal.
  [[nodiscard]] bool is_paused() const;
  void resume() const;

 private:
  explicit Child(pid_t pid) : pid_(pid) {}
  std::optional<Exit> reap(int options);

  pid_t pid_;
};

}  // namespace mixcast
