#include "edge/shared_port.h"

namespace mixcast {

SharedPort::SharedPort(Node& origin, Tracker tracker, const Address& self, std::vector<Address> trackers)
    : origin_(origin), tracker_(std::move(tracker)), self_(self), trackers_(std::move(trackers)) {}

void SharedPort::handle_datagram(Instant now, const Datagram& datagram) {
  if (datagram.from == self_) return;  // Forged: what we say to ourselves never leaves the process.
  // A partner has both behind one port, too.
  const bool for_tracker =
      is_tracker_datagram(datagram.bytes) &&
      (std::ranges::count(trackers_, datagram.from) == 0 || tracking::is_for_tracker(datagram.bytes));
  (for_tracker ? tracker_ : origin_).handle_datagram(now, datagram);
}

void SharedPort::handle_wakeup(Instant now) {
  if (now >= origin_.next_wakeup()) origin_.handle_wakeup(now);
  if (now >= tracker_.next_wakeup()) tracker_.handle_wakeup(now);
}

std::optional<Transmit> SharedPort::poll_transmit(Instant now, ByteSpan buffer) {
  for (;;) {
    Node* other = &tracker_;
    auto transmit = origin_.poll_transmit(now, buffer);
    if (!transmit) {
      other = &origin_;
      transmit = tracker_.poll_transmit(now, buffer);
    }
    if (!transmit) return std::nullopt;
    if (transmit->to != self_) {
      if (other == &origin_) origin_.note_overhead(now, transmit->size + transmit->to.header_bytes());
      return transmit;
    }
    other->handle_datagram(now, {.from = self_, .bytes = buffer.first(transmit->size), .arrived = now});
  }
}

Instant SharedPort::next_wakeup() const { return std::min(origin_.next_wakeup(), tracker_.next_wakeup()); }

}  // namespace mixcast
