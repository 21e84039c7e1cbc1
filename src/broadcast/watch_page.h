#pragma once

#include "http/server.h"
#include "roles/event_link.h"

namespace mixcast {

struct WatchPageOptions {
  http::PublicPort web;  // By default at the address and the number of the mesh's UDP port.
  std::string url;       // Where the audience finds the page, if not here: a proxy, or any web host.
  std::string title;
  std::vector<std::string> fallbacks;  // The URLs of relays' sites.
};

// Serves the page that makes a browser a viewer. The page is the same for every event: the link names the
// event after its "#", which a browser keeps to itself.
class WatchPage {
 public:
  // `event`'s first tracker is this machine, by the name under which the audience reaches `mesh_port`.
  static Result<WatchPage> open(const WatchPageOptions& options, const Address& mesh_port,
                                const EventLink& event);

  [[nodiscard]] const std::string& link() const { return link_; }

 private:
  WatchPage(http::Server server, std::string link) : server_(std::move(server)), link_(std::move(link)) {}

  http::Server server_;
  std::string link_;
};

}  // namespace mixcast
