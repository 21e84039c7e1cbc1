#pragma once

#include <cstdint>
#include <string>

namespace mixcast::delivery {

// These add "NAME=VALUE" to a request's options. fmt would double the size of the page's module.
inline void add_option(std::string& options, std::string_view name, std::string_view value) {
  if (!options.empty()) options.append("&");
  options.append(name).append("=").append(value);
}

inline void add_option(std::string& options, std::string_view name, std::uint64_t value) {
  add_option(options, name, "");
  std::uint64_t unit = 1;
  while (value / unit >= 10) unit *= 10;
  for (; unit > 0; unit /= 10) options.append(std::string_view{"0123456789"}.substr(value / unit % 10, 1));
}

}  // namespace mixcast::delivery
