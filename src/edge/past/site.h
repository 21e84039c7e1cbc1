#pragma once

#include <set>

#include "edge/past/access.h"
#include "edge/past/store.h"

namespace mixcast::past {

// So that answers which are under way finish.
inline constexpr Rate kLeastBandwidth = Rate::kbps(100);

// Serves an event's past under /CHANNEL/past/. Only the web server's tasks may call it.
class Site {
 public:
  Site(const ChannelId& channel, std::shared_ptr<Source> source);

  // Nothing is served before the first call. The last one holds after the event's end.
  // A replay that an origin still offers lasts until the next run has video.
  void set_event(const EventState& event, bool has_video = true);
  // What live viewers leave. Requests beyond it wait, and are then refused.
  void set_bandwidth(Rate bandwidth);
  // These are served first, since each passes a slice on to many.
  void set_edges(const std::vector<Address>& edges);
  void set_drained(bool is_drained) { is_drained_ = is_drained; }
  // Call it a few times a second.
  void tick(Instant now);

  [[nodiscard]] const std::string& root() const { return root_; }
  [[nodiscard]] http::Response respond(Instant now, EventTime wall_clock, const http::Request& request);
  [[nodiscard]] const Store& store() const { return store_; }
  [[nodiscard]] tracking::Door& door() { return access_.door(); }

 private:
  [[nodiscard]] http::Response route(Instant now, EventTime wall_clock, const http::Request& request);
  [[nodiscard]] http::Response no_origin() const;
  [[nodiscard]] http::Response full(Instant now);
  [[nodiscard]] http::Response serve(Instant now, std::string_view file, const Address& client,
                                     bool only_whole = false);
  [[nodiscard]] http::Response serve_head(Instant now) const;
  [[nodiscard]] http::Response serve_slice(Instant now, const SliceName& name, const Address& client,
                                           bool only_whole);

  std::string root_;
  Access access_;
  Store store_;
  std::set<Address> edges_;  // Without their ports.
  double bytes_per_second_ = static_cast<double>(kLeastBandwidth.bytes_in(1s));
  FairRate bytes_{bytes_per_second_};
  bool is_drained_ = false;
  Instant joined_ = kNever;
  Instant full_since_ = kLongAgo;
  Instant next_turn_ = kLongAgo;  // Of the requests that wait for bandwidth.
  Instant full_at_ = kLongAgo;
  Instant warned_ = kLongAgo;
};

}  // namespace mixcast::past
