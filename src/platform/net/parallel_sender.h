#pragma once

#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>
#include <vector>

#include "base/node.h"
#include "platform/net/udp_socket.h"

namespace mixcast {

// Sends on other threads, for a server that has more to send than one core can both make and pass to the
// kernel. One thread keeps the datagrams in order; several do not.
class ParallelSender {
 public:
  ParallelSender(const UdpSocket& socket, int threads);

  void queue(const Transmit& transmit, ByteView buffer, const std::optional<Address>& source = {});
  // When the threads are some milliseconds behind, the caller helps them, or waits if there is an order to
  // keep. Either way, a backlog stays where the node can see it.
  void flush();

 private:
  struct Parcel {
    std::vector<std::pair<Transmit, std::optional<Address>>> transmits;  // Each with its source.
    Bytes bytes;                                                         // Theirs, end to end.
  };

  [[nodiscard]] std::optional<Parcel> wait_for_parcel(const std::stop_token& stop);
  void send_parcels(const std::stop_token& stop, UdpSocket socket);
  static void send(const Parcel& parcel, UdpSocket& socket);

  UdpSocket socket_;
  Parcel open_;
  std::mutex mutex_;
  std::condition_variable_any posted_;
  std::condition_variable taken_;
  std::deque<Parcel> parcels_;
  std::vector<std::jthread> threads_;
};

}  // namespace mixcast
