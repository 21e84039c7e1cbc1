#include "protocol/cdn/names.h"

#include <fmt/format.h>

#include <charconv>

namespace mixcast::safety {

// Only what name() writes is taken, so that nobody can fill a cache with other spellings.
std::optional<Object> Object::parse(std::string_view name) {
  SegmentId first = 0;
  std::from_chars(name.data(), name.data() + name.size(), first);
  if (first < 0 || first >= SegmentId{1} << 48) return std::nullopt;
  for (const Object object : {Object{}, Object{first, 1}, Object{first - first % kBatch, kBatch}}) {
    if (object.name() == name) return object;
  }
  return std::nullopt;
}

std::string Object::name() const {
  if (is_start()) return "start";
  return count == 1 ? fmt::format("{}", first) : fmt::format("{}-{}", first, first + count - 1);
}

}  // namespace mixcast::safety
