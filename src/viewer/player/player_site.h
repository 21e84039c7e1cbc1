#pragma once

#include <memory>

#include "platform/http/server.h"
#include "protocol/mesh/viewer_types.h"

namespace mixcast {

class Showing;

// The player page and the plain MPEG-TS address.
class PlayerSite {
 public:
  static Result<PlayerSite> open(const Address& address, std::optional<Rate> max_upload, std::string title);

  void show(ViewerEvent event);
  void update(Instant now, const ViewerStats& stats);

  [[nodiscard]] std::string page_url() const;
  [[nodiscard]] std::string stream_url() const;

 private:
  PlayerSite(std::shared_ptr<Showing> showing, http::Server server)
      : showing_(std::move(showing)), server_(std::move(server)) {}

  std::shared_ptr<Showing> showing_;
  http::Server server_;
};

}  // namespace mixcast
