#pragma once

#include <memory>

#include "http/server.h"
#include "mesh/viewer_types.h"

namespace mixcast {

// The player page and the plain MPEG-TS address.
class PlayerSite {
 public:
  static Result<PlayerSite> open(const Address& address, std::optional<Rate> max_upload);

  void show(Instant now, ViewerEvent event);
  void update(Instant now, const ViewerStats& stats);

  [[nodiscard]] std::string page_url() const;
  [[nodiscard]] std::string stream_url() const;

 private:
  struct Site;
  PlayerSite(std::shared_ptr<Site> site, http::Server server)
      : site_(std::move(site)), server_(std::move(server)) {}

  std::shared_ptr<Site> site_;
  http::Server server_;
};

}  // namespace mixcast
