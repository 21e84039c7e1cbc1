#pragma once

#include <memory>
#include <string>
#include <vector>

#include "base/segment.h"
#include "origin/api/api.h"
#include "origin/control/verdict.h"
#include "platform/http/server.h"

namespace mixcast {

struct Distribution;
class Pulse;

// Something for the organizer to copy.
struct Handout {
  std::string label;
  std::string text;
  std::string secret;  // The part of `text`, if any, to keep off the screen.
};

// One second of the event. Its size, and the cost of making it, do not depend on the audience.
struct Sample {
  std::int64_t viewers = 0;
  std::int64_t playing = 0;  // Those that have a picture.
  std::int64_t stalled = 0;  // Those that have lost it.
  std::int64_t waiting = 0;  // For a place.
  std::int64_t relays = 0;
  std::int64_t browsers = 0;
  std::int64_t decode_p50_ms = 0;
  std::int64_t decode_p99_ms = 0;
  double on_time = 1;
  std::int64_t supply_kbps = 0;
  std::int64_t need_kbps = 0;
  std::int64_t origin_kbps = 0;
  std::int64_t stream_kbps = 0;
  std::int64_t disk_free_mb = 0;
  std::int64_t disk_lasts_s = -1;  // Negative if it will not fill.
  std::int64_t net_kbps = 0;       // From the safety net.
};

// Serves the API, and the organizer's page that uses it. The page lies under a secret path, even on loopback,
// which other users of the machine share. That secret is also the API's token.
class ControlRoom {
 public:
  struct Config {
    Address address;
    std::string token;
    std::string export_command;  // Without the event and the file.
    std::int64_t delay_ms = 0;   // Zero: each viewer chooses its own.
    std::int64_t uplink_kbps = 0;
    std::optional<std::int64_t> net_cap_kbps;  // Only with a safety net. Zero: no cap.
  };
  static Result<ControlRoom> open(const Config& config, api::Controls& controls);

  // Forgets the last event's verdict.
  void reset();
  void update(std::vector<Handout> handouts);
  void update(Verdict verdict, Sample sample);
  void update(const standby::Status& status);
  void update(const Distribution& distribution, const Pulse& pulse);
  void notice(std::string text);
  void preview(Segment segment);

  [[nodiscard]] std::string api_url() const;
  [[nodiscard]] std::string url() const;

 private:
  struct Site;
  ControlRoom(std::shared_ptr<Site> site, http::Server server)
      : site_(std::move(site)), server_(std::move(server)) {}

  std::shared_ptr<Site> site_;
  http::Server server_;
};

}  // namespace mixcast
