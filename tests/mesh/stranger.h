#pragma once

#include "lab/stand_in_crypto.h"
#include "protocol/mesh/neighbors/neighborhood.h"

namespace mixcast {

// A new host that has a link to `ours`, and says nothing by itself.
class Stranger {
 public:
  Stranger(Instant now, Neighborhood& ours, const ChannelId& channel = {})
      : ours_(ours),
        there_(Address::v4(0x0a000101 + ours.size(), 7000)),
        theirs_(lab::stand_in_crypto(), {channel, 4}, 4, {static_cast<std::uint8_t>(ours.size() + 1), 1}) {
    ours.dial(now, {there_, theirs_.self()});
    for (int flight = 0; flight < 3; ++flight) {
      while (const auto sent = ours.poll_transmit(now, buffer_))
        deliver(now, *sent, Address::v4(0x0a000001, 7000), theirs_);
      while (const auto sent = theirs_.poll_transmit(now, buffer_)) deliver(now, *sent, there_, ours);
    }
    MIXCAST_CHECK(ours.find(theirs_.self()) != nullptr);
  }

  // As `ours` knows it.
  [[nodiscard]] const Neighbor& neighbor() const { return *ours_.find(theirs_.self()); }
  // Moves our receive clock on.
  void send_keepalive(Instant now, bool lost = false, Duration held_up = {}) {
    const Writer empty = Neighborhood::begin(now - held_up, buffer_);
    const Transmit sent = theirs_.finish(now, *theirs_.all().at(0), buffer_, empty);
    if (!lost) deliver(now, sent, there_, ours_);
  }
  // Whether `ours` takes the packet.
  bool send_coded(Instant now) {
    const std::array<std::uint8_t, 100> row{};
    Writer out = Neighborhood::begin(now, buffer_);
    wire::write(out, wire::Coded{.header = {.id = 1, .size = 10}, .row = row});
    return deliver(now, theirs_.finish(now, *theirs_.all().at(0), buffer_, out), there_, ours_);
  }

 private:
  // Whether it held a message that counts.
  bool deliver(Instant now, const Transmit& sent, const Address& from, Neighborhood& to) {
    wire::Packet packet;
    return to.receive(now, {from, ByteSpan{buffer_}.first(sent.size), now}, packet) != nullptr &&
           !packet.messages.empty();
  }

  Neighborhood& ours_;
  Address there_;
  Neighborhood theirs_;
  std::array<std::uint8_t, kMaxDatagram> buffer_;
};

inline const Neighbor& meet_stranger(Instant now, Neighborhood& ours, const ChannelId& channel = {}) {
  return Stranger{now, ours, channel}.neighbor();
}

}  // namespace mixcast
