#include "platform/http/lobby.h"

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/detached.hpp>
#include <boost/asio/use_awaitable.hpp>

#include "platform/http/tls_transport.h"

namespace mixcast::http {
namespace {

constexpr double kMostBusy = 0.9;
constexpr double kLeastShare = 0.08;
constexpr Duration kMostCredit = 50ms;
// A stream's write waits for at most so many handshakes, of 0.3 to 1 ms each.
constexpr int kCallersPerTurn = 8;
// A page gives a server 2.8 to 4 s, and the handshake and the answer take two round trips.
constexpr Duration kOverdue = 2s;
constexpr int kLeaversPerCaller = 8;
constexpr Duration kPause = 1ms;

}  // namespace

void Lobby::set_other_work(double busy) { share_ = std::clamp(kMostBusy - busy, kLeastShare, kMostShare); }

Task Lobby::wait_for_turn(Connection& connection) {
  const Address site{connection.caller().ip};
  if (!places_.has_room_for(site)) co_return connection.reset();
  if (const auto evicted = places_.add(site, &connection)) (*evicted)->reset();
  const Caller caller{&connection, steady_now()};
  turns_.push(site, &caller, 1);
  if (!std::exchange(serving_, true)) asio::co_spawn(connection.executor(), serve(), asio::detached);
  co_await connection.sleep_until(kNever);
  turns_.remove(&caller);
  overdue_.remove(&caller);
  places_.remove(&connection);
  if (connection.client_has_left()) connection.close();
}

// It yields first, since the connection that started it is not asleep yet.
Task Lobby::serve() {
  asio::steady_timer rest{co_await asio::this_coro::executor};
  for (Duration pause{}; std::min(turns_.next_turn(), overdue_.next_turn()) != kNever; pause = kPause) {
    rest.expires_after(pause);
    co_await rest.async_wait(asio::use_awaitable);
    let_some_in();
  }
  serving_ = false;
}

void Lobby::let_some_in() {
  const Instant now = steady_now();
  const Duration earned = from_seconds(to_seconds(now - std::exchange(credited_, now)) * share_);
  const Duration spent = time_in_handshakes() - charged_;
  charged_ += spent;
  // A handshake in which the thread was held up must not keep everybody else out for long.
  credit_ = std::clamp(credit_ + earned - spent, -kMostCredit, kMostCredit);
  for (int i = 0; i < kCallersPerTurn && credit_ >= 0ms; ++i) {
    if (Connection* caller = next_caller(now)) caller->ring();
  }
}

// Those who have left take no turn.
Connection* Lobby::next_caller(Instant now) {
  while (const auto caller = turns_.poll(now)) {
    if (now - (*caller)->came < kOverdue) return (*caller)->connection;
    overdue_.push(Address{(*caller)->connection->caller().ip}, *caller, 1);
  }
  for (int i = 0; i < kLeaversPerCaller; ++i) {
    const auto caller = overdue_.poll(now);
    if (!caller) break;
    Connection& connection = *(*caller)->connection;
    if (!connection.client_has_left()) return &connection;
    connection.close();
  }
  return nullptr;
}

}  // namespace mixcast::http
