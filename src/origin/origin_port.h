#pragma once

#include "edge/shared_port.h"
#include "origin/run_origin.h"
#include "protocol/webrtc/gateway.h"

namespace mixcast {

// All that shares the origin's UDP port: browsers' data channels, and its own tracker.
class OriginPort {
 public:
  // `origin` and `options` must outlive it.
  OriginPort(Origin& origin, const OriginOptions& options, const OriginConfig& config);

  [[nodiscard]] Node& node() { return gateway_; }
  // Null unless the origin has its own.
  [[nodiscard]] Tracker* tracker() { return shared_port_ ? &shared_port_->tracker() : nullptr; }

  // After every turn.
  void take_visits();
  // Once a second.
  void review(Instant now, EventTime wall_clock, const OriginStats& stats);

 private:
  void follow_revocations();

  Origin& origin_;
  std::vector<std::uint64_t> revoked_by_flag_;
  std::set<std::string> revoked_by_file_;  // As it was last read.
  std::string complaint_;                  // The last one about the file of revocations.
  const OriginOptions& options_;
  std::shared_ptr<AnswerBudget> budget_;
  std::unique_ptr<SharedPort> shared_port_;
  rtc::Gateway gateway_;
};

}  // namespace mixcast
