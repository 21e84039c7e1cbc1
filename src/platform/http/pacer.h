#pragma once

#include "base/fair_share.h"
#include "platform/http/connection.h"

namespace mixcast::http {

// Has connections wait for their turns at the uplink, once it has been given a rate.
class Pacer {
 public:
  void set_rate(Rate rate);
  // The most that one turn is for.
  [[nodiscard]] std::size_t slice() const;
  // Until so many bytes may be sent, or the connection has been closed.
  Task wait_for_turn(Connection& connection, std::size_t bytes);

 private:
  Task serve();

  std::optional<FairQueue<Connection*>> queue_;
  bool serving_ = false;
};

}  // namespace mixcast::http
