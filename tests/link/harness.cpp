#include "tests/link/harness.h"

namespace mixcast::link_test {

Host& Net::add(const Address& address, const LinkConfig& config) {
  Seed seed{};
  Writer{seed}.u64(seeds_.next());
  return hosts_.emplace_back(crypto_, address, config, seed);
}

void Net::connect(Host& caller, Host& callee) {
  dial(caller, callee);
  run_for(100ms);
}

Packet Net::seal(Host& sender, std::string_view text) {
  Bytes buffer(kMaxDatagram);
  std::ranges::copy(text, buffer.begin() + kLinkHeaderBytes);
  const Transmit transmit = sender.links.seal(sender.last_link(), buffer, text.size());
  buffer.resize(transmit.size);
  return {sender.address, transmit.to, buffer};
}

void Net::send(Packet packet) {
  sent.push_back(packet);
  if (filter(packet)) in_flight_.emplace(now + delay(), std::move(packet));
}

bool Net::can_talk(Host& one, Host& other) {
  if (one.opened.empty() || other.opened.empty()) return false;
  one.heard = other.heard = {};
  send(seal(one, "ping"));
  send(seal(other, "pong"));
  run_for(5 * kOneWay);
  return other.heard == std::vector<std::string>{"ping"} && one.heard == std::vector<std::string>{"pong"};
}

void Net::deliver(Packet packet) {
  const auto host = std::ranges::find(hosts_, packet.to, &Host::address);
  if (host == hosts_.end()) return;
  const auto message =
      host->links.handle_datagram(now, {.from = packet.from, .bytes = packet.bytes, .arrived = now});
  if (const auto opened = host->links.poll_opened()) host->opened.push_back(*opened);
  if (message) host->heard.emplace_back(message->plaintext.begin(), message->plaintext.end());
  flush(*host);
}

void Net::run_for(Duration span) {
  const Instant end = now + span;
  for (Host& host : hosts_) flush(host);
  while (next_event() <= end) {
    now = next_event();
    while (!in_flight_.empty() && in_flight_.begin()->first <= now) {
      deliver(in_flight_.extract(in_flight_.begin()).mapped());
    }
    for (Host& host : hosts_) {
      host.links.handle_wakeup(now);
      flush(host);
    }
  }
  now = end;
}

std::vector<Packet> Net::sent_to(const Address& address) const {
  std::vector<Packet> packets = sent;
  std::erase_if(packets, [&](const Packet& packet) { return packet.to != address; });
  return packets;
}

void Net::flush(Host& host) {
  std::array<std::uint8_t, kMaxDatagram> buffer;
  while (const auto transmit = host.links.poll_transmit(now, buffer)) {
    send({host.address, transmit->to, Bytes(buffer.begin(), buffer.begin() + transmit->size)});
  }
}

Instant Net::next_event() const {
  Instant next = in_flight_.empty() ? kNever : in_flight_.begin()->first;
  for (const Host& host : hosts_) next = std::min(next, host.links.next_wakeup());
  return next;
}

Packet packet_of(const Address& from, const Address& to, const linking::Handshake& handshake) {
  Bytes buffer(kMaxDatagram);
  Writer writer{buffer};
  write_handshake(writer, handshake);
  buffer.resize(writer.size());
  return {from, to, buffer};
}

}  // namespace mixcast::link_test
