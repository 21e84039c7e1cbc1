#pragma once

#include <memory>
#include <span>

#include "base/node.h"
#include "platform/net/arrival_clock.h"
#include "platform/net/source_table.h"
#include "platform/os/system.h"

namespace mixcast {

// A UDP socket that never blocks and moves a batch of datagrams with each system call.
class UdpSocket {
 public:
  static constexpr std::size_t kBatch = 32;

  // [::] takes both IPv6 and IPv4.
  static Result<UdpSocket> bind(const Address& address);
  UdpSocket(UdpSocket&&) noexcept;
  ~UdpSocket();

  // For a server, which peers may know by any of its addresses. A viewer is known by the one that it sends
  // from.
  void answer_from_address_asked();

  // Whether datagrams of one size to one address leave in one send, which the kernel or the device cuts up.
  // Whatever drops packets before that drops a whole *train*, so it is only for a socket that sends much.
  void send_in_trains(bool does);
  // The kernel drops those of this size and first byte before they are queued.
  void ignore(std::uint8_t first_byte, std::size_t size);

  // The same socket, with buffers of its own, for another thread to send on.
  [[nodiscard]] UdpSocket twin() const;

  [[nodiscard]] int fd() const { return fd_.get(); }
  [[nodiscard]] Address local_address() const;
  [[nodiscard]] bool allow_broadcasts();

  // Valid until the next call. Fewer than kBatch means that the socket is empty. One that was too long comes
  // empty.
  [[nodiscard]] std::span<const Datagram> receive();

  // Room for the next datagram: fill it, then queue() it.
  [[nodiscard]] ByteSpan send_buffer();
  // Which of our addresses the datagram in send_buffer() should leave from. Nothing leaves it to the kernel.
  [[nodiscard]] std::optional<Address> source_for(const Address& to) const;
  void queue(const Address& to, std::size_t size, const std::optional<Address>& source = {});
  // Drops what is queued.
  void discard() { queued_ = 0; }
  // What the kernel refuses is lost, as it might have been on the way.
  void flush();
  // How many those were, on all of this process's sockets.
  [[nodiscard]] static std::uint64_t failed_sends();

 private:
  struct Batch;
  struct Trains;
  UdpSocket(Fd fd, bool v4);

  void send_trains();

  Fd fd_;
  bool v4_;
  ArrivalClock clock_;
  std::optional<SourceTable> sources_;
  std::unique_ptr<Batch> in_;
  std::unique_ptr<Batch> out_;
  std::unique_ptr<Trains> trains_;
  bool trains_are_refused_ = false;
  std::array<Datagram, kBatch> received_;
  std::size_t queued_ = 0;
};

}  // namespace mixcast
