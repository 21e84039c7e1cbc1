#pragma once

#include <nlohmann/json_fwd.hpp>

#include "platform/http/message.h"

// The HTTP API. web/openapi.json describes it, and docs/api.md explains it.
namespace mixcast::api {

struct Controls;

inline constexpr std::string_view kRoot = "/api/v1/";

// One request, on the control server's thread. `controls` and `status` outlast its answer.
struct Call {
  const http::Request& request;
  Controls& controls;
  const nlohmann::json& status;  // The control room's, which only that thread may read.
  std::string name;              // What stands in the path for an id or a name.
};

// For a path under /api/.
[[nodiscard]] http::Response respond(Call call, const std::string& token);
// The answer to GET status, with so many of the latest samples.
[[nodiscard]] nlohmann::json describe_status(const Controls& controls, const nlohmann::json& shown,
                                             std::size_t samples);

}  // namespace mixcast::api
