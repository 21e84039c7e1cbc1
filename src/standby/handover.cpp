#include "standby/handover.h"

#include <thread>

#include "net/udp_socket.h"
#include "standby/partners.h"

namespace mixcast::standby {
namespace {

constexpr Duration kPatience = 5s;

// Sends a question, and returns the answer if one comes within a heartbeat.
std::optional<State> ask(UdpSocket& socket, const Key& key, const Address& address,
                         const Heartbeat& question) {
  socket.queue(address, encode(key, question, socket.send_buffer()));
  socket.flush();
  std::this_thread::sleep_for(kHeartbeatPeriod);
  for (const Datagram& datagram : socket.receive()) {
    const auto answer = decode(key, datagram.bytes);
    if (answer && answer->stamp == question.stamp) return answer->state;
  }
  return std::nullopt;
}

}  // namespace

Result<Term> request_handover(const EventKey& key, const Address& address) {
  auto socket = UdpSocket::bind(address.is_v4() ? Address::v4(0, 0) : Address{});
  if (!socket) return fail("{}", socket.error());
  Heartbeat question{.stamp = Reader{fresh_seed()}.u64()};
  for (const Instant deadline = host_now() + kPatience; host_now() < deadline;) {
    const auto state = ask(*socket, partner_key(key, "heartbeats"), address, question);
    if (state && question.end_term == 0) question.end_term = state->highest_term;
    const bool settled = state && (state->role == Role::kStandby || state->role == Role::kActing);
    if (settled && state->highest_term > question.end_term) return state->highest_term;
  }
  if (question.end_term == 0)
    return fail("no origin with this key and an acting partner answers at {}", address.to_string());
  return fail("no standby is ready to take over; the control room says why");
}

}  // namespace mixcast::standby
