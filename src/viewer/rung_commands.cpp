#include "viewer/rung_commands.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>
#include <nlohmann/json.hpp>

namespace mixcast {
namespace {

constexpr Duration kReadPeriod = 50ms;
constexpr std::size_t kLongestLine = 4096;

}  // namespace

Result<RungWish> apply_command(RungWish wish, std::string_view line, const Ladder& ladder) {
  const auto command = nlohmann::json::parse(line, nullptr, false);
  if (!command.is_object()) return fail(R"(a line must be a JSON object, such as {{"rung":"auto"}})");
  for (const auto& [key, value] : command.items()) {
    if (key == "rung" && value.is_string() && (value == "auto" || is_rung_name(value.get<std::string>()))) {
      wish.name = value == "auto" ? "" : value.get<std::string>();
    } else if (key == "max_height" && value.is_number_unsigned() &&
               value.get<std::uint64_t>() <= UINT16_MAX) {
      wish.max_height = value.get<int>();
    } else {
      return fail(R"(a line may have "rung", with a name or "auto", and "max_height", with a whole number)");
    }
  }
  return check_wish(wish, ladder).map([&] { return wish; });
}

Result<> check_wish(const RungWish& wish, const Ladder& ladder) {
  if (wish.name.empty() || ladder.empty() || find_rung(ladder, wish.name)) return {};
  std::vector<std::string> names;
  for (const RungInfo& rung : ladder) names.push_back(rung.name);
  return fail("the event has no rung named {}; it has {}", wish.name, fmt::join(names, ", "));
}

Result<CommandReader> CommandReader::open(const Path& path) {
  CommandReader reader;
  reader.fd_ = Fd{path == "-" ? dup(STDIN_FILENO) : ::open(path.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC)};
  if (!reader.fd_) return fail_errno("cannot open {}", path.string());
  return reader;
}

std::optional<std::string> CommandReader::poll_line(Instant now) {
  if (pollfd ready{fd_.get(), POLLIN}; now >= next_read_) {
    next_read_ = now + kReadPeriod;
    std::array<char, kLongestLine> buffer;
    const ssize_t count = poll(&ready, 1, 0) > 0 ? read(fd_.get(), buffer.data(), buffer.size()) : 0;
    unread_.append(buffer.data(), std::max<ssize_t>(count, 0));
  }
  const std::size_t end = std::min(unread_.find('\n'), kLongestLine);
  if (end >= unread_.size()) return std::nullopt;
  std::string line = unread_.substr(0, end);
  unread_.erase(0, end + 1);
  return line;
}

}  // namespace mixcast
