#pragma once

#include "lab/strategy/swarm.h"
#include "protocol/mesh/origin.h"
#include "protocol/mesh/playback/playback.h"

namespace mixcast::lab {

// Drives a swarm beside the host's dealings with the trackers.
template <typename Trackers>
class RivalNode : public Node {
 public:
  void handle_stop(Instant now) override {
    stopping_ = true;
    while (!swarm_.mates.empty()) swarm_.part(now, swarm_.mates.front());
  }
  [[nodiscard]] std::optional<Transmit> poll_transmit(Instant now, ByteSpan buffer) override {
    auto transmit = trackers_->poll_transmit(now, buffer);
    if (!transmit) transmit = swarm_.poll_transmit(now, buffer);
    if (transmit) swarm_.note_sent(now, *transmit);
    finished_ = stopping_ && !transmit;
    return transmit;
  }
  [[nodiscard]] Instant next_wakeup() const override {
    return stopping_ ? kNever : std::min(next_tick_, swarm_.next_push());
  }
  [[nodiscard]] bool finished() const override { return finished_; }

 protected:
  RivalNode(Instant now, const Channel& channel, const Strategy& strategy, std::optional<Rate> uplink,
            const Seed& seed)
      : swarm_(channel, strategy, uplink, seed), next_tick_(now) {}

  bool take_tick(Instant now) {
    if (stopping_ || now < next_tick_) return false;
    next_tick_ = now + 20ms;
    if (now >= trackers_->next_wakeup()) trackers_->handle_wakeup(now);
    return true;
  }

  Swarm swarm_;
  std::optional<Trackers> trackers_;
  Instant next_tick_;
  bool stopping_ = false;
  bool finished_ = false;
};

// Keeps 9 to 18 random neighbors, more on a stronger uplink, and now and then offers itself to the origin.
class RivalViewer final : public RivalNode<TrackerClient> {
 public:
  RivalViewer(Instant now, const Crypto& crypto, const ViewerConfig& config, const Seed& seed,
              const Strategy& strategy);

  void handle_datagram(Instant now, const Datagram& datagram) override;
  void handle_wakeup(Instant now) override;
  void handle_stop(Instant now) override;
  [[nodiscard]] std::optional<ViewerEvent> poll_event();
  [[nodiscard]] ViewerStats take_stats() const { return swarm_.stats; }

 private:
  void handle_tracker_news(Instant now);
  void start_when_due(Instant now);
  void keep_neighbors(Instant now);
  [[nodiscard]] int missing_neighbors() const;

  std::deque<ViewerEvent> events_;
  Playback playback_;
  Instant choosy_until_;  // After that, any keyframe will do to start with.
  Instant searched_ = kLongAgo;
};

// Serves the strongest and nearest viewers that have offered themselves.
class RivalOrigin final : public RivalNode<Announcer> {
 public:
  RivalOrigin(Instant now, const Crypto& crypto, OriginConfig config, const Seed& seed,
              const Strategy& strategy);

  [[nodiscard]] bool ready() const { return trackers_->first_segment().has_value(); }
  [[nodiscard]] Segment number(Cut cut);
  void publish(Instant now, const Segment& segment);
  // After the last publish().
  void end_event(Instant now);
  void handle_datagram(Instant now, const Datagram& datagram) override;
  void handle_wakeup(Instant now) override;
  [[nodiscard]] std::optional<std::string> poll_warning() { return trackers_->poll_warning(); }

 private:
  void choose_seeds(Instant now);

  EventKey key_;
  Duration delay_;
  int seeds_;
  Instant stop_at_ = kNever;
  SegmentId numbered_ = 0;
  std::optional<Instant> first_published_;
  std::int64_t published_bytes_ = 0;
};

}  // namespace mixcast::lab
