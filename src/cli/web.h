#pragma once

#include "cli/command.h"
#include "platform/http/server.h"

namespace mixcast {

// --web, --web-cert and --web-key. What they fill must outlive the parsing.
void add_web(CLI::App& command, http::PublicPort& web, const std::string& purpose);
[[nodiscard]] inline bool is_web_url(std::string_view url) {
  return url.starts_with("http://") || url.starts_with("https://");
}
Result<> check_web(const http::PublicPort& web);

}  // namespace mixcast
