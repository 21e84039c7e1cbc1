#include "lab/sim/webrtc/tab.h"

#include <utility>

namespace mixcast::lab::webrtc {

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
    if (kind == Kind::kGathered && connection.gathering.note(datagram.from, in.address()))
      end_gathering(id, connection);
    return;
  }
  // The other's NAT may have given it another port than the one that it offered.
  if (datagram.from.ip != connection.route.address.ip || kind == Kind::kGathered) return;
  if (!connection.association) connection.route.address = datagram.from;

  if (kind == Kind::kCheck) outbox_.add(connection.route, Kind::kChecked, kCheckedBytes);
  if (kind == Kind::kHandshake) handle_flight(id, connection, in.u8());
  if (kind == Kind::kClose) switchboard_.handle_close(id);
  if (kind == Kind::kRtp && connection.association) return deliver(id, datagram.bytes.last(in.remaining()));
  if (kind != Kind::kSctp || !connection.association) return;
  Bytes message = connection.association->receive(now, in);
  deliver(id, message);
}

void Tab::tick() {
  for (auto next = connections_.begin(); next != connections_.end();) {
    auto& [id, connection] = *next++;
    if (connection.association) connection.association->tick(now_);
    if (now_ >= connection.repeat_at) repeat(id, connection);
  }
}

std::optional<Tab::Id> Tab::any_connection() const {
  return connections_.empty() ? std::nullopt : std::optional{connections_.begin()->first};
}

void Tab::dial(Id id, const Address& host) {
  connections_.emplace(id, Connection{.state = Connection::State::kLeading,
                                      .repeat_at = now_ + kCreation,
                                      .route = {host, static_cast<std::uint16_t>(id)},
                                      .flights = kFlightsToNativeHost});
}

void Tab::create(Id id, std::span<const Address> stun) {
  connections_.emplace(id, Connection{.gathering = {now_, {stun.begin(), stun.end()}},
                                      .repeat_at = now_ + kCreation,

                                      .flights = kFlightsToBrowser});
}

void Tab::connect(Id id, const std::string& answer) {
  const auto theirs = read_answer(answer);
  if (!theirs) return;
  Connection& connection = connections_.at(id);
  connection.route = theirs->route;
  connection.state = theirs->leads ? Connection::State::kLeading : Connection::State::kFollowing;
  repeat(id, connection);
}

void Tab::send(Id id, ByteView message) {
  auto& association = connections_.at(id).association;
  if (association && association->buffered() < kMostBuffered) association->send(now_, message, sending_);
}

bool Tab::send_rtp(Id id, ByteView message) {
  const std::size_t size = kRtpOverhead + message.size() + sending_.omitted;
  outbox_.add(
      connections_.at(id).route, Kind::kRtp, size, [&](Writer& out) { out.bytes(message); }, sending_.coded);
  return true;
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
  const bool to_browser = connection.flights.data() == kFlightsToBrowser.data();
  connection.association.emplace(Association::End::kBrowser, outbox_, connection.route,
                                 to_browser ? kSctpOverheadBetweenBrowsers : kSctpOverhead);
  connection.repeat_at = now_ + kCheckInterval;
  note_open(id);
}

void Tab::end_gathering(Id id, Connection& connection) {
  connection.state = Connection::State::kOffered;
  connection.repeat_at = kNever;
  offer(id, connection.gathering);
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
  } else if (now_ - connection.gathering.began >= kGatherLimit) {
    end_gathering(id, connection);
  } else {
    for (const Address& server : connection.gathering.stun)
      outbox_.add({server, static_cast<std::uint16_t>(id)}, Kind::kGather, kGatherBytes);
    connection.repeat_at = now_ + kResend;
  }
}

void Tab::send_flight(Connection& connection, std::size_t flight) {
  outbox_.add(connection.route, Kind::kHandshake, connection.flights[flight],
              [&](Writer& out) { out.u8(flight); });
  connection.flight = flight;
  if (connection.association) return;
  const bool is_sctp = flight >= connection.flights.size() - 2;
  connection.repeat_at = connection.state == Connection::State::kFollowing ? kNever
                         : flight == 0                                     ? now_ + kFirstChecks
                         : is_sctp                                         ? now_ + kSctpResend
                                                                           : now_ + kResend;
}

}  // namespace mixcast::lab::webrtc
