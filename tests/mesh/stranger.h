#pragma once

#include "lab/stand_in_crypto.h"
#include "mesh/neighbors/neighborhood.h"

namespace mixcast {

// Opens a link from `ours` to a new host that then says nothing. Returns it as our neighbor.
inline const Neighbor& meet_stranger(Instant now, Neighborhood& ours, const ChannelId& channel = {}) {
  const auto number = static_cast<std::uint8_t>(ours.size() + 1);
  Neighborhood theirs{lab::stand_in_crypto(), {channel, 4}, 4, {number, 1}};
  const Address there = Address::v4(0x0a000100 + number, 7000);
  std::array<std::uint8_t, kMaxDatagram> buffer;
  wire::Packet packet;
  const auto carry = [&](Neighborhood& from, const Address& address, Neighborhood& to) {
    while (const auto sent = from.poll_transmit(now, buffer))
      std::ignore = to.receive(now, {address, ByteSpan{buffer}.first(sent->size), now}, packet);
  };
  ours.dial(now, {there, theirs.self()});
  for (int flight = 0; flight < 3; ++flight) {
    carry(ours, Address::v4(0x0a000001, 7000), theirs);
    carry(theirs, there, ours);
  }
  const Neighbor* stranger = ours.find(theirs.self());
  MIXCAST_CHECK(stranger != nullptr);
  return *stranger;
}

}  // namespace mixcast
