#pragma once

#include "edge/http/page_details.h"
#include "edge/http/stream_site.h"
#include "host/event_link.h"
#include "origin/past/archive_source.h"
#include "platform/http/server.h"
#include "platform/os/system.h"

namespace mixcast {

struct WatchPageOptions {
  http::PublicPort web;  // By default at the address and the number of the mesh's UDP port.
  std::string url;       // Where the audience finds the page, if not here: a proxy, or any web host.
  std::string title;
  std::string starts_at;               // RFC 3339.
  Path poster;                         // A picture, for while there is no video.
  std::vector<std::string> fallbacks;  // The URLs of relays' sites.
  std::string safety_net;              // The URL of one, or of a CDN in front of it.
  Instant on_air_at = kLongAgo;        // When the event was last on the air, before this process began.
  std::vector<Address> partners;       // Their UDP ports.
  past::ArchiveOptions past;
};

// Null for an empty path.
Result<SharedPoster> read_poster(const Path& path);

// Serves the page that makes a browser a viewer. The page is the same for every event: the link names the
// event after its "#". Anyone can edit a link, so the page takes what it says about the event from
// CHANNEL/event.json here. Under /stream/ is the HTTP stream.
class WatchPage {
 public:
  struct News {
    std::int64_t viewers = 0;
    bool on_air = false;
    bool closing = false;  // The event has ended, but viewers are still playing its last seconds.
    bool ended = false;
    bool next_is_on = false;         // Since then, at another server.
    std::vector<std::string> edges;  // The URLs of some that have room.
    tracking::InHouseList in_house;
  };

  // `event`'s first tracker is this machine, by the name under which the audience reaches `mesh_port`.
  // `trackers` are their addresses.
  static Result<WatchPage> open(const WatchPageOptions& options, const Address& mesh_port,
                                const EventLink& event, const std::vector<Address>& trackers,
                                const PageDetails& details);

  // Who has asked for event.json since the last call.
  [[nodiscard]] std::vector<Address> take_visits();
  void update(const News& news);
  // All of the event's. Pages get the past from them, also after the end.
  void set_edges(const std::vector<tracking::EdgeReport>& edges);
  void describe(const PageDetails& details);
  // Whether the event has been on air lately, so that its start is no longer shown.
  [[nodiscard]] bool has_begun() const;
  void set_event(const std::optional<EventState>& event);
  void add(const Body& body);
  // Whether a partner publishes in its place.
  void set_standing_by(bool stands_by);
  // As PageSite's.
  void doubt_end(Duration since_end);
  void set_horizon(const Horizon& horizon);
  // As of a moment ago.
  [[nodiscard]] SiteStats stream_stats() const;
  // In all answers and streams.
  [[nodiscard]] http::Load load() const { return server_.load(); }
  // Holds the page's downloads, the HTTP streams and the past to what the mesh, which now sends at `used`,
  // can spare of `uplink`.
  void share_uplink(Rate uplink, Rate used, bool is_assumed);
  [[nodiscard]] std::uint16_t port() const { return server_.address().port; }
  [[nodiscard]] const std::string& link() const { return link_; }

 private:
  struct Site;
  WatchPage(std::shared_ptr<Site> site, http::Server server, std::string link)
      : site_(std::move(site)), server_(std::move(server)), link_(std::move(link)) {}

  std::shared_ptr<Site> site_;
  http::Server server_;
  std::string link_;
  bool stands_by_ = false;
};

}  // namespace mixcast
