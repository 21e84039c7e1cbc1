#include <fmt/chrono.h>

#include <nlohmann/json.hpp>

#include "os/system.h"

namespace mixcast {
namespace {

std::string json_role;  // Empty while logs are plain.

std::string to_json(std::string_view level, std::string_view message) {
  const Duration now = wall_clock().time_since_epoch();
  const nlohmann::ordered_json line{
      {"time", fmt::format("{:%FT%T}.{:03}Z", fmt::gmtime(now / 1s), now / 1ms % 1000)},
      {"level", level},
      {"role", json_role},
      {"message", message}};
  return line.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
}

}  // namespace

void log(std::string_view level, std::string_view message) {
  const std::string line = logging_json() ? to_json(level, message) : fmt::format("mixcast: {}", message);
  std::fputs((line + '\n').c_str(), stderr);
}

void log_as_json(std::string role) { json_role = std::move(role); }

bool logging_json() { return !json_role.empty(); }

}  // namespace mixcast
