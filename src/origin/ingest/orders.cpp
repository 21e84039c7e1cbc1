#include "origin/ingest/orders.h"

#include <sys/socket.h>

#include <sstream>

#include "platform/os/system.h"

namespace mixcast::ingest {
namespace {

std::string carry_out(const std::string& order, Stage& stage) {
  std::string serial;
  std::string verb;
  std::string object;
  std::int64_t at_us = 0;
  std::istringstream{order} >> serial >> verb >> object >> at_us;
  if (verb == "key" && !object.empty()) stage.set_key(object, Instant{at_us * 1us});
  if (verb == "drop") stage.drop(object);
  if (verb == "ended") stage.drop_earlier(Instant{at_us * 1us});
  const auto publisher = stage.publisher();
  if (!publisher) return serial;
  return fmt::format("{} {} {:d} {}", serial, publisher->id, publisher->has_connection, publisher->who);
}

}  // namespace

void follow_orders(int socket, Stage& stage) {
  for (std::array<char, 256> order{};;) {
    const ssize_t size = TEMP_FAILURE_RETRY(recv(socket, order.data(), order.size(), 0));
    if (size <= 0) return;
    const std::string answer = carry_out({order.data(), static_cast<std::size_t>(size)}, stage);
    send(socket, answer.data(), answer.size(), MSG_DONTWAIT | MSG_NOSIGNAL);
  }
}

}  // namespace mixcast::ingest
