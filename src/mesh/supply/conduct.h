#pragma once

#include "wire/messages.h"

namespace mixcast {

// The last word on what a viewer sends. No shipped command sets one: it lets the lab make viewers that know
// the protocol and break it.
class Conduct {
 public:
  virtual ~Conduct() = default;

  virtual void amend(Instant /*now*/, wire::Status& /*status*/) {}
  // `row` is the packet's row, writable. False withholds the packet.
  virtual bool amend(Instant /*now*/, wire::Coded& /*packet*/, ByteSpan /*row*/) { return true; }
  // The other messages of a control datagram, encoded.
  virtual void amend(Instant /*now*/, Bytes& /*notes*/) {}
};

}  // namespace mixcast
