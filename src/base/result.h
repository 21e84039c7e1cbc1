#pragma once

#include <fmt/core.h>

#include <string>
#include <tl/expected.hpp>
#include <utility>

namespace mixcast {

// A value, or one line that tells a person what went wrong.
template <typename T = void>
using Result = tl::expected<T, std::string>;

template <typename... Args>
tl::unexpected<std::string> fail(fmt::format_string<Args...> format, Args&&... args) {
  return tl::unexpected{fmt::format(format, std::forward<Args>(args)...)};
}

}  // namespace mixcast
