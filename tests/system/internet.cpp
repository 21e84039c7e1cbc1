#include "tests/system/internet.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sched.h>

#include "base/address.h"
#include "base/check.h"
#include "lab/run/namespace.h"
#include "lab/run/process.h"

namespace mixcast::testing {
namespace {

// Addresses are of use at once, without a second's search for duplicates.
constexpr const char* kBoot = R"(
  ip link set lo up
  echo 0 > /proc/sys/net/ipv6/conf/default/accept_dad
  echo 1 > /proc/sys/net/ipv6/conf/all/forwarding
  echo 1 > /proc/sys/net/ipv4/ip_forward)";

constexpr const char* kFirewall = R"(
  nft 'table inet home {{
    chain input {{ type filter hook input priority filter; iif wan meta l4proto udp drop; }}
    chain forward {{ type filter hook forward priority filter; iif wan ct state new ct status ! dnat drop; }}
    chain blocked {{ type filter hook forward priority filter; }}
    chain arrive {{ type nat hook prerouting priority dstnat; {forwarding} }}
    chain leave {{ type nat hook postrouting priority srcnat; oif wan meta nfproto ipv4 masquerade {ports}; }}
  }}')";

Fd current_namespace() { return Fd{::open("/proc/thread-self/ns/net", O_RDONLY | O_CLOEXEC)}; }

void enter(const Fd& handle) { MIXCAST_CHECK(setns(handle.get(), CLONE_NEWNET) == 0); }

std::string run_here(const std::string& script) {
  const auto output = lab::output_of({"sh", "-ec", "PATH=$PATH:/usr/sbin\n" + script});
  EXPECT_TRUE(output) << output.error();
  return output.value_or("");
}

}  // namespace

Namespace::Namespace() {
  const Fd outer = current_namespace();
  MIXCAST_CHECK(unshare(CLONE_NEWNET) == 0);
  handle_ = current_namespace();
  run_here(kBoot);
  enter(outer);
}

void Namespace::visit(const std::function<void()>& work) const {
  const Fd outer = current_namespace();
  enter(handle_);
  work();
  enter(outer);
}

std::string Namespace::run(const std::string& script) const {
  std::string output;
  visit([&] { output = run_here(script); });
  return output;
}

std::string Namespace::path() const { return fmt::format("/proc/{}/fd/{}", getpid(), handle_.get()); }

Internet::Internet() : exists_(lab::unshare_network()) {
  if (!exists_) return;
  run_here(kBoot);
  run_here("ip address add 203.0.113.1 dev lo; ip address add 2001:db8::1 dev lo nodad");
}

Home::Home(int number, Nat nat, const char* outside_network)
    : number_(number), outside_network_(outside_network) {
  run_here(fmt::format(R"(
    ip link add home{0} up type veth peer name wan netns {1}
    ip address add {2}/29 dev home{0}
    ip address add 2001:db8:{0}::1/64 dev home{0}
    ip route add 2001:db8:{0}:1::/64 via 2001:db8:{0}::2)",
                       number, router.path(), outside_ip(1)));
  router.run(fmt::format(R"(
    ip link set wan up
    ip link add lan up type veth peer name wifi netns {1}
    ip address add 192.168.1.1/24 dev lan
    ip address add 2001:db8:{0}:1::1/64 dev lan
    ip address add 2001:db8:{0}::2/64 dev wan
    ip route add default via 2001:db8:{0}::1)",
                         number, laptop.path()));
  laptop.run(fmt::format(R"(
    ip link set wifi up
    ip address add 192.168.1.2/24 dev wifi
    ip address add 2001:db8:{0}:1::2/64 dev wifi
    ip route add default via 192.168.1.1
    ip route add default via 2001:db8:{0}:1::1)",
                         number));

  const std::string forwarding = fmt::format("iif wan udp dport {} dnat ip to 192.168.1.2;", kPort);
  router.run(fmt::format(kFirewall, fmt::arg("forwarding", nat == Nat::kForwarding ? forwarding : ""),
                         fmt::arg("ports", nat == Nat::kSymmetric ? "fully-random" : "")));
  dial_in();
}

void Home::limit_uplink(Rate rate, Duration buffer) const {
  router.run(fmt::format("tc qdisc replace dev wan root tbf rate {}bit burst 1600 limit {}",
                         rate.bits_per_second, rate.bytes_in(buffer)));
}

void Home::limit_mtu(int bytes) const {
  router.run(fmt::format("ip link set wan mtu {}", bytes));
  // The narrow place is on the way, so that no host can tell from its own interface.
  run_here(fmt::format("ip link set home{} mtu {}", number_, bytes));
}

void Home::filter_icmp() const {
  const char* rules = R"(
    nft 'table ip quiet { chain output { type filter hook output priority filter; ip protocol icmp drop; }; }')";
  router.run(rules);
  run_here(rules);
}

void Home::block(const std::string& address) const {
  router.run(fmt::format("nft add rule inet home blocked udp dport {} drop", Address::parse(address)->port));
}

void Home::change_address() {
  ++lease_;
  dial_in();
}

void Home::change_port() const {
  router.run(
      "nft insert rule inet home leave oif wan meta nfproto ipv4 meta l4proto udp masquerade to :40000");
  dial_in();
}

std::string Home::outside_ip(int host) const {
  return fmt::format("{}.{}", outside_network_, 8 * number_ + host);
}

// Linux forgets the mappings of an address that is taken away.
void Home::dial_in() const {
  router.run(
      fmt::format("ip -4 address flush dev wan; ip address add {}/29 dev wan; ip route add default via {}",
                  outside_ip(lease_), outside_ip(1)));
}

}  // namespace mixcast::testing
