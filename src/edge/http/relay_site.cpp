#include "edge/http/relay_site.h"

#include <future>
#include <thread>

#include "edge/http/hls_site.h"
#include "edge/http/net_site.h"
#include "edge/websocket/tunnel_sockets.h"
#include "platform/os/stop.h"
#include "platform/os/system.h"

namespace mixcast {

struct RelaySite::Site {
  explicit Site(const ChannelId& channel) : hls(channel, fresh_seed()), net(channel) {}

  HlsSite hls;
  NetSite net;
  TunnelSockets sockets;

  http::Response respond(const http::Request& request) {
    if (request.path == "/socket") return sockets.accept(request, {request.from.ip, request.from.port, true});
    if (request.path.starts_with(NetSite::kRoot)) return net.respond(host_now(), request.path);
    return hls.respond(host_now(), wall_clock(), request);
  }
};

Result<RelaySite> RelaySite::open(const ChannelId& channel, const Address& address,
                                  const std::optional<http::Certificate>& certificate) {
  const auto site = std::make_shared<Site>(channel);
  return http::Server::start(address, std::bind_front(&Site::respond, site),
                             {.is_public = true, .certificate = certificate})
      .map([&](http::Server server) {
        return RelaySite{site, std::move(server)};
      });
}

void RelaySite::show(const ViewerEvent& event) {
  if (!std::holds_alternative<Decoded>(event)) server_.post([site = site_, event] { site->hls.show(event); });
}

void RelaySite::add(const Body& body, const ticket::Secrets* secrets) {
  server_.post([site = site_, body, secrets = secrets ? std::optional{*secrets} : std::nullopt] {
    site->net.add(host_now(), body, secrets);
  });
  server_.ask_again();
}

void RelaySite::update(const ViewerStats& stats) {
  server_.post([site = site_, entry = stats.entry] {
    site->hls.set_entry(entry);
    site->net.set_open(entry.open);
  });
}

void RelaySite::see_players_out() {
  const auto wanted = std::make_shared<std::promise<Duration>>();
  std::future<Duration> answer = wanted->get_future();
  server_.post([site = site_, wanted] { wanted->set_value(site->hls.still_wanted(host_now())); });
  for (const Instant until = host_now() + answer.get(); host_now() < until && !stop_requested();)
    std::this_thread::sleep_for(100ms);
}

TunnelMail& RelaySite::connect_mail() { return site_->sockets.connect_mail(server_); }

}  // namespace mixcast
