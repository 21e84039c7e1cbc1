#include "relay/relay_site.h"

#include "os/system.h"
#include "relay/hls_site.h"
#include "relay/tunnel_sockets.h"

namespace mixcast {

struct RelaySite::Site {
  explicit Site(const ChannelId& channel) : hls(channel, fresh_seed()) {}

  HlsSite hls;
  TunnelSockets sockets;

  http::Response respond(const http::Request& request) {
    if (request.path == "/socket") return sockets.accept(request, {request.from.ip, request.from.port, true});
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

void RelaySite::update(const ViewerStats& stats) {
  server_.post([site = site_, entry = stats.entry] { site->hls.set_entry(entry); });
}

TunnelMail& RelaySite::connect_mail() { return site_->sockets.connect_mail(server_); }

}  // namespace mixcast
