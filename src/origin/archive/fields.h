#pragma once

#include <string_view>

#include "base/bytes.h"
#include "base/units.h"

// The one reader of times and numbers in stored files and in what partners send. Whatever passes can be
// written again in any format, and added to or subtracted from its like without an overflow.
namespace mixcast {

// Numbers, and times in milliseconds, have 48 bits.
inline constexpr std::int64_t kNumberLimit = std::int64_t{1} << 48;
inline constexpr EventTime kTimeLimit{kNumberLimit * 1ms};
inline constexpr std::int64_t kOffsetLimit = std::int64_t{1} << 62;  // In a take.
// A process numbers the cuts that it spools below this.
inline constexpr SegmentId kCutsPerWriter = SegmentId{1} << 36;

// Both take 8 bytes. What is out of range rejects `in`, and reads as 0.
[[nodiscard]] std::int64_t read_below(Reader& in, std::int64_t limit);
[[nodiscard]] EventTime read_time(Reader& in);
// The nearest time that can be read again.
void write_time(Writer& out, EventTime time);

// The same for a name or a line, whose fields are parted by one space or hyphen.
class Fields {
 public:
  explicit Fields(std::string_view text) : rest_(text) {}

  std::string_view word();
  std::int64_t number(std::int64_t limit = kNumberLimit);
  std::uint32_t u32() { return static_cast<std::uint32_t>(number(std::int64_t{1} << 32)); }
  std::uint64_t hex();
  EventTime ms() { return EventTime{number() * 1ms}; }
  EventTime us() { return EventTime{number(kTimeLimit.time_since_epoch().count()) * 1us}; }

  [[nodiscard]] std::string_view rest() const { return rest_; }
  // Earlier versions wrote fewer fields.
  [[nodiscard]] bool has_more() const { return !rest_.empty(); }
  [[nodiscard]] bool ok() const { return ok_; }

 private:
  std::uint64_t parse(int base);

  std::string_view rest_;
  bool ok_ = true;
};

}  // namespace mixcast
