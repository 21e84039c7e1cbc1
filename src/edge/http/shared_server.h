#pragma once

#include <deque>
#include <mutex>

#include "base/ids.h"
#include "platform/http/server.h"

namespace mixcast {

// One web server for the sites of several channels. A request goes to the channel that it names. Only a lone
// site gets those that name none. Any thread may call it.
class SharedServer {
 public:
  struct Tenant {
    std::string channel;  // In hex.
    double share = 1;     // Of the server's CPU.
    http::Handler handler;
    // These estimate its part of what the server sends.
    std::uint64_t fresh_bytes = 0;
    std::uint64_t streamed = 0;
    double recent_bytes = 1;
    double recent_bulk = 1;  // Bulk answers, which are not among those.
    http::Load load;
    Rate bulk_rate;
    double busy_beside = 0;
  };

  static Result<std::shared_ptr<SharedServer>> start(const Address& address,
                                                     const http::ServerOptions& options);

  Tenant& add(const ChannelId& channel, double share, http::Handler handler);
  // What it has given to streams since the start.
  void note_streamed(Tenant& tenant, std::uint64_t bytes);
  // Its bytes, and how much of its share of the CPU it takes.
  [[nodiscard]] http::Load load(const Tenant& tenant);
  void limit_bulk_rate(Tenant& tenant, Rate rate);
  void set_busy_beside(Tenant& tenant, double busy);
  [[nodiscard]] http::Server& http() { return *server_; }

 private:
  http::Response respond(const http::Request& request);
  void apportion();

  std::mutex mutex_;
  std::deque<Tenant> tenants_;
  http::Load apportioned_;
  std::optional<http::Server> server_;  // Last, since its threads use the rest.
};

}  // namespace mixcast
