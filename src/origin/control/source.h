#pragma once

#include <string>

#include "base/address.h"

namespace mixcast {

// One --input of `mixcast broadcast`.
struct Source {
  std::string kind;  // "rtmp", "srt", "udp", "file", "test" or "stdin".
  std::string path;  // A file's.
  Address address;   // Where the first three listen.

  static Result<Source> parse(const std::string& text);
  [[nodiscard]] bool listens() const { return address.port != 0; }
};

}  // namespace mixcast
