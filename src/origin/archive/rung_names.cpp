#include "origin/archive/rung_names.h"

#include <fmt/format.h>

#include <fstream>
#include <iterator>
#include <optional>
#include <sstream>

namespace mixcast {
namespace {

Path file_in(const Path& folder) { return folder / "rung-names"; }

}  // namespace

Result<> note_rung_names(const Path& folder, EventTime now, const std::vector<std::string>& names) {
  if (rung_names_at(folder, EventTime::max()) == names) return {};
  // It begins with the line break, in case a crash has torn the line before.
  std::ofstream file{file_in(folder), std::ios::app};
  file << fmt::format("\n{} {}", now.time_since_epoch() / 1ms, fmt::join(names, " ")) << std::flush;
  if (!file) return fail_errno("cannot write {}", file_in(folder).string());
  return {};
}

std::vector<std::string> rung_names_at(const Path& folder, EventTime time) {
  std::optional<std::vector<std::string>> names;
  std::ifstream file{file_in(folder)};
  for (std::string line; std::getline(file, line);) {
    std::istringstream words{line};
    std::int64_t since_ms = 0;
    if (words >> since_ms && (!names || since_ms <= time.time_since_epoch() / 1ms))
      names.emplace(std::istream_iterator<std::string>{words}, std::istream_iterator<std::string>{});
  }
  return names.value_or(std::vector<std::string>{});
}

}  // namespace mixcast
