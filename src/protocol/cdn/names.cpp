#include "protocol/cdn/names.h"

#include <fmt/format.h>

#include <charconv>

namespace mixcast::safety {

// Only what name() writes is taken, so that nobody can fill a cache with other spellings.
std::optional<Object> Object::parse(std::string_view name) {
  const bool in_ladder = name.size() > 2 && name[1] == '/';
  const auto rung = in_ladder ? static_cast<Rung>(name[0] - '0') : kWholeStream;
  SegmentId first = 0;
  std::from_chars(name.data() + (in_ladder ? 2 : 0), name.data() + name.size(), first);
  if (rung > kMaxRungs || first < 0 || first >= SegmentId{1} << 48) return std::nullopt;
  for (const Object object :
       {Object{0, 0, rung}, Object{first, 1, rung}, Object{first - first % kBatch, kBatch, rung}}) {
    if (object.name() == name) return object;
  }
  return std::nullopt;
}

std::string Object::name() const {
  if (rung != kWholeStream) return fmt::format("{}/{}", rung, Object{first, count}.name());
  if (is_start()) return "start";
  return count == 1 ? fmt::format("{}", first) : fmt::format("{}-{}", first, first + count - 1);
}

}  // namespace mixcast::safety
