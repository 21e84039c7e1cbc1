#pragma once

#include <functional>

#include "lab/client/https_client.h"
#include "protocol/mesh/playback/play_meter.h"

namespace mixcast::lab {

// Sends a client's reports as a page does (docs/spec/reports.md), so that a rehearsal shows in the control
// room.
class ClientReport {
 public:
  struct Config {
    ChannelId channel{};
    std::string ticket;
    Device device{};
    std::vector<Address> edges;
  };
  // What the client knows beside its events.
  struct Sight {
    std::optional<Address> feeder;  // The server that last gave it a stream.
    std::string rung;
    bool in_mesh = false;
    ViewerStats received;
  };

  ClientReport(Instant now, const Address& host, Config config);

  void note(Instant now, const ViewerEvent& event) { meter_.note(now, event); }
  // Call it when a socket is ready, and at next_wakeup().
  void turn(Instant now, const std::function<Sight()>& look);
  void leave(Instant now);
  void add_interest(std::vector<pollfd>& sockets) const { https_.add_interest(sockets); }

  [[nodiscard]] Instant next_wakeup() const { return next_look_; }
  [[nodiscard]] bool finished() const { return has_left_ && !asked_; }
  [[nodiscard]] Rung rung() const { return meter_.rung(); }

 private:
  struct Asked {
    HttpsClient::Request request = 0;
    Viewing viewing;
    bool has_start = false;
  };

  void send(Instant now, const Sight& sight);
  void read_answer(Instant now);
  [[nodiscard]] std::string_view state(Instant now) const;
  [[nodiscard]] std::string target(std::string_view state) const;

  Config config_;
  HttpsClient https_;
  PlayMeter meter_;
  std::uint32_t id_;
  int serial_ = 1;
  Viewing answered_;
  Duration stalled_until_{};  // Its time played and stalled, as of the last answered report with a stall.
  bool has_told_start_ = false;
  std::string_view told_state_;
  std::optional<Asked> asked_;
  std::optional<HttpsClient::Request> kept_;
  std::optional<HttpsClient::Request> farewell_;
  std::optional<Address> site_;
  std::optional<Address> failed_;
  int silences_ = 0;
  Duration period_ = 4s;
  Instant sent_ = kLongAgo;
  Instant next_look_;
  Instant first_report_;
  bool leaves_ = false;
  bool has_left_ = false;
};

}  // namespace mixcast::lab
