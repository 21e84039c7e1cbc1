#include "origin/control/source.h"

#include <unistd.h>

#include "platform/net/resolve.h"

namespace mixcast {

Result<Source> Source::parse(const std::string& text) {
  if (text == "-") return Source{.kind = "stdin"};
  if (text == "test") return Source{.kind = "test"};
  for (const std::string kind : {"rtmp", "srt", "udp"}) {
    if (!text.starts_with(kind + "://")) continue;
    const auto address = resolve(text.substr(kind.size() + 3));
    if (!address || address->port == 0)
      return fail("'{}' is not an address to listen on, like {}://0.0.0.0:9000", text, kind);
    return Source{.kind = kind, .address = *address};
  }
  if (access(text.c_str(), R_OK) == 0) return Source{.kind = "file", .path = text};
  return fail("'{}' is not a readable file, 'test', '-', or an rtmp://, srt:// or udp:// address", text);
}

}  // namespace mixcast
