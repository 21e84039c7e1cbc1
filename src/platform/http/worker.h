#pragma once

#include <atomic>
#include <boost/asio/io_context.hpp>
#include <mutex>
#include <set>

#include "platform/http/flusher.h"
#include "platform/http/framing.h"
#include "platform/http/lobby.h"
#include "platform/http/pacer.h"
#include "platform/http/server.h"

namespace mixcast::http {

// What all of a server's threads share.
struct Service {
  Address address;
  bool is_public = false;
  bool is_secure = false;
  std::size_t max_body_bytes = 0;
  Connection::MakeTransport make_transport;
  Handler handler;
  std::mutex turn;                    // Held while any code of the server's owner runs.
  std::atomic<Rate> bulk_rate;        // Zero is no limit.
  std::atomic<int> bulk_waiters = 0;  // At all workers' pacers.
  std::atomic<double> busy_beside = 0;
};

// One thread's connections, from their first byte to their last. Only that thread may call it.
class Worker {
 public:
  Worker(Service& service, int max_connections, int max_waiting);

  void adopt(tcp::socket socket, const Address& caller);
  void limit_rate(Rate rate) { pacer_.set_rate(rate); }
  // See Response::hold.
  void ask_again();
  // From now on its context runs out of work once the connections have ended.
  void stop() { sweep_timer_.cancel(); }
  [[nodiscard]] asio::io_context& context() { return context_; }
  // Any thread may call it.
  [[nodiscard]] Load load() const {
    return {bytes_sent_ + flusher_.bytes_sent(), bulk_bytes_, busy_, serving_, waiting_};
  }

 private:
  [[nodiscard]] bool take_place(Connection& connection);
  [[nodiscard]] Connection* idlest(const Address& site) const;
  void sweep();
  void measure_cpu();
  Task shake_hands(Connection& connection);
  Task converse(std::shared_ptr<Connection> connection);
  asio::awaitable<Response> respond_in_time(Connection& connection, const Request& request);
  Response poll(const Response& awaited);
  Response respond(Request request);
  Task write(Connection& connection, std::string head, std::string_view body, const Response& response);
  Task wait_for_bulk_turn(Connection& connection, std::size_t bytes);
  Task serve_stream(std::shared_ptr<Connection> connection, const Response& response, std::string head,
                    bool is_websocket);

  Service& service_;
  FairTable<Connection*> places_;
  std::set<Connection*> connections_;
  std::set<Connection*> held_;  // Their requests wait for a better answer.
  Pacer pacer_;
  Pacer bulk_pacer_;
  int bulk_waiters_ = 0;
  bool waits_without_place_;
  Lobby lobby_;
  std::atomic<std::uint64_t> bytes_sent_ = 0;
  std::atomic<std::uint64_t> bulk_bytes_ = 0;
  std::atomic<double> busy_ = 0;
  std::atomic<double> serving_ = 0;
  std::atomic<double> waiting_ = 0;
  Duration handshake_time_{};
  Instant swept_ = steady_now();
  Duration cpu_time_{};
  Duration waited_{};
  asio::io_context context_;  // The connections end with it, so all above outlasts them.
  asio::steady_timer sweep_timer_{context_};
  Flusher flusher_{context_};
};

}  // namespace mixcast::http
