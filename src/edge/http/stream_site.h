#pragma once

#include "base/fair_share.h"
#include "edge/http/stream_window.h"
#include "platform/http/message.h"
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
  };
  struct Stats {
    int streams = 0;
    int viewers = 0;  // Those of them that no tracker counts.
    std::uint64_t bytes_sent = 0;
    std::uint64_t refusals = 0;  // For lack of room.
  };

  explicit StreamSite(const ChannelId& channel);

  // Without one, nobody is served.
  void set_event(const std::optional<EventState>& event);
  void set_route(Route route);
  // What all streams together may take. It turns newcomers away, and ends no stream.
  void set_bandwidth(Rate bandwidth);
  void add(Instant now, const Body& body);
  // Call it every kTick.
  void tick(Instant now, EventTime wall_clock);
  // Tells all viewers to go elsewhere.
  void drain();

  [[nodiscard]] http::Response respond(Instant now, EventTime wall_clock, const http::Request& request);
  [[nodiscard]] Stats stats(Instant now) const;

 private:
  struct Client {
    Address site;
    Instant opened;
    std::optional<SegmentId> from;  // Until it is known, the client waits for a keyframe.
    std::optional<ticket::Ticket> ticket;
    bool tracked = false;
    std::weak_ptr<http::Stream> stream;
  };
  using ClientId = std::uint64_t;
  using Refusal = tl::unexpected<http::Response>;

  [[nodiscard]] tl::expected<Client, http::Response> read_request(Instant now,
                                                                  const http::Request& request) const;
  [[nodiscard]] tl::expected<ticket::Ticket, http::Response> check_ticket(Instant now, EventTime wall_clock,
                                                                          const http::Request& request);
  [[nodiscard]] bool make_room(const Address& site);
  void open(ClientId id, const std::weak_ptr<http::Stream>& stream);
  void forget(ClientId id);
  void send_segment(Client& client, const stream::Window::Entry& entry);
  void send(const Client& client, const stream::Frame& frame);
  void send_to_all(const stream::Frame& frame);
  void dismiss(ClientId id, const http::Response& why);
  void release(Instant now);
  [[nodiscard]] stream::Frame route_frame();
  [[nodiscard]] http::Response refusal(int status, std::string_view reason, std::string_view message) const;
  [[nodiscard]] http::Response refusal(ticket::Flaw flaw) const {
    return refusal(403, "ticket", reason_for(flaw));
  }
  [[nodiscard]] http::Response no_rung() const {
    return refusal(404, "unknown", "this server has no such rung");
  }
  [[nodiscard]] http::Response full() const { return refusal(503, "full", "this server is full"); }

  ChannelId channel_;
  std::string path_;
  std::optional<EventState> event_;
  Route route_;
  std::size_t routed_ = 0;
  bool has_ladder_ = false;  // The stream has no rungs, so pages must find another way then.
  Rate bandwidth_;
  Rate stream_rate_;
  stream::Window window_;
  std::map<ClientId, Client> clients_;
  FairTable<ClientId> sites_{SIZE_MAX};
  std::map<std::string, ClientId> seats_;
  ClientId last_id_ = 0;
  FairRate ticket_checks_{5000, 100ms, 1000};  // They take a third of a core at most.
  FairRate backlogs_{1, 3s};  // In bytes. Otherwise a client that kept starting would draw many streams.
  Stats stats_;
  bool draining_ = false;
};

}  // namespace mixcast
