#include "origin/api/ingest_remote.h"

#include <sys/socket.h>

#include <sstream>

namespace mixcast::api {

Fd IngestRemote::connect() {
  constexpr timeval kPatience{.tv_sec = 1, .tv_usec = 500'000};
  std::array ends{-1, -1};
  socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, ends.data());
  setsockopt(ends[0], SOL_SOCKET, SO_RCVTIMEO, &kPatience, sizeof kPatience);
  const std::scoped_lock lock{socket_mutex_};
  socket_ = std::make_shared<Fd>(ends[0]);
  return Fd{ends[1]};
}

IngestRemote::Answer IngestRemote::ask(const std::string& order) {
  const std::scoped_lock turn{turn_};
  std::unique_lock lock{socket_mutex_};
  const std::shared_ptr<const Fd> socket = socket_;
  lock.unlock();
  const std::string question = fmt::format("{} {}", ++serial_, order);
  ssize_t size = send(socket->get(), question.data(), question.size(), MSG_DONTWAIT | MSG_NOSIGNAL);
  for (std::array<char, 512> answer{}; size > 0;) {
    size = TEMP_FAILURE_RETRY(recv(socket->get(), answer.data(), answer.size(), 0));
    std::istringstream words{std::string(answer.data(), std::max<ssize_t>(size, 0))};
    if (std::uint64_t serial = 0; !(words >> serial) || serial != serial_) continue;
    Encoder encoder;
    if (!std::getline(words >> encoder.id >> encoder.has_connection >> std::ws, encoder.description))
      return std::nullopt;
    return encoder;
  }
  if (size < 0 && errno == EAGAIN) return fail("mixcast-ingest does not answer");
  return std::nullopt;  // None runs.
}

}  // namespace mixcast::api
