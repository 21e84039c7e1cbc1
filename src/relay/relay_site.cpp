#include "relay/relay_site.h"

#include <map>

#include "base/token_bucket.h"
#include "os/system.h"
#include "relay/hls_site.h"

namespace mixcast {
namespace {

// A browser that uploads nothing sends a few dozen.
constexpr double kMessagesPerSecond = 500;

}  // namespace

struct RelaySite::Site {
  // It lasts as long as its WebSocket.
  struct Tunnel final : http::Receiver {
    Tunnel(Site& owner, const Address& from) : site(owner), browser(from) {}
    ~Tunnel() override {
      site.sockets.erase(browser);
      site.mail.deliver(browser, {});
    }
    void receive(Bytes message) override {
      if (!message.empty() && allowance.take(host_now(), 1, kMessagesPerSecond))
        site.mail.deliver(browser, std::move(message));
    }

    Site& site;
    Address browser;
    TokenBucket allowance;
  };

  explicit Site(const ChannelId& channel) : hls(channel, fresh_seed()) {}

  HlsSite hls;
  TunnelMail mail;
  std::map<Address, std::weak_ptr<http::Stream>> sockets;

  http::Response respond(const http::Request& request) {
    if (request.path != "/socket") return hls.respond(wall_clock(), request);
    const Address browser{request.from.ip, request.from.port, true};
    return {.socket = [this, browser](std::weak_ptr<http::Stream> socket) {
      sockets[browser] = std::move(socket);
      return std::make_unique<Tunnel>(*this, browser);
    }};
  }

  void send(const Address& to, Bytes message) {
    const auto found = sockets.find(to);
    if (const auto socket = found == sockets.end() ? nullptr : found->second.lock())
      socket->send(std::make_shared<const Bytes>(std::move(message)));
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

TunnelMail& RelaySite::connect_mail() {
  site_->mail.send = [this](const Address& to, Bytes message) {
    server_.post(
        [site = site_, to, message = std::move(message)]() mutable { site->send(to, std::move(message)); });
  };
  return site_->mail;
}

}  // namespace mixcast
