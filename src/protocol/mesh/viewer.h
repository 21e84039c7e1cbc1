#pragma once

#include "base/node.h"
#include "protocol/mesh/demand/fetcher.h"
#include "protocol/mesh/demand/outlook.h"
#include "protocol/mesh/demand/scout.h"
#include "protocol/mesh/demand/succession.h"
#include "protocol/mesh/neighbors/introducers.h"
#include "protocol/mesh/playback/joiner.h"
#include "protocol/mesh/reporter.h"
#include "protocol/mesh/supply/viewer_policy.h"
#include "protocol/mesh/viewer_types.h"

namespace mixcast {

// Only connects the parts: each of them owns its state and its rules.
class Viewer final : public Node {
 public:
  Viewer(Instant now, const Crypto& crypto, ViewerConfig config, const Seed& seed);

  void handle_datagram(Instant now, const Datagram& datagram) override;
  void handle_wakeup(Instant now) override;
  void handle_stop(Instant now) override;
  void note_overhead(Instant now, std::size_t bytes) override { exchange_.note_overhead(now, bytes); }
  [[nodiscard]] std::optional<Transmit> poll_transmit(Instant now, ByteSpan buffer) override;
  [[nodiscard]] Instant next_wakeup() const override;
  [[nodiscard]] bool finished() const override { return finished_; }

  void set_mapping(const std::optional<Address>& outer) { trackers_.set_mapping(outer); }
  // Replaces the `max_upload` of its config.
  void limit_upload(std::optional<Rate> most) { exchange_.limit_upload(most); }
  void note_channel_open(Instant now, const Address& to) { neighbors_.skip_knock(now, to); }
  void set_reaches_browsers(bool reaches) { trackers_.set_reaches_browsers(reaches); }

  // The door for a safety net.
  void handle_whole(Instant now, Body body);
  void set_backing(const Backing& backing) { playback_.set_range((backing_ = backing).delay); }
  [[nodiscard]] SegmentId first_wanted() const { return joiner_.first_wanted(); }
  [[nodiscard]] const Playback& playback() const { return playback_; }

  [[nodiscard]] std::optional<ViewerEvent> poll_event();
  [[nodiscard]] ViewerStats take_stats();
  [[nodiscard]] const Neighborhood& neighbors() const { return neighbors_; }
  [[nodiscard]] const Store& store() const { return store_; }
  [[nodiscard]] const Exchange& exchange() const { return exchange_; }
  [[nodiscard]] const TrackerClient& trackers() const { return trackers_; }
  [[nodiscard]] const Introducers& introducers() const { return introducers_; }

 private:
  void handle_tracker_news(Instant now);
  void handle_message(Instant now, const Neighbor& from, const wire::Message& message);
  void handle_coded(Instant now, const Neighbor& from, const wire::Coded& packet);
  void handle_status(Instant now, const Neighbor& from, const wire::Status& status);
  void handle_verified(Instant now, const HeldSegment& segment, const wire::Coded& last);
  void add_orders(Instant now, NeighborId to, wire::Status& status) const;
  void ban(Instant now, PeerId culprit);
  void shun_liars(Instant now);

  void tick(Instant now);
  void play(Instant now);
  void admit(Instant now);
  void hand_over(Instant now);
  void schedule(Instant now, const Situation& situation);

  [[nodiscard]] std::string_view hindrance(Instant now) const;
  [[nodiscard]] Duration deserted_for(Instant now) const;
  [[nodiscard]] bool captive() const { return trackers_.reach() == Reach::kSymmetric || scout_.isolated(); }
  [[nodiscard]] Situation situation(Instant now) const;
  [[nodiscard]] std::optional<Instant> birth_of(Instant now, const wire::SegmentHeader& header) const;

  Duration (*stopwatch_)();
  Random random_;
  std::deque<ViewerEvent> events_;
  Neighborhood neighbors_;
  Store store_;
  ViewerPolicy policy_;
  Exchange exchange_;
  TrackerClient trackers_;
  Assembler assembler_;
  Admission admission_{random_};
  Lanes lanes_;
  Fetcher fetcher_;
  Scout scout_;
  Succession succession_;
  Playback playback_;
  Joiner joiner_;
  Reporter reporter_;
  Introducers introducers_;
  Backing backing_;

  ViewerStats stats_;
  Instant next_tick_;
  Instant scheduled_ = kLongAgo;
  Instant regrown_ = kLongAgo;  // When the trees should be, after the last outage.
  Instant leave_at_ = kNever;

  bool schedule_due_ = false;
  bool stopping_ = false;
  bool finished_ = false;
};

}  // namespace mixcast
