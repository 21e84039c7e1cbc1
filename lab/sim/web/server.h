#pragma once

#include "lab/sim/web/messages.h"
#include "platform/http/message.h"

namespace mixcast::lab::web {

// Stands in for http::Server. It serves the page and its code by itself, and other paths by a real handler.
class Server {
 public:
  using Handler = std::function<http::Response(Instant, const http::Request&)>;

  // Its work waits for so many `cores`.
  Server(double cores, Handler handler) : cores_(cores), handler_(std::move(handler)) {}

  void handle_packet(Instant now, const Datagram& packet);
  void handle_wakeup(Instant now);
  [[nodiscard]] std::optional<Transmit> poll_transmit(Instant now, ByteSpan buffer);
  [[nodiscard]] Instant next_wakeup() const;

  // For how long each core has worked, and the bytes sent, since the start.
  [[nodiscard]] Duration worked() const { return from_seconds(worked_s_); }
  [[nodiscard]] std::uint64_t bytes_sent() const { return bytes_sent_; }

 private:
  using Key = std::pair<Address, std::uint16_t>;
  class Stream;
  struct Connection {
    Tcp tcp;
    Instant heard;
    std::shared_ptr<http::Stream> stream;
    bool listed = false;  // In ready_.
  };

  void answer(const Key& key, ByteView request);
  void respond(const Key& key, const std::string& target);
  void send(const Key& key, Bytes content, std::size_t size);
  void list(const Key& key, Connection& connection);
  void charge(double seconds);
  [[nodiscard]] Instant free_at() const { return busy_since_ + from_seconds(busy_s_); }

  double cores_;
  Handler handler_;
  std::map<Key, Connection> connections_;
  std::deque<Key> ready_;  // Those that may have something to send.
  Instant now_;
  Instant next_tick_ = kLongAgo;
  Instant busy_since_ = kLongAgo;
  double busy_s_ = 0;
  double worked_s_ = 0;
  std::uint64_t bytes_sent_ = 0;
};

}  // namespace mixcast::lab::web
