#pragma once

#include <span>
#include <string_view>

#include "platform/http/message.h"

namespace mixcast::http {

struct Asset {
  std::string_view name;
  std::string_view bytes;
};

// The files of web/ and their libraries. web/embed.cmake writes this function.
std::span<const Asset> assets();

Response serve_asset(std::string_view name);
// From the asset NAME.gz.
Response serve_compressed(const std::string& name);

}  // namespace mixcast::http
