#include "edge/http/door_socket.h"

#include "host/event_link.h"

namespace mixcast {

Result<DoorSocket> DoorSocket::open(const ChannelId& channel, const std::vector<Address>& trackers) {
  return UdpSocket::bind(any_address_for(trackers)).map([&](UdpSocket socket) {
    return DoorSocket{channel, trackers, std::move(socket)};
  });
}

void DoorSocket::add(tracking::Door& door) {
  door.set_trackers(trackers_);
  doors_.push_back(&door);
}

void DoorSocket::ask_witnesses(FeedWatch& watch) {
  watch_ = &watch;
  for (const Address& witness : watch.tick())
    socket_.queue(witness, tracking::encode(channel_, watch.question(), socket_.send_buffer()));
}

void DoorSocket::exchange(Instant now) {
  // A crowd draws an answer for each request.
  constexpr int kMostBatches = 16;
  for (std::size_t turn = 0, count = UdpSocket::kBatch; count == UdpSocket::kBatch && turn < kMostBatches;
       ++turn) {
    const auto datagrams = socket_.receive();
    count = datagrams.size();
    for (const Datagram& datagram : datagrams) {
      const auto message = tracking::decode(channel_, datagram.bytes);
      if (message && watch_ != nullptr && std::holds_alternative<tracking::Progress>(*message))
        watch_->hear(datagram.from, std::get<tracking::Progress>(*message));
      if (!message || !std::holds_alternative<tracking::SeatAnswer>(*message)) continue;
      for (tracking::Door* door : doors_) door->handle_answer(now, std::get<tracking::SeatAnswer>(*message));
    }
  }
  for (tracking::Door* door : doors_) {
    while (const auto transmit = door->poll_transmit(now, socket_.send_buffer()))
      socket_.queue(transmit->to, transmit->size);
  }
  socket_.flush();
}

}  // namespace mixcast
