#pragma once

#include <deque>
#include <functional>
#include <map>
#include <string>
#include <vector>

#include "protocol/link/links.h"

namespace mixcast::link_test {

inline Address at(std::string_view text) { return Address::parse(text).value(); }

struct Packet {
  Address from;
  Address to;
  Bytes bytes;

  template <typename Kind>
  [[nodiscard]] bool is() const {
    const auto handshake = linking::parse_handshake(bytes);
    return handshake && std::holds_alternative<Kind>(*handshake);
  }
};

struct Host {
  Host(const Crypto& crypto, const Address& where, const LinkConfig& config, const Seed& seed)
      : address(where), links(crypto, config, seed) {}

  [[nodiscard]] Contact contact() const { return {address, links.self()}; }
  [[nodiscard]] LinkId last_link() const { return opened.at(opened.size() - 1).link; }

  Address address;
  Links links;
  std::vector<LinkOpened> opened;
  std::vector<std::string> heard;
};

// Hosts on a network that a test can watch and tamper with.
class Net {
 public:
  static constexpr Duration kOneWay = 10ms;

  explicit Net(const Crypto& crypto = real_crypto(), std::uint64_t seed = 1)
      : crypto_(crypto), seeds_(seed) {}

  Host& add(const Address& address, const LinkConfig& config = {.max_links = 32});
  void dial(Host& caller, const Host& callee) { caller.links.dial(now, callee.contact()); }
  // Dials and waits until both sides are done.
  void connect(Host& caller, Host& callee);

  // On the link that the host opened last.
  Packet seal(Host& sender, std::string_view text);
  void send(Packet packet);
  // Whether a message gets through, each way.
  [[nodiscard]] bool can_talk(Host& one, Host& other);
  // Hands a packet over at once, past the filter.
  void deliver(Packet packet);
  void run_for(Duration span);

  [[nodiscard]] std::vector<Packet> sent_to(const Address& address) const;

  Instant now{1h};
  // Sees each packet as it is sent. It may change it, or lose it by returning false.
  std::function<bool(Packet&)> filter = [](Packet&) { return true; };
  std::function<Duration()> delay = [] { return kOneWay; };
  std::vector<Packet> sent;

 private:
  void flush(Host& host);
  [[nodiscard]] Instant next_event() const;

  const Crypto& crypto_;
  Random seeds_;
  std::deque<Host> hosts_;
  std::multimap<Instant, Packet> in_flight_;
};

Packet packet_of(const Address& from, const Address& to, const linking::Handshake& handshake);

}  // namespace mixcast::link_test
