#pragma once

#include <nlohmann/json.hpp>

#include "edge/http/door_socket.h"
#include "edge/http/hls_audience.h"
#include "edge/http/hls_site.h"
#include "edge/http/page_details.h"
#include "edge/http/report_site.h"
#include "edge/http/stream_site.h"
#include "edge/past/site.h"

namespace mixcast {

// What `broadcast`, `relay` and `edge` all serve to browsers: the watch page, CHANNEL/event.json, the HTTP
// stream, HLS and the past. It takes their reports. Only the web server's tasks may call it.
class PageSite {
 public:
  static constexpr std::string_view kHlsRoot = "/hls/";  // The channel follows.

  PageSite(const ChannelId& channel, DoorSocket doors);
  PageSite(const PageSite&) = delete;

  // Before the first set_event().
  void offer_past(std::shared_ptr<past::Source> source);
  void set_event(const std::optional<EventState>& event);
  void describe(const PageDetails& details);
  void set_route(const StreamSite::Route& route);
  // Call it every StreamSite::kTick.
  void tick(Instant now);
  // The status is 404 for a path that is none of its own.
  [[nodiscard]] http::Response respond(const http::Request& request);
  // The request's path is within the channel's HLS folder.
  [[nodiscard]] http::Response serve_hls(const http::Request& request);
  // One of the page's own, which are the same for every channel.
  [[nodiscard]] static http::Response serve_file(const std::string& path);
  // Each verified segment or piece, and what a viewer makes of them.
  void add(Instant now, const Body& body);
  void show(const ViewerEvent& event);
  // While a partner publishes in this origin's place.
  void set_standing_by(bool stands_by);
  void set_outage(Outage outage);
  // For a server that hears no tracker after an End, and so would miss the next Begin.
  void doubt_end(Duration since_end);
  // Drops all live video, and serves none until the next set_event(). That calls it for each new event.
  void forget_event();

  // "/CHANNEL/". Only those who have the link know it.
  [[nodiscard]] const std::string& folder() const { return folder_; }
  // The members of event.json.
  [[nodiscard]] nlohmann::json& description() { return description_; }
  [[nodiscard]] StreamSite& stream() { return stream_; }
  [[nodiscard]] ReportSite& reports() { return reports_; }
  [[nodiscard]] HlsSite& hls() { return hls_; }
  [[nodiscard]] SiteStats stats(Instant now) const;
  [[nodiscard]] bool is_on_air() const { return event_ && !has_seen_end(); }
  [[nodiscard]] bool has_seen_end() const { return event_ && event_->beacon.beacon.end; }
  [[nodiscard]] DoorSocket& doors() { return doors_; }
  // Null unless it is offered.
  [[nodiscard]] past::Site* past() { return past_.get(); }

 private:
  void restart_hls();
  void tell_hls(const EventState& event);

  ChannelId channel_;
  std::string folder_;
  nlohmann::json description_ = nlohmann::json::object();
  SharedPoster poster_;
  StreamSite stream_;
  HlsSite hls_{channel_, fresh_seed()};
  tracking::Door hls_door_{real_crypto(), channel_, true, fresh_seed()};
  HlsAudience hls_players_;
  ReportSite reports_{channel_};
  std::optional<EventState> event_;  // The last that was known.
  std::uint32_t event_id_ = 0;       // As in PageDetails.
  SegmentId first_ = 0;              // Lower numbers are an earlier event's.
  bool hls_is_stale_ = false;        // A partner has published since its last segment.
  SegmentId newest_ = 0;
  Outage outage_ = Outage::kNone;
  DoorSocket doors_;
  std::unique_ptr<past::Site> past_;
};

}  // namespace mixcast
