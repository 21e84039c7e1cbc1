#pragma once

#include <memory>

#include "platform/http/server.h"
#include "protocol/mesh/viewer_types.h"

namespace mixcast {

class Showing;

// The player page and the plain MPEG-TS address.
class PlayerSite {
 public:
  static Result<PlayerSite> open(const Address& address, const ViewerConfig& config, std::string title);

  void show(ViewerEvent event);
  void update(Instant now, const ViewerStats& stats);
  void set_ladder(const Ladder& ladder);
  // The rung that the page's menu has chosen, or else the config's. Empty stands for "auto".
  [[nodiscard]] std::string choice() const;

  [[nodiscard]] std::string page_url() const;
  [[nodiscard]] std::string stream_url() const;

 private:
  struct Choice;
  PlayerSite(std::shared_ptr<Showing> showing, std::shared_ptr<Choice> choice, http::Server server)
      : showing_(std::move(showing)), choice_(std::move(choice)), server_(std::move(server)) {}

  std::shared_ptr<Showing> showing_;
  std::shared_ptr<Choice> choice_;
  http::Server server_;
};

}  // namespace mixcast
