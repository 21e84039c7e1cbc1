#pragma once

#include <nlohmann/json.hpp>

#include "edge/http/door_socket.h"
#include "edge/http/page_details.h"
#include "edge/http/stream_site.h"
#include "edge/past/site.h"

namespace mixcast {

// What `broadcast`, `relay` and `edge` all serve to browsers: the watch page, CHANNEL/event.json, the HTTP
// stream and the past. Only the web server's tasks may call it.
class PageSite {
 public:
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

  // "/CHANNEL/". Only those who have the link know it.
  [[nodiscard]] const std::string& folder() const { return folder_; }
  // The members of event.json.
  [[nodiscard]] nlohmann::json& description() { return description_; }
  [[nodiscard]] StreamSite& stream() { return stream_; }
  [[nodiscard]] DoorSocket& doors() { return doors_; }
  // Null unless it is offered.
  [[nodiscard]] past::Site* past() { return past_.get(); }

 private:
  ChannelId channel_;
  std::string folder_;
  nlohmann::json description_ = nlohmann::json::object();
  SharedPoster poster_;
  StreamSite stream_;
  DoorSocket doors_;
  std::unique_ptr<past::Site> past_;
};

}  // namespace mixcast
