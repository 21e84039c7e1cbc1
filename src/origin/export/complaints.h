#pragma once

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <span>
#include <sstream>
#include <vector>

namespace mixcast {

// The errors in FFmpeg's log. Its codecs and formats name themselves in front of the level, and may complain
// of a stream that comes through whole. The program itself speaks only of what has failed.
struct Complaints {
  std::vector<std::string> all;
  std::vector<std::string> own;

  explicit Complaints(const std::string& log) {
    std::istringstream lines{log};
    for (std::string line; std::getline(lines, line);) {
      const auto level = std::min(line.find("[error] "), line.find("[fatal] "));
      if (level == std::string::npos || line.size() == level + 8) continue;
      all.push_back(line.substr(level + 8));
      if (level == 0) own.push_back(all.back());
    }
  }

  // FFmpeg 5 exits with 0 even when it could not finish the file, or read one of its inputs to the end.
  [[nodiscard]] bool tell_of_io_error() const {
    return std::ranges::any_of(all, [](const std::string& line) {
      const auto begins = [&](const char* words) { return line.starts_with(words); };
      return std::ranges::any_of(
          std::array{"Error writing trailer", "Error closing file", "Error during demuxing", "file:"},
          begins);
    });
  }

  // The cause comes a line or two before its consequences.
  [[nodiscard]] std::string reason() const {
    if (all.empty()) return "it gave no reason";
    return fmt::to_string(fmt::join(std::span{all}.last(std::min<std::size_t>(all.size(), 3)), "; "));
  }
};

}  // namespace mixcast
