#pragma once

#include <map>

#include "base/fair_share.h"
#include "edge/http/hls_ladder.h"
#include "platform/http/message.h"
#include "protocol/mesh/viewer_types.h"

namespace mixcast {

// Serves /live.m3u8 and its chunks. In an event with tickets, /live.m3u8?ticket=JWT leads to the same under a
// secret folder, which is that seat's *session*. A seat has one session, and another site gets it only once
// it is idle.
class HlsSite {
 public:
  HlsSite(const ChannelId& channel, const Seed& seed) : channel_(channel), seed_(seed) {}

  void show(const ViewerEvent& event);
  // A server plays only one rung, so a ladder comes as verified pieces.
  void add(Instant now, const Body& piece);
  void set_ladder(const Ladder& ladder) { ladder_.set_ladder(ladder); }
  // Until this is known, nobody is served.
  void set_entry(const EntryRule& entry) { entry_ = entry; }
  // `holds` claims a session's seat at the event's other servers until that time, and says whether it is
  // ours.
  using SeatCheck = std::function<bool(const ticket::Ticket& ticket, const Address& opener, Instant until)>;
  void set_seat_check(SeatCheck holds) { holds_ = std::move(holds); }
  [[nodiscard]] http::Response respond(Instant host_time, EventTime now, const http::Request& request);
  // How long players may go on asking for what is there now. They are some chunks behind.
  [[nodiscard]] Duration still_wanted(Instant host_time) const;

 private:
  struct Session {
    ticket::Ticket ticket;
    Address opener;
    Address site;
    EventTime next_move;
    EventTime used;

    [[nodiscard]] bool is_open_to(EventTime now, const Address& from) const;
    [[nodiscard]] bool follow(EventTime now, const Address& from);
  };

  [[nodiscard]] http::Response route(Instant host_time, EventTime now, const http::Request& request);
  [[nodiscard]] http::Response open_session(EventTime now, const http::Request& request);
  [[nodiscard]] http::Response serve(std::string_view name);

  ChannelId channel_;
  Seed seed_;
  Hls hls_;
  std::optional<SegmentId> end_;  // One past the last segment of `hls_`.
  HlsLadder ladder_;
  Instant last_served_ = kLongAgo;
  EntryRule entry_;
  SeatCheck holds_;
  std::map<std::string, Session, std::less<>> sessions_;  // By folder.
  FairRate checks_{1000, 100ms, 100};  // Of tickets. They take a tenth of the server's thread.
};

}  // namespace mixcast
