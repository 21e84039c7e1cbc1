#pragma once

#include "base/crypto/crypto.h"
#include "protocol/schedule/assignment.h"
#include "protocol/tracking/presence.h"
#include "protocol/tracking/statement.h"
#include "protocol/wire/messages.h"

namespace mixcast {

// The last word on what a viewer sends. No shipped command sets one: it lets the lab make viewers that know
// the protocol and break it.
class Conduct {
 public:
  virtual ~Conduct() = default;

  // The seed of its link key, and so of its id.
  virtual Seed choose_key(const Crypto& /*crypto*/, const ChannelId& /*channel*/, const Seed& seed) {
    return seed;
  }
  [[nodiscard]] virtual schedule::Solver solver() const { return schedule::assign; }
  // False makes it order and forward the origin's own rows only, as if there were poison about.
  [[nodiscard]] virtual bool mixes() const { return true; }
  // False withholds the status.
  virtual bool amend(Instant /*now*/, PeerId /*to*/, wire::Status& /*status*/) { return true; }
  // `row` is the packet's row, writable. False withholds the packet.
  virtual bool amend(Instant /*now*/, wire::Coded& /*packet*/, ByteSpan /*row*/) { return true; }
  // The other messages of a control datagram, encoded.
  virtual void amend(Instant /*now*/, Bytes& /*notes*/) {}
  virtual void amend(Presence& /*presence*/) {}
  // False withholds the statement.
  virtual bool amend(Instant /*now*/, tracking::Statement& /*statement*/) { return true; }
};

}  // namespace mixcast
