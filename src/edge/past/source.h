#pragma once

#include <stop_token>

#include "edge/past/format.h"
#include "edge/past/server_key.h"
#include "platform/http/client.h"

namespace mixcast::past {

// In a request for the head: only a server that has the archive may answer.
inline constexpr std::string_view kOnlyOrigins = "origin=1";

struct Answer {
  enum class Kind {
    kLater,  // It cannot be had now.
    kAbsent,
    kFound,
  };

  Kind kind = Kind::kLater;
  std::string file;          // It has been verified.
  bool is_final = false;     // Of a slice.
  std::optional<Head> head;  // What the file says, if it is the head.
};

// Where a server gets the past: an origin from its archive, and an edge from an origin. The calls block, and
// several threads make them at once. `folder` is the path under which any server has the files.
class Source {
 public:
  virtual ~Source() = default;
  [[nodiscard]] virtual bool is_archive() const { return false; }
  virtual void set_key(const std::optional<ServerKey>& /*key*/) {}
  [[nodiscard]] virtual Answer fetch_head(const std::string& folder, const std::stop_token& stop) = 0;
  // `progress` may get the file as it arrives, before it is verified.
  [[nodiscard]] virtual Answer fetch_slice(const std::string& folder, const SliceName& name,
                                           const std::stop_token& stop,
                                           const http::Client::Progress& progress) = 0;
};

}  // namespace mixcast::past
