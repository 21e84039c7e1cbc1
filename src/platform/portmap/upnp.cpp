// UPnP's Internet Gateway Device, through miniupnpc.
#include <miniupnpc/miniupnpc.h>
#include <miniupnpc/upnpcommands.h>
#include <miniupnpc/upnperrors.h>

#include "platform/portmap/router.h"

namespace mixcast {
namespace {

constexpr int kSearchMs = 1000;
constexpr int kPortIsTaken = 718;
constexpr int kOnlyPermanentLeases = 725;
constexpr int kPortsToTry = 8;

class UpnpRouter final : public Router {
 public:
  explicit UpnpRouter(Port port) : port_(port), outer_port_(port.number) {}
  UpnpRouter(const UpnpRouter&) = delete;
  ~UpnpRouter() override { FreeUPNPUrls(&urls_); }

  bool answers() {
    int error = 0;
    const std::unique_ptr<UPNPDev, void (*)(UPNPDev*)> devices{
        upnpDiscover(kSearchMs, nullptr, "", UPNP_LOCAL_PORT_ANY, 0, 2, &error), freeUPNPDevlist};
    // 1 is a gateway that is online. 2 is one that doubts it, as it does behind another NAT.
#if MINIUPNPC_API_VERSION < 18
    const int found = UPNP_GetValidIGD(devices.get(), &urls_, &data_, own_ip_.data(), own_ip_.size());
#else
    const int found =
        UPNP_GetValidIGD(devices.get(), &urls_, &data_, own_ip_.data(), own_ip_.size(), nullptr, 0);
#endif
    return found == 1 || found == 2;
  }

  Result<Address> map(Duration lease) override {
    std::array<char, 40> ip{};
    int error = UPNP_GetExternalIPAddress(urls_.controlURL, data_.first.servicetype, ip.data());
    if (error == 0) error = add(lease);
    for (int tries = 1; error == kPortIsTaken && tries < kPortsToTry; ++tries) {
      outer_port_ = std::max<std::uint16_t>(outer_port_ + 1, 1024);
      error = add(lease);
    }
    if (error == 0) return Address::parse(fmt::format("{}:{}", ip.data(), outer_port_));
    const char* text = strupnperror(error);
    return fail("error {}, {}", error, text != nullptr ? text : "unknown");
  }

  void unmap() override {
    UPNP_DeletePortMapping(urls_.controlURL, data_.first.servicetype, std::to_string(outer_port_).c_str(),
                           port_.transport_name(), nullptr);
  }
  [[nodiscard]] std::string_view protocol() const override { return "UPnP"; }

 private:
  int add(Duration lease) {
    const auto ask = [&](std::int64_t seconds) {
      return UPNP_AddPortMapping(urls_.controlURL, data_.first.servicetype,
                                 std::to_string(outer_port_).c_str(), std::to_string(port_.number).c_str(),
                                 own_ip_.data(), "mixcast", port_.transport_name(), nullptr,
                                 std::to_string(seconds).c_str());
    };
    const int error = ask(lease / 1s);
    return error == kOnlyPermanentLeases ? ask(0) : error;
  }

  UPNPUrls urls_{};
  IGDdatas data_{};
  std::array<char, 64> own_ip_{};
  Port port_;
  std::uint16_t outer_port_;
};

}  // namespace

std::unique_ptr<Router> Router::find_by_upnp(Port port) {
  auto router = std::make_unique<UpnpRouter>(port);
  return router->answers() ? std::move(router) : nullptr;
}

}  // namespace mixcast
