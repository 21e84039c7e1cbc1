#include "platform/http/pacer.h"

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/detached.hpp>
#include <boost/asio/use_awaitable.hpp>

namespace mixcast::http {
namespace {

constexpr std::int64_t kPageBytes = 900'000;  // The watch page with a poster.
constexpr std::size_t kPacedSliceBytes = 8192;
constexpr std::size_t kFreeSliceBytes = 65'536;
constexpr std::size_t kPacketBytes = 1400;
constexpr std::size_t kPacketHeaders = 72;  // Of IPv6 and TCP.

}  // namespace

void Pacer::set_rate(Rate rate) {
  if (!queue_) queue_.emplace(rate, kPageBytes);
  queue_->set_rate(rate);
}

std::size_t Pacer::slice() const { return queue_ ? kPacedSliceBytes : kFreeSliceBytes; }

Task Pacer::wait_for_turn(Connection& connection, std::size_t bytes) {
  if (!queue_) co_return;
  queue_->push({connection.caller().ip}, &connection,
               static_cast<std::int64_t>(bytes + kPacketHeaders * (1 + bytes / kPacketBytes)));
  if (!std::exchange(serving_, true)) asio::co_spawn(connection.executor(), serve(), asio::detached);
  co_await connection.sleep_until(kNever);
  queue_->remove(&connection);
}

// It rests first, since the connection that started it is not asleep yet.
Task Pacer::serve() {
  asio::steady_timer rest{co_await asio::this_coro::executor};
  while (queue_->next_turn() != kNever) {
    rest.expires_after(std::max(queue_->next_turn() - steady_now(), Duration{}));
    co_await rest.async_wait(asio::use_awaitable);
    while (const auto connection = queue_->poll(steady_now())) (*connection)->ring();
  }
  serving_ = false;
}

}  // namespace mixcast::http
