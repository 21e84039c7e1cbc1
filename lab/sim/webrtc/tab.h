#pragma once

#include <map>

#include "lab/sim/webrtc/association.h"
#include "lab/sim/webrtc/basic_tab.h"

namespace mixcast::lab::webrtc {

// A simulated browser, whose every packet crosses the network.
//
// Its CPU is in TabCpu, and the time that the page takes to load is in web::Page.
class Tab final : public BasicTab {
 public:
  using BasicTab::BasicTab;

  void handle_datagram(Instant now, const Datagram& datagram) override;

 private:
  struct Connection {
    enum class State { kGathering, kOffered, kLeading, kFollowing };

    State state = State::kGathering;
    Gathering gathering;
    Instant repeat_at;  // The last packet of its opening, or ICE's check.
    Route route;
    std::span<const std::size_t> flights;
    std::size_t flight = 0;  // The last that it has sent.
    std::optional<Association> association;
  };

  void dial(Id id, const Address& host) override;
  void create(Id id, std::span<const Address> stun) override;
  void connect(Id id, const std::string& answer) override;
  void send(Id id, ByteView message) override;
  bool send_rtp(Id id, ByteView message) override;
  void close(Id id) override;
  [[nodiscard]] std::size_t buffered(Id id) const override;
  void tick() override;
  [[nodiscard]] std::optional<Id> any_connection() const override;

  void handle_flight(Id id, Connection& connection, std::size_t flight);
  void end_gathering(Id id, Connection& connection);
  void repeat(Id id, Connection& connection);
  void send_flight(Connection& connection, std::size_t flight);

  std::map<Id, Connection> connections_;
};

}  // namespace mixcast::lab::webrtc
