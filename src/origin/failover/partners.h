#pragma once

#include <deque>

#include "base/node.h"
#include "origin/failover/heartbeat.h"

namespace mixcast::standby {

inline constexpr Duration kHeartbeatPeriod = 50ms;
// Ten heartbeats. A shorter hiccup costs viewers less than a takeover, which waits for a keyframe.
inline constexpr Duration kSilence = 10 * kHeartbeatPeriod;

struct Partner {
  Address address;
  MemberId id{};
  State state;
  std::uint64_t serial = 0;
  Instant answered = kLongAgo;
  Instant steady_since = kLongAgo;  // No three answers in a row have been lost since.
  bool heard_before_end = false;    // Otherwise its end is that of an event before our start.

  std::string other_version;  // As version_mismatch() last said, and when.
  Instant other_version_heard = kLongAgo;

  [[nodiscard]] bool alive(Instant now) const { return now - answered < kSilence; }
  // Whether it serves that event, as far as both have numbers.
  [[nodiscard]] bool serves(EventNumber event) const {
    return event == 0 || state.head.event == 0 || state.head.event == event;
  }
  [[nodiscard]] bool has_other_version(Instant now) const {
    return !alive(now) && now - other_version_heard < kSilence;
  }
};

// A request must have this stamp, from an answer that has just come. The server can tell its age, since
// serials follow its clock.
inline std::uint64_t stamp_for_request(const Heartbeat& answer) {
  return static_cast<std::uint64_t>(answer.sender) + answer.serial;
}

// The first that is alive and as wanted, or null.
const Partner* find_alive(Instant now, std::span<const Partner> partners, const auto& wanted) {
  const auto found =
      std::ranges::find_if(partners, [&](const Partner& each) { return each.alive(now) && wanted(each); });
  return found == partners.end() ? nullptr : &*found;
}

// By the order of the addresses, which needs no word of the partner's.
[[nodiscard]] Servers server_of(const Partner& partner, std::span<const Partner> partners, Term own_rank);

// The other members, as their heartbeats show them. Only a timely answer is a sign of life, so a replayed or
// long delayed datagram is none. It owns no socket or clock.
class Partners {
 public:
  Partners(const EventKey& event, MemberId self, const std::vector<Address>& addresses);

  // Partners hear of a change of role, and of a stored copy, at once. Before the first call they hear
  // nothing, since they would take a blank state for an empty disk.
  void set_state(const State& state);
  [[nodiscard]] State own_state() const { return state_.value_or(State{}); }
  void handle_datagram(Instant now, const Datagram& datagram);
  [[nodiscard]] std::optional<Transmit> poll_transmit(Instant now, ByteSpan buffer);
  // From `mixcast handover`, which repeats it for as long as it waits.
  [[nodiscard]] Request take_request() { return std::exchange(request_, Request::kNone); }

  [[nodiscard]] const std::vector<Partner>& all() const { return partners_; }

 private:
  [[nodiscard]] std::uint64_t stamp_of(Instant time) const;

  Key key_;
  MemberId self_;
  std::vector<Partner> partners_;
  std::optional<State> state_;
  std::uint64_t serial_ = 0;
  Instant next_round_ = kLongAgo;
  std::deque<std::pair<Address, Heartbeat>> outbox_;
  Request request_ = Request::kNone;
};

}  // namespace mixcast::standby
