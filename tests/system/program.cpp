#include "tests/system/program.h"

#include <sys/wait.h>

#include <csignal>
#include <thread>

namespace mixcast::testing {

std::vector<Json> parse_lines(std::string_view text) {
  std::vector<Json> lines;
  for (std::size_t end = 0; (end = text.find('\n')) != std::string_view::npos; text.remove_prefix(end + 1)) {
    lines.push_back(Json::parse(text.substr(0, end)));
  }
  return lines;
}

Program::Program(const lab::Command& arguments, lab::Streams streams, lab::Command wrapper) {
  const auto create = [&](const char* name) {
    return Fd{::open((files_ / name).c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600)};
  };
  if (!streams.input) streams.input = Fd{::open("/dev/null", O_RDONLY | O_CLOEXEC)};
  if (!streams.output) streams.output = create("output");
  streams.errors = create("errors");
  streams.events = create("events");
  wrapper.push_back(MIXCAST_BIN_DIR "/mixcast");
  wrapper.insert(wrapper.end(), arguments.begin(), arguments.end());
  pid_ = lab::spawn(wrapper, streams).value();
}

Program::~Program() {
  if (status()) return;
  signal(SIGKILL);
  waitpid(pid_, nullptr, 0);
}

void Program::signal(int number) const {
  if (!status_) kill(pid_, number);
}

std::optional<int> Program::status() {
  if (int raw = 0; !status_ && waitpid(pid_, &raw, WNOHANG) == pid_) {
    status_ = WIFEXITED(raw) ? WEXITSTATUS(raw) : 128 + WTERMSIG(raw);
  }
  return status_;
}

std::optional<int> Program::wait(Duration patience) {
  for (const Instant deadline = host_now() + patience; !status() && host_now() < deadline;) {
    std::this_thread::sleep_for(2ms);
  }
  return status();
}

std::vector<Json> Program::events(std::string_view kind) const {
  std::vector<Json> all = events();
  std::erase_if(all, [&](const Json& event) { return event["event"] != kind; });
  return all;
}

std::string Program::text_of(const char* name) const {
  const Bytes bytes = contents(files_ / name);
  return {bytes.begin(), bytes.end()};
}

}  // namespace mixcast::testing
