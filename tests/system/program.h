#pragma once

#include <nlohmann/json.hpp>
#include <optional>

#include "lab/run/process.h"
#include "tests/support/scratch.h"

namespace mixcast::testing {

using Json = nlohmann::json;

// The whole lines of a file of JSON lines.
std::vector<Json> parse_lines(std::string_view text);

// A real `mixcast` process. Its stderr, its events and, unless it is given another, its stdout go to files.
class Program {
 public:
  // `wrapper` is a command that runs it, such as prlimit.
  explicit Program(const lab::Command& arguments, lab::Streams streams = {}, lab::Command wrapper = {});
  Program(const Program&) = delete;
  ~Program();

  void signal(int number) const;
  // As a shell gives it. Nothing while it runs.
  [[nodiscard]] std::optional<int> status();
  [[nodiscard]] std::optional<int> wait(Duration patience = 30s);

  [[nodiscard]] Bytes output() const { return contents(files_ / "output"); }
  [[nodiscard]] std::string text() const { return text_of("output"); }
  [[nodiscard]] std::string errors() const { return text_of("errors"); }
  [[nodiscard]] std::vector<Json> events() const { return parse_lines(text_of("events")); }
  [[nodiscard]] std::vector<Json> events(std::string_view kind) const;

 private:
  [[nodiscard]] std::string text_of(const char* name) const;

  Scratch files_;
  pid_t pid_;
  std::optional<int> status_;
};

}  // namespace mixcast::testing
