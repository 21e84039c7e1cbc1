#pragma once

#include "base/fair_share.h"
#include "edge/http/hls_ladder.h"
#include "edge/http/hls_sessions.h"
#include "edge/tracker/door.h"
#include "platform/http/message.h"
#include "protocol/mesh/viewer_types.h"

namespace mixcast {

// Serves /live.m3u8 and its chunks. In an event with tickets, /live.m3u8?ticket=JWT leads to the same under a
// secret folder: see HlsSessions.
class HlsSite {
 public:
  HlsSite(const ChannelId& channel, const Seed& seed) : channel_(channel), sessions_(seed) {}

  void show(const ViewerEvent& event);
  // A server plays only one rung, so a ladder comes as verified pieces.
  void add(Instant now, const Body& piece);
  void set_ladder(const Ladder& ladder, SegmentId run = 0) { ladder_.set_ladder(ladder, run); }
  // With those, it names a session as other servers do.
  void set_secrets(const ticket::Secrets& secrets) { sessions_.set_key(secrets.lasting()); }
  // Until this is known, nobody is served. Another issuer ends all sessions.
  void set_entry(const EntryRule& entry);
  // `holds` claims a session's seat at the event's other servers until that time.
  using Standing = tracking::Door::Standing;
  using SeatCheck =
      std::function<Standing(const ticket::Ticket& ticket, Instant until, tracking::Door::Use use)>;
  void set_seat_check(SeatCheck holds) { holds_ = std::move(holds); }
  [[nodiscard]] http::Response respond(Instant host_time, EventTime now, const http::Request& request);
  [[nodiscard]] bool has_playlist() {
    return ladder_.is_on() ? ladder_.playlist(kHlsPlaylistName).has_value() : hls_.is_playable();
  }
  // How long players may go on asking for what is there now. They are some chunks behind.
  [[nodiscard]] Duration still_wanted(Instant host_time) const;

 private:
  [[nodiscard]] http::Response route(Instant host_time, EventTime now, const http::Request& request);
  [[nodiscard]] tl::expected<void, http::Response> take_up(Instant host_time, EventTime now,
                                                           std::string_view folder, const Address& from);
  [[nodiscard]] http::Response open_session(EventTime now, const http::Request& request);
  [[nodiscard]] http::Response serve(Instant now, std::string_view name, const http::Request& request);
  [[nodiscard]] http::Response serve_playlist(Instant now, std::string_view name,
                                              const http::Request& request);
  [[nodiscard]] http::Response answer_with(Instant now, const std::optional<std::string>& playlist) const;
  // Null if no stream has that folder.
  [[nodiscard]] const Hls* stream_at(std::string_view path) const;

  ChannelId channel_;
  Hls hls_;
  std::optional<SegmentId> end_;  // One past the last segment of `hls_`.
  HlsLadder ladder_;
  // Which address has lately had which media playlist, and by which program (a hash). Those keep it when the
  // ladder changes.
  std::map<std::tuple<Address, std::string, std::size_t>, Instant> players_;
  Instant swept_ = kLongAgo;
  Instant last_served_ = kLongAgo;
  Instant last_video_ = kLongAgo;
  EntryRule entry_;
  std::optional<Key> sessions_issuer_;
  SeatCheck holds_;
  HlsSessions sessions_;
  FairRate checks_{1000, 100ms, 100};  // Of tickets. They take a tenth of the server's thread.
};

}  // namespace mixcast
