#include "origin/archive/rung_names.h"

#include <fmt/format.h>

#include <fstream>
#include <iterator>
#include <sstream>

#include "base/ladder.h"
#include "origin/archive/checksum.h"
#include "origin/archive/fields.h"

namespace mixcast {
namespace {

Path file_in(const Path& folder) { return folder / "rung-names"; }

}  // namespace

Result<> note_rung_names(const Path& folder, EventTime now, const std::vector<std::string>& names) {
  if (const auto noted = read_rung_names(folder); noted && (*noted)(EventTime::max()) == names) return {};
  // It begins with the line break, in case a crash has torn the line before.
  std::ofstream file{file_in(folder), std::ios::app};
  file << '\n'
       << line_with_checksum(fmt::format("{} {}", now.time_since_epoch() / 1ms, fmt::join(names, " ")))
       << std::flush;
  if (!file) return fail_errno("cannot write {}", file_in(folder).string());
  return {};
}

Result<RungNames> read_rung_names(const Path& folder) {
  const auto bytes = read_file(file_in(folder), SIZE_MAX);
  if (!bytes) return errno == ENOENT ? Result<RungNames>{} : fail("{}", bytes.error());
  RungNames names;
  std::istringstream text{std::string{bytes->begin(), bytes->end()}};
  for (std::string line; std::getline(text, line);) {
    Fields fields{checked_line(line).value_or("")};
    const EventTime time = fields.ms();
    std::istringstream words{std::string{fields.rest()}};
    const std::vector<std::string> given{std::istream_iterator<std::string>{words}, {}};
    if (fields.ok() && std::ranges::all_of(given, is_rung_name)) {
      names.starts.emplace_back(time, given);
    } else if (!line.empty()) {
      // That start may have come at any time after the one before it.
      (names.starts.empty() ? names.starts.emplace_back() : names.starts.back()).second.clear();
    }
  }
  return names;
}

std::vector<std::string> RungNames::operator()(EventTime time) const {
  if (starts.empty()) return {};
  const auto has_begun = [&](const auto& start) { return start.first <= time; };
  return std::find_if(starts.rbegin(), starts.rend() - 1, has_begun)->second;
}

}  // namespace mixcast
