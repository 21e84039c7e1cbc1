#include "protocol/link/outbox.h"

namespace mixcast::linking {

void Outbox::send(const Address& to, const Handshake& handshake) {
  std::array<std::uint8_t, kMaxHandshakeBytes> buffer;
  Writer writer{buffer};
  write_handshake(writer, handshake);
  push(to, writer.written());
}

void Outbox::send(const Address& to, Session& session, const Probe& probe) {
  std::array<std::uint8_t, Header::kBytes + Probe::kBytes + sizeof(Tag)> datagram;
  Writer writer{ByteSpan{datagram}.subspan(Header::kBytes)};
  write_probe(writer, probe);
  session.seal(crypto_, Content::kProbe, datagram);
  push(to, datagram);
}

void Outbox::push(const Address& to, ByteView bytes) {
  if (queue_.size() >= capacity_) return;
  queue_.push_back({.transmit = {.to = to, .size = bytes.size()}});
  std::ranges::copy(bytes, queue_.back().bytes.begin());
}

Transmit Outbox::pop(ByteSpan buffer) {
  const Entry& entry = queue_[next_++];
  const Transmit transmit = entry.transmit;
  Writer{buffer}.bytes(ByteView{entry.bytes}.first(transmit.size));
  if (next_ == queue_.size()) {
    queue_ = std::vector<Entry>{};  // Gives the memory back: most of the time there is nothing to send.
    next_ = 0;
  }
  return transmit;
}

}  // namespace mixcast::linking
