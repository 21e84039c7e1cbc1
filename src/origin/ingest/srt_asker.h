#pragma once

#include <cstdint>

#include "base/address.h"

namespace mixcast::ingest {

// Asks an SRT encoder for a packet that libsrt does not know to be missing, since no later one has come.
// An encoder that has not sent that packet hangs up. So ask only one that is about to be dropped.
//
// libsrt has no call for this, and keeps to itself the encoder's socket id, which a request must bear. We
// read that from what libsrt sends, by standing in for sendmsg(). There is one asker at a time.
class SrtAsker {
 public:
  explicit SrtAsker(const Address& encoder);
  SrtAsker(const SrtAsker&) = delete;
  ~SrtAsker();

  // It does nothing until libsrt has sent to the encoder, as it does at least once a second.
  void ask_for(std::int64_t packet_number) const;
};

}  // namespace mixcast::ingest
