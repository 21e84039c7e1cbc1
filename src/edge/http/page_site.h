#pragma once

#include <nlohmann/json.hpp>

#include "edge/http/door_socket.h"
#include "edge/http/page_details.h"
#include "edge/http/stream_site.h"

namespace mixcast {

// What `broadcast`, `relay` and `edge` all serve to browsers: the watch page, CHANNEL/event.json and the HTTP
// stream. Only the web server's tasks may call it.
class PageSite {
 public:
  PageSite(const ChannelId& channel, DoorSocket doors);
  PageSite(const PageSite&) = delete;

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

 private:
  std::string folder_;
  nlohmann::json description_ = nlohmann::json::object();
  SharedPoster poster_;
  StreamSite stream_;
  DoorSocket doors_;
};

}  // namespace mixcast
