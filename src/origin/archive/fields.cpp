#include "origin/archive/fields.h"

#include <charconv>
#include <utility>

namespace mixcast {

std::int64_t read_below(Reader& in, std::int64_t limit) {
  const std::uint64_t value = in.u64();
  if (std::cmp_less(value, limit)) return static_cast<std::int64_t>(value);
  in.reject();
  return 0;
}

EventTime read_time(Reader& in) {
  return EventTime{read_below(in, kTimeLimit.time_since_epoch().count()) * 1us};
}

void write_time(Writer& out, EventTime time) {
  out.u64(std::clamp(time, EventTime{}, kTimeLimit - 1us).time_since_epoch().count());
}

std::string_view Fields::word() {
  const std::string_view word = rest_.substr(0, rest_.find_first_of(" -"));
  rest_.remove_prefix(std::min(word.size() + 1, rest_.size()));
  return word;
}

std::int64_t Fields::number(std::int64_t limit) {
  const std::uint64_t value = parse(10);
  ok_ = ok_ && std::cmp_less(value, limit);
  return ok_ ? static_cast<std::int64_t>(value) : 0;
}

std::uint64_t Fields::hex() { return parse(16); }

std::uint64_t Fields::parse(int base) {
  const std::string_view digits = word();
  std::uint64_t value = 0;
  const auto [end, error] = std::from_chars(digits.data(), digits.data() + digits.size(), value, base);
  ok_ = ok_ && error == std::errc{} && end == digits.data() + digits.size();
  return ok_ ? value : 0;
}

}  // namespace mixcast
