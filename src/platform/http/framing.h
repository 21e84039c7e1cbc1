#pragma once

#include <map>

#include "platform/http/message.h"

// HTTP/1.1 as bytes. Beast does the work, behind this header.
namespace mixcast::http {

inline constexpr std::size_t kMaxHeadBytes = 8192;

using Header = std::pair<const char*, const char*>;

struct RequestHead {
  Request request;  // Without `from`.
  std::multimap<std::string, std::string> fields;
  bool keep_alive = false;
};

// `text` ends with the empty line. Nothing if it is malformed, or announces a body.
[[nodiscard]] std::optional<RequestHead> parse_head(std::string_view text);
[[nodiscard]] std::string format_head(const Response& response, std::span<const Header> headers,
                                      bool keep_alive);
[[nodiscard]] std::string_view body_of(const Response& response);

}  // namespace mixcast::http
