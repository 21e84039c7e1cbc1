#pragma once

#include <string>

#include "base/result.h"

namespace mixcast::api {

// Why a request is not carried out.
struct Refusal {
  int status = 0;    // HTTP's.
  std::string code;  // For scripts.
  std::string message;
};

template <typename T = void>
using Outcome = tl::expected<T, Refusal>;

template <typename... Args>
tl::unexpected<Refusal> refuse(int status, std::string code, fmt::format_string<Args...> format,
                               Args&&... args) {
  return tl::unexpected{Refusal{status, std::move(code), fmt::format(format, std::forward<Args>(args)...)}};
}

}  // namespace mixcast::api
