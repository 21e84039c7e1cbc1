#include <fmt/chrono.h>

#include <atomic>
#include <nlohmann/json.hpp>

#include "platform/os/line_writer.h"
#include "platform/os/system.h"

namespace mixcast {
namespace {

std::string json_role;  // Empty while logs are plain.
LineWriter* background_errors = nullptr;
LineWriter* background_output = nullptr;
std::atomic<std::uint64_t> lost_lines = 0;
std::atomic<std::uint64_t> lost_lines_told = 0;

std::string to_json(std::string_view level, std::string_view message) {
  const Duration now = wall_clock().time_since_epoch();
  const nlohmann::ordered_json line{
      {"time", fmt::format("{:%FT%T}.{:03}Z", fmt::gmtime(now / 1s), now / 1ms % 1000)},
      {"level", level},
      {"role", json_role},
      {"message", message}};
  return line.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
}

std::string to_line(std::string_view level, std::string_view message) {
  return (logging_json() ? to_json(level, message) : fmt::format("mixcast: {}", message)) + '\n';
}

void drain_at_exit() {
  const auto deadline = std::chrono::steady_clock::now() + 500ms;
  background_output->drain(deadline);
  background_errors->drain(deadline);
}

}  // namespace

void log(std::string_view level, std::string_view message) {
  std::string text = to_line(level, message);
  if (background_errors == nullptr) return void(std::fputs(text.c_str(), stderr));
  const std::uint64_t lost = lost_lines;
  if (const std::uint64_t untold = lost - std::min(lost, lost_lines_told.load()); untold > 0)
    text.insert(0, to_line("warning", fmt::format("{} lines of this log were lost, unread", untold)));
  if (background_errors->write(std::move(text))) {
    lost_lines_told = lost;
  } else {
    ++lost_lines;
  }
}

void show(std::string text) {
  MIXCAST_CHECK(background_output != nullptr);
  background_output->write(std::move(text));
}

void log_in_background() {
  background_errors = new LineWriter{STDERR_FILENO};
  background_output = new LineWriter{STDOUT_FILENO};
  std::atexit(drain_at_exit);
}

std::uint64_t lost_log_lines() { return lost_lines; }

void log_as_json(std::string role) { json_role = std::move(role); }

bool logging_json() { return !json_role.empty(); }

}  // namespace mixcast
