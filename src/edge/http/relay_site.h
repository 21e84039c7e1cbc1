#pragma once

#include "edge/http/page_details.h"
#include "edge/http/shared_server.h"
#include "edge/http/stream_site.h"
#include "edge/past/upstream.h"
#include "viewer/run_viewer.h"

namespace mixcast {

// What a relay or an edge serves over TCP: a PageSite, its HLS at /live.m3u8 too, and the safety net under
// /net/.
class RelaySite {
 public:
  static Result<RelaySite> open(const ChannelId& channel, const std::vector<Address>& trackers,
                                std::shared_ptr<SharedServer> server, double share = 1);

  // Has the relay feed it. The relay's loop must end before this object moves or goes.
  void attach(ViewerOptions& relay);
  void set_stream_bandwidth(Rate bandwidth, Rate to_resume = {});
  // Before attach(). It serves the past if the origin does.
  void offer_past(const past::UpstreamOptions& options);
  // Gives the past what live viewers, who now take `used`, leave of `uplink`. Call it at least once a second.
  void share_uplink(Rate uplink, Rate used);
  // A shard of each. They tell whether the event goes on while this server has no video.
  void set_other_edges(const std::vector<Address>& edges);
  void set_route(const StreamSite::Route& route);
  // For an in-house edge: these networks, and private addresses.
  void serve_only(const std::vector<Subnet>& networks);
  // For event.json. `viewers` are those of the whole event.
  void describe(const PageDetails& details, int viewers);
  // HTTP streams are told to leave, and none is opened until resume().
  void drain();
  void resume();
  // After each answer, so that a load balancer can give the next request to another server.
  void set_closes_connections(bool closes);
  void end_streams();
  // While no relay feeds it: what the trackers say of the event. HLS then answers 503, unless it has that
  // event's end.
  void set_edition(Edition edition);
  // As in PageSite.
  void doubt_end(Duration since_end);
  // Has the relay report them. Call it on the relay's thread.
  void count_viewers_at_trackers();
  // As of a moment ago.
  [[nodiscard]] SiteStats stats() const;
  [[nodiscard]] http::Load load() const { return server_->load(*tenant_); }
  void set_busy_beside(double busy) { server_->set_busy_beside(*tenant_, busy); }
  // For good, while the server goes on for other channels.
  void close();
  // After the event: serves on until HLS players have had its end and the replay is over, or a stop is
  // requested.
  void see_players_out();

 private:
  struct Site;
  RelaySite(std::shared_ptr<Site> site, std::shared_ptr<SharedServer> server, double share);
  void add(const Body& body);
  void update();
  void serve_replay();

  std::shared_ptr<Site> site_;
  std::shared_ptr<SharedServer> server_;
  SharedServer::Tenant* tenant_;
  Viewer* relay_ = nullptr;
  Rate uplink_;
  double past_share_ = 1;  // Of the spare bandwidth, as far as the CPU allows.
};

}  // namespace mixcast
