#pragma once

#include <string>
#include <vector>

#include "base/address.h"
#include "platform/http/certificate.h"

namespace mixcast {

// One --input of `mixcast broadcast`.
struct Source {
  // "rtmp", "rtmps", "srt", "srt-caller", "udp", "whip", "whips", "hls", "carry", "file", "test" or "stdin".
  std::string kind;
  std::string path;                              // A file's.
  Address address;                               // Where the first seven listen, or call.
  std::string senders;                           // Of "udp": a SenderList, if it has one.
  std::vector<std::string> settings;             // NAME=value, for mixcast-ingest's environment.
  std::optional<http::Certificate> certificate;  // Of "rtmps" and "whips".

  static Result<Source> parse(const std::string& text);
  [[nodiscard]] bool is_on_network() const { return address.port != 0; }
};

}  // namespace mixcast
