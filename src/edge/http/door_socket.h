#pragma once

#include "edge/tracker/door.h"
#include "platform/net/udp_socket.h"

namespace mixcast {

// Carries a web server's claims of seats to the link's trackers, and their answers back.
class DoorSocket {
 public:
  static Result<DoorSocket> open(const ChannelId& channel, const std::vector<Address>& trackers);

  // The door must outlive this object.
  void add(tracking::Door& door);
  // It never blocks. Call it a few times a second.
  void exchange(Instant now);

 private:
  DoorSocket(const ChannelId& channel, std::vector<Address> trackers, UdpSocket socket)
      : channel_(channel), trackers_(std::move(trackers)), socket_(std::move(socket)) {}

  ChannelId channel_;
  std::vector<Address> trackers_;
  UdpSocket socket_;
  std::vector<tracking::Door*> doors_;
};

}  // namespace mixcast
