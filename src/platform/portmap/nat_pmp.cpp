// NAT-PMP (RFC 6886), through libnatpmp.
#define ENABLE_STRNATPMPERR
#include <natpmp.h>
#include <poll.h>

#include "platform/portmap/router.h"

namespace mixcast {
namespace {

// After 250, 500 and 1,000 ms. The RFC's nine would keep UPnP waiting for two minutes.
constexpr int kTries = 3;

class NatPmpRouter final : public Router {
 public:
  explicit NatPmpRouter(Port port) : port_(port), outer_port_(port.number) {}
  NatPmpRouter(const NatPmpRouter&) = delete;
  ~NatPmpRouter() override {
    if (client_.s > 0) closenatpmp(&client_);
  }

  bool answers() {
    return initnatpmp(&client_, 0, 0) == 0 &&
           await(sendpublicaddressrequest(&client_), NATPMP_RESPTYPE_PUBLICADDRESS);
  }

  Result<Address> map(Duration lease) override {
    const auto address = await(sendpublicaddressrequest(&client_), NATPMP_RESPTYPE_PUBLICADDRESS);
    if (!address) return fail("{}", address.error());
    return request(outer_port_, lease).map([&](const natpmpresp_t& granted) {
      outer_port_ = granted.pnu.newportmapping.mappedpublicport;
      return Address::v4(ntohl(address->pnu.publicaddress.addr.s_addr), outer_port_);
    });
  }
  void unmap() override { std::ignore = request(0, 0s); }
  [[nodiscard]] std::string_view protocol() const override { return "NAT-PMP"; }

 private:
  Result<natpmpresp_t> request(std::uint16_t outer_port, Duration lease) {
    const bool tcp = port_.transport == Port::kTcp;
    return await(sendnewportmappingrequest(&client_, tcp ? NATPMP_PROTOCOL_TCP : NATPMP_PROTOCOL_UDP,
                                           port_.number, outer_port, lease / 1s),
                 tcp ? NATPMP_RESPTYPE_TCPPORTMAPPING : NATPMP_RESPTYPE_UDPPORTMAPPING);
  }

  Result<natpmpresp_t> await(int sent, int type) {
    natpmpresp_t response{};
    int outcome = sent < 0 ? sent : NATPMP_TRYAGAIN;
    while (outcome == NATPMP_TRYAGAIN && client_.try_number <= kTries) {
      pollfd readable{client_.s, POLLIN};
      poll(&readable, 1, 50);
      outcome = readnatpmpresponseorretry(&client_, &response);
    }
    if (outcome == NATPMP_TRYAGAIN) return fail("no answer");
    if (outcome != 0) return fail("{}", strnatpmperr(outcome));
    if (response.type != type) return fail("an answer to another request");
    return response;
  }

  natpmp_t client_{};
  Port port_;
  std::uint16_t outer_port_;
};

}  // namespace

std::unique_ptr<Router> Router::find_by_nat_pmp(Port port) {
  auto router = std::make_unique<NatPmpRouter>(port);
  return router->answers() ? std::move(router) : nullptr;
}

}  // namespace mixcast
