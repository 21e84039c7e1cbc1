#include "host/metrics/monitor.h"

#include "platform/net/udp_socket.h"

namespace mixcast {
namespace {

constexpr auto kStaleAfter = 5s;

}  // namespace

Result<Monitor> Monitor::start(const Address& address, std::string role) {
  auto site = std::make_shared<Site>(Site{.role = std::move(role)});
  return http::Server::start(address, std::bind_front(&Site::respond, site)).map([&](http::Server server) {
    return Monitor{site, std::move(server)};
  });
}

void Monitor::update(Vitals vitals) {
  vitals.metrics.emplace_back("failed_sends_total", "Datagrams that the kernel refused to send.",
                              UdpSocket::failed_sends());
  vitals.metrics.emplace_back("lost_log_lines_total", "Lines that the log's reader was too slow for.",
                              lost_log_lines());
  server_.post([site = site_, vitals = std::move(vitals)] {
    site->vitals = vitals;
    site->updated = host_now();
  });
}

http::Response Monitor::Site::respond(const http::Request& request) {
  if (host_now() - updated > kStaleAfter) vitals.ailment = vitals.unreadiness = "the main loop is stuck";
  if (request.path == "/metrics") {
    return {.type = "text/plain; version=0.0.4; charset=utf-8", .body = to_exposition(role, vitals)};
  }
  if (request.path == "/healthz") {
    return {.status = vitals.ailment ? 503 : 200, .body = vitals.ailment.value_or("ok") + "\n"};
  }
  if (request.path == "/readyz") {
    const std::string why_not = vitals.unreadiness.value_or(vitals.ailment.value_or(""));
    return {.status = why_not.empty() ? 200 : 503, .body = (why_not.empty() ? "ready" : why_not) + "\n"};
  }
  return http::not_found();
}

}  // namespace mixcast
