#include "origin/failover/host/handover.h"

#include <thread>

#include "origin/failover/partners.h"
#include "platform/net/udp_socket.h"

namespace mixcast::standby {
namespace {

// A standby that has just stepped down is ready again within this time.
constexpr Duration kPatience = 4s;
// After that, for an election that is under way.
constexpr Duration kAftermath = 1500ms;
// For one that has been won, while the last segments pass slow disks.
constexpr Duration kLongestAftermath = 6s;

// Sends a question, and returns the answer if one comes within a heartbeat.
std::optional<State> ask(UdpSocket& socket, const Key& key, const Address& address, Heartbeat& question) {
  socket.queue(address, encode(key, question, socket.send_buffer()));
  socket.flush();
  std::this_thread::sleep_for(kHeartbeatPeriod);
  for (const Datagram& datagram : socket.receive()) {
    const auto answer = decode(key, datagram.bytes);
    if (!answer || answer->stamp != question.stamp) continue;
    question.stamp = stamp_for_request(*answer);
    return answer->state;
  }
  return std::nullopt;
}

bool is_under_way(const State& state, const State& before) {
  return state.successor != MemberId{} || (state.wants_office && state.ready()) ||
         state.highest_term > std::max(before.highest_term, state.acting_term);
}

}  // namespace

Result<Term> request_handover(const EventKey& key, const Address& address, Request request) {
  auto socket = UdpSocket::bind(address.is_v4() ? Address::v4(0, 0) : Address{});
  if (!socket) return fail("{}", socket.error());
  Heartbeat question{.stamp = Reader{fresh_seed()}.u64()};
  std::optional<State> before;  // The first answer to which the request can refer.
  std::optional<State> latest;
  Instant answered = kLongAgo;
  Duration aftermath = kAftermath;
  for (const Instant deadline = host_now() + kPatience; host_now() < deadline + aftermath;) {
    question.request = before && host_now() < deadline ? request : Request::kNone;
    const auto state = ask(*socket, partner_key(key, "heartbeats"), address, question);
    if (!state) continue;
    latest = state;
    answered = host_now();
    if (state->role == Role::kElected || (before && state->highest_term > before->highest_term))
      aftermath = kLongestAftermath;
    const bool on_air = state->role == Role::kActing && !state->withholds;
    if (request == Request::kForce) {
      if (on_air && !before)
        return fail("the server at {} is on air already; name the standby", address.to_string());
      if (on_air) return state->term;
      before = state;
    } else {
      // A later term is not enough: it may be old news to that server, and its winner may decline it.
      // Or the same server has it, after a restart.
      if (before && state->acting_term > before->acting_term &&
          (state->acting_term - before->acting_term) % state->servers != 0)
        return state->acting_term;
      if (!before && state->acting_term != 0 && state->acting_term == state->highest_term) before = state;
    }
    if (before) question.state.highest_term = before->highest_term;
  }
  if (!latest)
    return fail("no origin with this key and a partner answers at {}, or it runs another version of mixcast",
                address.to_string());
  if (before && (host_now() - answered > kAftermath || is_under_way(*latest, *before)))
    return fail(
        "a server has failed in the middle of it, and the standby may still have got the term; see in the "
        "control room which server is on air before you stop either");
  if (request == Request::kForce)
    return fail("it needs etcd and a tracker even so; the control room says more");
  return fail("no standby is ready to take over; the control room says why");
}

}  // namespace mixcast::standby
