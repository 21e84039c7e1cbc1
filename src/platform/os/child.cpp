#include "platform/os/child.h"

#include <sys/prctl.h>
#include <sys/wait.h>

#include <csignal>
#include <ranges>

#include "platform/os/pipe.h"
#include "platform/os/system.h"

namespace mixcast {
namespace {

std::vector<char*> pointers_to(const std::vector<std::string>& strings, char** followed_by = nullptr) {
  std::vector<char*> pointers;
  for (const std::string& text : strings) pointers.push_back(const_cast<char*>(text.c_str()));
  for (; followed_by != nullptr && *followed_by != nullptr; ++followed_by) pointers.push_back(*followed_by);
  pointers.push_back(nullptr);
  return pointers;
}

// Runs between fork and exec, so it may not allocate. Returns only on failure.
void become(const Command& command, char* const* words, char* const* environment) {
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  sigset_t none;
  sigemptyset(&none);
  sigprocmask(SIG_SETMASK, &none, nullptr);
  setpgid(0, 0);  // Ctrl-C is for the parent, which knows in what order to stop.
  dup2(command.input, STDIN_FILENO);
  dup2(command.output, STDOUT_FILENO);
  dup2(command.errors, STDERR_FILENO);
  close_range(STDERR_FILENO + 1, ~0U, CLOSE_RANGE_CLOEXEC);
  execvpe(words[0], words, environment);
}

}  // namespace

bool is_on_path(std::string_view program) {
  const char* path = std::getenv("PATH");
  return std::ranges::any_of(
      std::views::split(std::string_view{path != nullptr ? path : "/bin:/usr/bin"}, ':'),
      [&](const auto& folder) {
        return access((Path{folder.begin(), folder.end()} / program).c_str(), X_OK) == 0;
      });
}

Result<Child> Child::start(const Command& command) {
  const std::vector<char*> words = pointers_to(command.words);
  const std::vector<char*> environment = pointers_to(command.secrets, environ);
  Pipe failure = Pipe::open();  // A successful exec closes it unwritten.
  const pid_t pid = fork();
  if (pid < 0) return fail_errno("cannot run {}", words[0]);
  if (pid == 0) {
    become(command, words.data(), environment.data());
    _exit(write(failure.writing.get(), &errno, sizeof errno) > 0 ? 127 : 126);
  }
  Child child{pid};
  failure.writing = {};
  if (read(failure.reading.get(), &errno, sizeof errno) > 0) return fail_errno("cannot run {}", words[0]);
  return child;
}

Child::~Child() {
  if (pid_ == 0) return;
  kill(pid_, SIGKILL);
  wait();
}

std::optional<Child::Exit> Child::poll() { return reap(WNOHANG); }

Child::Exit Child::wait() { return reap(0).value_or(Exit{.crashed = true}); }

bool Child::is_paused() const {
  siginfo_t info{};
  return pid_ != 0 && waitid(P_PID, pid_, &info, WSTOPPED | WNOHANG | WNOWAIT) == 0 && info.si_pid != 0;
}

void Child::resume() const {
  if (pid_ != 0) kill(pid_, SIGCONT);
}

std::optional<Child::Exit> Child::reap(int options) {
  int status = 0;
  if (TEMP_FAILURE_RETRY(waitpid(pid_, &status, options)) != pid_) return std::nullopt;
  pid_ = 0;
  return Exit{.crashed = WIFSIGNALED(status), .code = WEXITSTATUS(status)};
}

}  // namespace mixcast
