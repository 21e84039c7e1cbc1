#pragma once

#include <map>

#include "lab/sim/webrtc/association.h"
#include "protocol/mesh/viewer.h"
#include "protocol/webrtc/switchboard.h"
#include "viewer/wasm/edge_watch.h"

namespace mixcast::lab::webrtc {

// A browser around a viewer. The Switchboard is the real one, so calls, their introducers and their limits
// are too. Below it, this stands for the page and for Chromium, whose every packet crosses the network.
//
// Left out: the CPU. The time that the page takes to load is in web::Page.
class Tab final : public Node, private browser::Connections {
 public:
  Tab(Viewer& viewer, const std::vector<Address>& trackers)
      : viewer_(viewer), switchboard_(*this, trackers, true) {}

  void handle_datagram(Instant now, const Datagram& datagram) override;
  void handle_wakeup(Instant now) override;
  void handle_stop(Instant now) override { viewer_.handle_stop(now_ = now); }
  [[nodiscard]] std::optional<Transmit> poll_transmit(Instant now, ByteSpan buffer) override;
  [[nodiscard]] Instant next_wakeup() const override { return std::min(viewer_.next_wakeup(), next_tick_); }
  [[nodiscard]] bool finished() const override { return viewer_.finished(); }

  [[nodiscard]] std::size_t held_back(const Address& to) const { return switchboard_.held_back(to); }
  // A simulated datagram lacks its media, so its size does not tell.
  void note_coded(Instant now) { edge_watch_.note_datagram(now, kMaxDatagram); }
  // When a channel last opened or brought a message.
  [[nodiscard]] Instant heard() const { return heard_; }
  [[nodiscard]] bool edge_is_lost(Instant now) const { return edge_watch_.is_lost(now); }

 private:
  using Id = browser::ConnectionId;

  struct Connection {
    enum class State { kGathering, kOffered, kLeading, kFollowing };

    State state = State::kGathering;
    Instant created;
    Instant repeat_at;  // The last packet of its opening, or ICE's check.
    Route route;
    std::vector<Address> stun;  // Those that have not answered yet.
    std::vector<Address> seen;  // By the others.
    std::span<const std::size_t> flights;
    std::size_t flight = 0;  // The last that it has sent.
    std::optional<Association> association;
  };

  void dial(Id id, const Address& host) override;
  void create(Id id, std::span<const Address> stun) override;
  void connect(Id id, const std::string& answer) override;
  void send(Id id, ByteView message) override;
  void close(Id id) override;
  [[nodiscard]] std::size_t buffered(Id id) const override;

  void handle_flight(Id id, Connection& connection, std::size_t flight);
  void offer(Id id, Connection& connection);
  void repeat(Id id, Connection& connection);
  void send_flight(Connection& connection, std::size_t flight);

  Viewer& viewer_;
  browser::Switchboard switchboard_;
  EdgeWatch edge_watch_;
  std::map<Id, Connection> connections_;
  Outbox outbox_;
  Transmit sending_;  // What the viewer is handing over just now.
  Instant now_;
  Instant heard_ = kLongAgo;
  Instant next_tick_ = kLongAgo;
};

}  // namespace mixcast::lab::webrtc
