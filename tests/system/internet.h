#pragma once

#include <functional>
#include <string>

#include "base/units.h"
#include "platform/os/system.h"

namespace mixcast::testing {

// A network namespace without a name: it is gone with this object and the processes in it.
class Namespace {
 public:
  Namespace();

  // Processes and sockets that `work` makes are in it.
  void visit(const std::function<void()>& work) const;
  // Runs a shell script in it, and returns its output. Any command that fails, fails the test.
  std::string run(const std::string& script) const;
  // As `ip` takes it.
  [[nodiscard]] std::string path() const;

 private:
  Fd handle_;
};

// Moves the test into a namespace of its own, which holds the servers and routes between homes.
// Nothing leads out of it.
class Internet {
 public:
  static constexpr const char* kServerV4 = "203.0.113.1";
  static constexpr const char* kServerV6 = "[2001:db8::1]";

  Internet();

  // False where no namespace may be made.
  [[nodiscard]] bool exists() const { return exists_; }

 private:
  bool exists_;
};

// What a router's NAT does with UDP. Over IPv6 there is only its firewall.
enum class Nat {
  kForwarding,  // Its owner has forwarded the viewer's port.
  kUsual,       // One outside port for all peers, open to those that were sent to.
  kSymmetric,   // Another outside port for each peer.
};

// laptop (192.168.1.2, 2001:db8:N:1::2) -- router (198.51.100.(8N + 2)) -- internet
class Home {
 public:
  static constexpr int kPort = 7000;

  static constexpr const char* kForDocumentation = "198.51.100";
  // miniupnpd opens no port on an address that is reserved. As nothing leads out, these meet no real host.
  static constexpr const char* kUnreserved = "11.0.0";

  Home(int number, Nat nat, const char* outside_network = kForDocumentation);

  // With one queue for all that leaves the home, as in a modem.
  void limit_uplink(Rate rate, Duration buffer) const;
  void limit_mtu(int bytes) const;
  // From and to the router, as many firewalls do.
  void filter_icmp() const;
  // No UDP goes out to that address's port, until unblock().
  void block(const std::string& address) const;
  void unblock() const { router.run("nft flush chain inet home blocked"); }
  // All of the router's mappings are lost with each of these.
  void change_address();
  void change_port() const;

  Namespace laptop;
  Namespace router;

 private:
  [[nodiscard]] std::string outside_ip(int host) const;
  void dial_in() const;

  int number_;
  const char* outside_network_;
  int lease_ = 2;
};

}  // namespace mixcast::testing
