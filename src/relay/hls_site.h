#pragma once

#include <map>

#include "http/message.h"
#include "mesh/viewer_types.h"
#include "relay/hls.h"

namespace mixcast {

// Serves /live.m3u8 and its chunks. In an event with tickets, /live.m3u8?ticket=JWT leads to the same under a
// secret folder, which is that seat's *session*. A seat has one session, and another site gets it only once
// it is idle.
class HlsSite {
 public:
  HlsSite(const ChannelId& channel, const Seed& seed) : channel_(channel), seed_(seed) {}

  void show(const ViewerEvent& event);
  // Until this is known, nobody is served.
  void set_entry(const EntryRule& entry) { entry_ = entry; }
  [[nodiscard]] http::Response respond(EventTime now, const http::Request& request);

 private:
  struct Session {
    std::string seat;
    Address site;
    EventTime used;
    EventTime expires;
  };

  [[nodiscard]] http::Response route(EventTime now, const http::Request& request);
  [[nodiscard]] http::Response open_session(EventTime now, const http::Request& request);
  [[nodiscard]] http::Response serve(std::string_view name) const;

  ChannelId channel_;
  Seed seed_;
  Hls hls_;
  EntryRule entry_;
  std::map<std::string, Session, std::less<>> sessions_;  // By folder.
};

}  // namespace mixcast
