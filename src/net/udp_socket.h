#pragma once

#include <memory>
#include <span>

#include "base/node.h"
#include "net/arrival_clock.h"
#include "os/system.h"

namespace mixcast {

// A UDP socket that never blocks and moves a batch of datagrams with each system call.
class UdpSocket {
 public:
  static constexpr std::size_t kBatch = 32;

  // [::] takes both IPv6 and IPv4.
  static Result<UdpSocket> bind(const Address& address);
  UdpSocket(UdpSocket&&) noexcept;
  ~UdpSocket();

  // The same socket, with buffers of its own, for another thread to send on.
  [[nodiscard]] UdpSocket twin() const;

  [[nodiscard]] int fd() const { return fd_.get(); }
  [[nodiscard]] Address local_address() const;

  // Valid until the next call. Fewer than kBatch means that the socket is empty. One that was too long comes
  // empty.
  [[nodiscard]] std::span<const Datagram> receive();

  // Room for the next datagram: fill it, then queue() it.
  [[nodiscard]] ByteSpan send_buffer();
  void queue(const Address& to, std::size_t size);
  // What the kernel refuses is lost, as it might have been on the way.
  void flush();

 private:
  struct Batch;
  UdpSocket(Fd fd, bool v4);

  Fd fd_;
  bool v4_;
  ArrivalClock clock_;
  std::unique_ptr<Batch> in_;
  std::unique_ptr<Batch> out_;
  std::array<Datagram, kBatch> received_;
  std::size_t queued_ = 0;
};

}  // namespace mixcast
