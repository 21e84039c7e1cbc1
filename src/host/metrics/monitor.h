#pragma once

#include "host/metrics/vitals.h"
#include "platform/http/server.h"
#include "platform/os/system.h"

namespace mixcast {

// Serves a role's /metrics and /healthz.
class Monitor {
 public:
  static Result<Monitor> start(const Address& address, std::string role);

  // At least once a second. A role whose loop stops calling is reported as unhealthy.
  void update(Vitals vitals);

 private:
  struct Site {
    std::string role;
    Vitals vitals{.ailment = "starting"};
    Instant updated = host_now();

    http::Response respond(const http::Request& request);
  };
  Monitor(std::shared_ptr<Site> site, http::Server server)
      : site_(std::move(site)), server_(std::move(server)) {}

  std::shared_ptr<Site> site_;
  http::Server server_;
};

}  // namespace mixcast
