#pragma once

#include <map>

#include "platform/http/message.h"
#include "protocol/cdn/names.h"
#include "protocol/mesh/segments/layout.h"
#include "protocol/tracking/beacon.h"

namespace mixcast {

// Serves the safety net: the last seconds' signed segments, under the names in protocol/cdn/names.h. It keeps
// nothing about its clients, and any cache may keep its answers.
//
// The folder is the channel's id. In an event with tickets it is a secret that trackers give with each pass.
class NetSite {
 public:
  static constexpr std::string_view kRoot = "/net/";

  explicit NetSite(const ChannelId& channel) : channel_(channel) {}

  // Before that run's segments. When the rule changes, what earlier runs have published is served no more.
  void set_run(const Beacon& beacon);
  void add(Instant now, const Body& body, const std::optional<ticket::Secrets>& secrets);
  [[nodiscard]] http::Response respond(Instant now, std::string_view path);

 private:
  // One rung's pieces, or the segments of an event with one quality.
  struct Shelf {
    [[nodiscard]] http::Response respond(Instant now, const safety::Object& object);
    [[nodiscard]] std::shared_ptr<const std::string> shared_start(Instant now);
    [[nodiscard]] std::string start(Instant now) const;
    [[nodiscard]] std::string run_of(const safety::Object& object) const;

    std::map<SegmentId, Body> segments;
    Instant last_new = kLongAgo;
    std::shared_ptr<const std::string> last_start;
    Instant start_made = kLongAgo;
  };

  [[nodiscard]] bool knows_folder(Instant now, std::string_view folder) const;

  ChannelId channel_;
  std::optional<Beacon> rule_;  // Of the first run that had the present rule.
  std::vector<std::string> secret_folders_;
  ticket::Generation generation_;
  std::vector<std::string> former_folders_;  // Of the generation before, until viewers have new passes.
  Instant former_until_ = kLongAgo;
  std::array<Shelf, kMaxRungs + 1> shelves_;  // By rung.
};

}  // namespace mixcast
