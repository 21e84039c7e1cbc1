#include "lab/sim/webrtc/tab.h"

#include <utility>

namespace mixcast::lab::webrtc {
namespace {

constexpr Duration kTick = 20ms;
// Chromium's.
constexpr Duration kCreation = 20ms;
constexpr Duration kFirstChecks = 50ms;
constexpr Duration kResend = 250ms;
constexpr Duration kSctpResend = 1s;
constexpr Duration kCheckInterval = 2500ms;
// The page's.
constexpr Duration kGatherLimit = 700ms;
constexpr std::size_t kMostBuffered = 64 * 1024;

}  // namespace

void Tab::handle_datagram(Instant now, const Datagram& datagram) {
  now_ = now;
  if (!is_webrtc(datagram.bytes)) return;  // A page has no UDP.
  Reader in{datagram.bytes};
  const Kind kind{in.u8()};
  const Id id{in.u16()};
  const auto found = connections_.find(id);
  if (found == connections_.end()) return;
  Connection& connection = found->second;
  if (connection.state == Connection::State::kGathering) {
    if (kind != Kind::kGathered || std::erase(connection.stun, datagram.from) == 0) return;
    if (const Address seen = in.address(); std::ranges::count(connection.seen, seen) == 0)
      connection.seen.push_back(seen);
    if (connection.stun.empty()) offer(id, connection);
    return;
  }
  // The other's NAT may have given it another port than the one that it offered.
  if (datagram.from.ip != connection.route.address.ip || kind == Kind::kGathered) return;
  if (!connection.association) connection.route.address = datagram.from;

  if (kind == Kind::kCheck) outbox_.add(connection.route, Kind::kChecked, kCheckedBytes);
  if (kind == Kind::kHandshake) handle_flight(id, connection, in.u8());
  if (kind == Kind::kClose) switchboard_.handle_close(id);
  if (kind != Kind::kSctp || !connection.association) return;
  Bytes message = connection.association->receive(now, in);
  if (!message.empty()) heard_ = now;
  // A worker has no stamps from the kernel.
  if (const auto from = message.empty() ? std::nullopt : switchboard_.handle_message(now, id, message))
    viewer_.handle_datagram(now, {.from = *from, .bytes = message, .arrived = now});
}

void Tab::handle_wakeup(Instant now) {
  now_ = now;
  if (now >= viewer_.next_wakeup()) viewer_.handle_wakeup(now);
  if (now < next_tick_) return;
  next_tick_ = now + kTick;
  switchboard_.tick(now);
  edge_watch_.tick(now, viewer_, switchboard_);
  viewer_.set_reaches_browsers(switchboard_.reaches_browsers());
  for (auto next = connections_.begin(); next != connections_.end();) {
    auto& [id, connection] = *next++;
    if (connection.association) connection.association->tick(now);
    if (now >= connection.repeat_at) repeat(id, connection);
  }
}

std::optional<Transmit> Tab::poll_transmit(Instant now, ByteSpan buffer) {
  now_ = now;
  switchboard_.set_shard(viewer_.trackers().shard());
  while (outbox_.empty()) {
    const auto transmit = viewer_.poll_transmit(now, buffer);
    if (!transmit && (!viewer_.finished() || connections_.empty())) return std::nullopt;
    if (!transmit) {
      switchboard_.handle_close(connections_.begin()->first);
      continue;
    }
    const ByteView datagram = buffer.first(transmit->size);
    sending_ = *transmit;
    switchboard_.send(now, transmit->to, datagram, viewer_.introducers().of(transmit->to, datagram));
    sending_ = {};
  }
  return outbox_.take(buffer);
}

void Tab::dial(Id id, const Address& host) {
  connections_.emplace(id, Connection{.state = Connection::State::kLeading,
                                      .repeat_at = now_ + kCreation,
                                      .route = {host, static_cast<std::uint16_t>(id)},
                                      .flights = kFlightsToNativeHost});
}

void Tab::create(Id id, std::span<const Address> stun) {
  connections_.emplace(id, Connection{.created = now_,
                                      .repeat_at = now_ + kCreation,
                                      .stun = {stun.begin(), stun.end()},
                                      .flights = kFlightsToBrowser});
}

void Tab::connect(Id id, const std::string& answer) {
  const auto theirs = browser::Endpoint::from_offer(answer);
  if (theirs->candidates.empty()) return;
  Connection& connection = connections_.at(id);
  const auto& [host, port] = theirs->candidates.front();
  connection.route = {*Address::parse(host + ":" + port),
                      static_cast<std::uint16_t>(std::stoi(theirs->user))};
  const bool leads = answer.find("setup:passive") != std::string::npos;
  connection.state = leads ? Connection::State::kLeading : Connection::State::kFollowing;
  repeat(id, connection);
}

void Tab::send(Id id, ByteView message) {
  auto& association = connections_.at(id).association;
  if (association && association->buffered() < kMostBuffered) association->send(now_, message, sending_);
}

void Tab::close(Id id) {
  if (const Connection& connection = connections_.at(id); connection.association)
    outbox_.add(connection.route, Kind::kClose, kCloseBytes);
  connections_.erase(id);
}

std::size_t Tab::buffered(Id id) const {
  const auto& association = connections_.at(id).association;
  return association ? association->buffered() : 0;
}

void Tab::handle_flight(Id id, Connection& connection, std::size_t flight) {
  if (connection.state == Connection::State::kLeading && flight != connection.flight + 1) return;
  if (flight + 1 < connection.flights.size()) send_flight(connection, flight + 1);
  if (flight + 2 < connection.flights.size() || connection.association) return;
  connection.association.emplace(Association::End::kBrowser, outbox_, connection.route);
  connection.repeat_at = now_ + kCheckInterval;
  heard_ = now_;
  if (const auto to = switchboard_.handle_open(now_, id)) viewer_.note_channel_open(now_, *to);
}

// The user name is the connection's number, and the password makes the two ends differ.
void Tab::offer(Id id, Connection& connection) {
  connection.state = Connection::State::kOffered;
  connection.repeat_at = kNever;
  const Address first = connection.seen.empty() ? Address::v4(0, 0) : connection.seen.front();
  std::string sdp = fmt::format("a=ice-ufrag:{}\na=ice-pwd:{:024}\na=fingerprint:sha-256 {:095}\n",
                                static_cast<int>(id), first.v4_ip() + (std::uint64_t{first.port} << 32), 0);
  for (const Address& seen : connection.seen) {
    std::string candidate = seen.to_string();
    candidate[candidate.find(':')] = ' ';
    sdp += fmt::format("a=candidate:1 1 udp 1 {} typ srflx\n", candidate);
  }
  switchboard_.handle_offer(now_, id, sdp);
}

void Tab::repeat(Id id, Connection& connection) {
  if (connection.association) {
    outbox_.add(connection.route, Kind::kCheck, kCheckBytes);
    connection.repeat_at = now_ + kCheckInterval;
  } else if (connection.state == Connection::State::kLeading) {
    send_flight(connection, connection.flight);
  } else if (connection.state == Connection::State::kFollowing) {
    outbox_.add(connection.route, Kind::kCheck, kCheckBytes);  // It opens our NAT to the leader.
    connection.repeat_at = now_ + kResend;
  } else if (now_ - connection.created >= kGatherLimit) {
    offer(id, connection);
  } else {
    for (const Address& server : connection.stun)
      outbox_.add({server, static_cast<std::uint16_t>(id)}, Kind::kGather, kGatherBytes);
    connection.repeat_at = now_ + kResend;
  }
}

void Tab::send_flight(Connection& connection, std::size_t flight) {
  outbox_.add(connection.route, Kind::kHandshake, connection.flights[flight],
              [&](Writer& out) { out.u8(flight); });
  connection.flight = flight;
  if (connection.association) return;
  const bool is_sctp = flight >= kFlightsToNativeHost.size() - 2;
  connection.repeat_at = connection.state == Connection::State::kFollowing ? kNever
                         : flight == 0                                     ? now_ + kFirstChecks
                         : is_sctp                                         ? now_ + kSctpResend
                                                                           : now_ + kResend;
}

}  // namespace mixcast::lab::webrtc
