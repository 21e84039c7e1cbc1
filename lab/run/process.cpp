#include "lab/run/process.h"

#include <fmt/format.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <array>
#include <csignal>
#include <cstring>
#include <fstream>

namespace mixcast::lab {
namespace {

// Runs in the child of vfork(), so it makes only system calls.
[[noreturn]] void become(char* const* arguments, const std::array<int, 4>& streams, pid_t parent) {
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  if (getppid() != parent) _exit(127);
  signal(SIGPIPE, SIG_DFL);
  sigset_t stop;
  sigemptyset(&stop);
  sigaddset(&stop, SIGTERM);
  sigprocmask(SIG_BLOCK, &stop, nullptr);
  for (int fd = 0; fd < std::ssize(streams); ++fd) {
    if (streams[fd] >= 0) dup2(streams[fd], fd);
  }
  execvp(arguments[0], arguments);
  _exit(127);
}

// fork() would stall the forwarder while it copies our page tables.
[[gnu::noinline]] pid_t start_child(char* const* arguments, const std::array<int, 4>& streams) {
  const pid_t parent = getpid();
  const pid_t child = vfork();
  if (child == 0) become(arguments, streams, parent);
  return child;
}

std::string read_all(const Fd& from) {
  std::string all;
  std::array<char, 1 << 16> chunk;
  for (ssize_t size; (size = read(from.get(), chunk.data(), chunk.size())) > 0;)
    all.append(chunk.data(), size);
  return all;
}

}  // namespace

Result<pid_t> spawn(const Command& command, const Streams& streams) {
  std::vector<char*> arguments;
  for (const std::string& argument : command) arguments.push_back(const_cast<char*>(argument.c_str()));
  arguments.push_back(nullptr);
  Pipe exec = Pipe::open();
  const pid_t child = start_child(arguments.data(), {streams.input.get(), streams.output.get(),
                                                     streams.errors.get(), streams.events.get()});
  if (child < 0) return fail("cannot start {}: {}", command[0], std::strerror(errno));
  // vfork() returns a moment before the child has left our memory. Its end of the pipe closes after that.
  exec.writing = {};
  read_all(exec.reading);
  return child;
}

Result<std::string> output_of(const Command& command) {
  Pipe pipe = Pipe::open();
  const auto child = spawn(command, {.output = std::move(pipe.writing)});
  if (!child) return tl::unexpected{child.error()};
  std::string output = read_all(pipe.reading);
  int status = 0;
  waitpid(*child, &status, 0);
  if (status != 0) return fail("`{}` failed", fmt::join(command, " "));
  return output;
}

// Peak memory comes from /proc, because ru_maxrss is inherited across exec.
ProcessLoad load_of(pid_t pid) {
  std::ifstream status(fmt::format("/proc/{}/status", pid));
  double peak_kib = 0;
  for (std::string word; status >> word && word != "VmHWM:";) continue;
  status >> peak_kib;

  std::ifstream schedule(fmt::format("/proc/{}/schedstat", pid));
  std::int64_t ran_ns = 0;
  std::int64_t waited_ns = 0;
  std::int64_t turns = 0;
  schedule >> ran_ns >> waited_ns >> turns;
  return {.peak_rss_mb = peak_kib / 1024, .waited = Duration{waited_ns / 1000}, .turns = turns};
}

}  // namespace mixcast::lab
