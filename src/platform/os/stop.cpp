#include "platform/os/stop.h"

#include <poll.h>
#include <sys/eventfd.h>
#include <sys/time.h>
#include <unistd.h>

#include <atomic>
#include <cerrno>
#include <csignal>
#include <cstring>
#include <tuple>

namespace mixcast {
namespace {

std::atomic<bool> requested = false;
std::atomic<int> notice_seconds = 0;
std::atomic<bool> has_notice = false;
std::atomic<bool> hung_up = false;
std::atomic<const char*> last_words = nullptr;

void terminate() {
  const int saved_errno = errno;
  const itimerval grace{.it_value = {.tv_sec = 1, .tv_usec = 500'000}};
  if (!requested) setitimer(ITIMER_REAL, &grace, nullptr);
  request_stop();
  errno = saved_errno;
}

void on_overdue(int /*signal*/) {
  if (has_notice && !requested) return terminate();
  pollfd log{STDERR_FILENO, POLLOUT};
  if (const char* line = last_words; line != nullptr && poll(&log, 1, 0) > 0)
    std::ignore = write(STDERR_FILENO, line, std::strlen(line));
  _exit(0);
}

void on_terminate(int signal) {
  if (signal != SIGTERM || notice_seconds == 0 || requested || has_notice.exchange(true)) return terminate();
  const itimerval notice{.it_value = {.tv_sec = notice_seconds}};
  setitimer(ITIMER_REAL, &notice, nullptr);
}

}  // namespace

void handle_signals() {
  (void)stop_fd();  // Not to be made inside a handler.
  std::signal(SIGPIPE, SIG_IGN);
  std::signal(SIGXFSZ, SIG_IGN);
  std::signal(SIGALRM, on_overdue);
  std::signal(SIGTERM, on_terminate);
  std::signal(SIGINT, on_terminate);
  if (std::signal(SIGHUP, on_terminate) == SIG_IGN) std::signal(SIGHUP, SIG_IGN);  // As under nohup.
  sigset_t none;  // A parent's blocked signals are inherited.
  sigemptyset(&none);
  pthread_sigmask(SIG_SETMASK, &none, nullptr);
}

void set_last_words(const char* line) { last_words = line; }

void put_off_termination(int seconds) { notice_seconds = seconds; }

bool termination_is_due() { return has_notice || requested; }

void survive_hangups() {
  std::signal(SIGHUP, [](int) { hung_up = true; });
}

bool take_hangup() { return hung_up.exchange(false); }

void leave_signals_to_others() {
  sigset_t all;
  sigfillset(&all);
  pthread_sigmask(SIG_BLOCK, &all, nullptr);
}

void request_stop() {
  requested = true;
  eventfd_write(stop_fd(), 1);
}

bool stop_requested() { return requested; }

int stop_fd() {
  static const int fd = eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK);
  return fd;
}

}  // namespace mixcast
