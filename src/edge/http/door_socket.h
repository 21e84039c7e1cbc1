#pragma once

#include "edge/http/feed_watch.h"
#include "edge/tracker/door.h"
#include "platform/net/udp_socket.h"

namespace mixcast {

// Carries a web server's claims of seats and its FeedWatch's questions, and the answers.
class DoorSocket {
 public:
  static Result<DoorSocket> open(const ChannelId& channel, const std::vector<Address>& trackers);

  // The door must outlive this object.
  void add(tracking::Door& door);
  // It never blocks. Call it a few times a second.
  void exchange(Instant now);
  // Call it every FeedWatch::kPeriod. The watch must outlive the next exchange().
  void ask_witnesses(FeedWatch& watch);
  [[nodiscard]] const std::vector<Address>& trackers() const { return trackers_; }

 private:
  DoorSocket(const ChannelId& channel, std::vector<Address> trackers, UdpSocket socket)
      : channel_(channel), trackers_(std::move(trackers)), socket_(std::move(socket)) {}

  ChannelId channel_;
  std::vector<Address> trackers_;
  UdpSocket socket_;
  std::vector<tracking::Door*> doors_;
  FeedWatch* watch_ = nullptr;
};

}  // namespace mixcast
