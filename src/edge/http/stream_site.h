#pragma once

#include "base/fair_share.h"
#include "edge/http/feed_watch.h"
#include "edge/http/stream_backlogs.h"
#include "edge/http/stream_cursor.h"
#include "edge/http/stream_rungs.h"
#include "edge/tracker/door.h"
#include "edge/tracker/in_house.h"
#include "platform/http/message.h"
#include "platform/os/system.h"
#include "protocol/ticket/jwt.h"
#include "protocol/tracking/event_state.h"

namespace mixcast {

// Serves the HTTP stream of docs/spec/http-stream.md.
class StreamSite {
 public:
  static constexpr std::string_view kRoot = "/stream/";
  static constexpr Duration kTick = 250ms;

  // Where viewers are sent.
  struct Route {
    std::vector<Address> shards;  // Each stream is told of one, in turn.
    std::vector<std::string> edges;
    std::optional<Rung> base;           // Of those shards. By default the origin's.
    std::vector<std::string> partners;  // An origin's. Streams are told of them after the edges.
    bool unlisted = false;  // An edge that no tracker has answered yet, so that it may not know of others.
    tracking::InHouseList in_house;
  };
  struct Stats {
    int streams = 0;
    int viewers = 0;     // Those of them that stay, outside the mesh.
    int unmeasured = 0;  // Those that neither a tracker nor a page's reports tell of.
    std::uint64_t unmeasured_bytes = 0;
    std::uint64_t bytes_sent = 0;
    std::uint64_t refusals = 0;           // For lack of room.
    std::uint64_t confined_refusals = 0;  // Of those, to clients that cannot reach the mesh.
    Rate rate;                            // What the streams will take from now on.
    Rate lasting_rate;                    // Of all but joiners.
  };

  explicit StreamSite(const ChannelId& channel, const Seed& seed = fresh_seed(),
                      const Crypto& crypto = real_crypto());

  // Without one, nobody is served.
  void set_event(const std::optional<EventState>& event);
  // Sends all viewers away, and drops all video.
  void forget_event();
  // While a partner publishes in this origin's place, viewers are sent on.
  void set_standing_by(bool stands_by);
  // In any outage newcomers are sent on, and if this server is cut off, all viewers.
  void set_outage(Outage outage);
  void set_route(Route route);
  // What all streams together may take. It turns newcomers away, and ends no stream.
  // Those who cannot reach the mesh are let in beyond that, while all streams fit in `for_confined`.
  void set_bandwidth(Rate bandwidth, Rate for_confined = {});
  // Viewers who have had a picture are let in while all streams fit in this.
  void set_bandwidth_to_resume(Rate bandwidth) { to_resume_ = bandwidth; }
  void add(Instant now, const Body& body);
  // Call it every kTick.
  void tick(Instant now, EventTime wall_clock);
  // Tells all viewers to go elsewhere.
  void drain();
  void resume() { draining_ = false; }
  void end_streams() {
    for (const auto& [id, client] : clients_) {
      if (const auto stream = client.stream.lock()) stream->end();
    }
  }

  [[nodiscard]] http::Response respond(Instant now, EventTime wall_clock, const http::Request& request);
  [[nodiscard]] Stats stats(Instant now) const;
  [[nodiscard]] tracking::Door& door() { return door_; }

 private:
  struct Client {
    Address address;
    Address site;
    Instant opened;
    stream::Rungs::Wish wish;
    Rung rung = kWholeStream;  // That it gets, or is on its way to.
    stream::Cursor cursor;
    std::optional<ticket::Ticket> ticket;  // Always with a holder.
    std::uint64_t seat = 0;
    std::uint32_t site_tag = 0;
    bool tracked = false;
    bool reports = false;
    bool confined = false;
    stream::Backlogs::Need need{};
    bool is_live = false;  // Its backlog has gone out.
    std::weak_ptr<http::Stream> stream;
  };
  using ClientId = std::uint64_t;  // A secret of the client, with which it changes its rung.
  using Refusal = tl::unexpected<http::Response>;

  [[nodiscard]] tl::expected<Client, http::Response> read_request(Instant now,
                                                                  const http::Request& request) const;
  [[nodiscard]] tl::expected<stream::Rungs::Wish, http::Response> read_wish(
      const http::Request& request) const;
  [[nodiscard]] http::Response change_rung(Instant now, const http::Request& request);
  void set_secrets(const ticket::Secrets& secrets);
  void assign_rungs(bool tell_all);
  void move(ClientId id, Client& client, Rung rung);
  [[nodiscard]] bool has_room_for(double kbps, Rate own_limit = {}) const;
  void send_ladder(ClientId id, const Client& client);
  [[nodiscard]] tl::expected<void, http::Response> check_ticket(Instant now, EventTime wall_clock,
                                                                const http::Request& request, Client& client);
  [[nodiscard]] tracking::Door::Standing hold_seat(Instant now, const Client& client);
  [[nodiscard]] bool make_room(const Client& newcomer);
  void open(ClientId id, const std::weak_ptr<http::Stream>& stream);
  void forget(ClientId id);
  // Whether something was due.
  bool send_next(Instant now, ClientId id, Client& client);
  void send_video(Instant now, ClientId id, Client& client);
  void send_backlogs(Instant now);
  void send(const Client& client, const stream::Frame& frame);
  void send_to_all(const stream::Frame& frame);
  void dismiss(ClientId id, const http::Response& why);
  void dismiss_all(const http::Response& why);
  void release(Instant now);
  [[nodiscard]] std::vector<std::string> other_servers() const;
  [[nodiscard]] tl::expected<stream::Cursor, http::Response> read_cursor(
      Instant now, const http::Request& request, const stream::Rungs::Wish& wish) const;
  [[nodiscard]] stream::Frame route_frame(const Client& client);
  [[nodiscard]] http::Response refusal(int status, std::string_view reason, std::string_view message,
                                       const std::vector<std::string>& inside = {}) const;
  [[nodiscard]] http::Response refusal(ticket::Flaw flaw) const {
    return refusal(403, "ticket", reason_for(flaw));
  }
  [[nodiscard]] http::Response full() const { return refusal(503, "full", "this server is full"); }
  [[nodiscard]] http::Response no_event() const { return refusal(503, "waiting", "no event is on"); }
  [[nodiscard]] http::Response no_video() const {
    return refusal(503, "waiting", "this server gets no video from the origin");
  }
  [[nodiscard]] http::Response standing_by() const {
    return refusal(503, "waiting", "this server is the standby");
  }

  const Crypto* crypto_;
  Seed seed_;
  ChannelId channel_;
  std::string path_;
  std::optional<EventState> event_;
  Route route_;
  std::size_t routed_ = 0;
  std::size_t sent_inside_ = 0;
  Rate bandwidth_;
  Rate for_confined_;
  Rate to_resume_;
  stream::Rungs rungs_;
  stream::Windows windows_;
  std::array<int, kMaxRungs + 1> streams_{};  // By rung.
  Instant ladder_told_ = kLongAgo;
  std::map<ClientId, Client> clients_;
  FairTable<ClientId> sites_{SIZE_MAX};
  std::map<std::uint64_t, ClientId> seats_;
  ticket::PublicKeys keys_;  // Of the secrets that tag those seats.
  Key issuer_{};             // Of the clients' tickets.
  tracking::Door door_;
  FairRate ticket_checks_{5000, 100ms, 1000};  // They take a third of a core at most.
  FairRate backlogs_{1, 3s};  // In bytes. Otherwise a client that kept starting would draw many streams.
  Stats stats_;
  stream::Backlogs queue_;
  ClientId turn_ = 0;
  bool draining_ = false;
  bool stands_by_ = false;
  Outage outage_ = Outage::kNone;
  Instant joined_ = kNever;  // The event.
};

// Of all that a web server gives its viewers.
struct SiteStats : StreamSite::Stats {
  Experience experience;  // Without the past's bytes, and those sent in all.
  std::uint64_t hls_bytes = 0;
  bool has_playlist = false;
  bool is_cut_off = false;
};

}  // namespace mixcast
