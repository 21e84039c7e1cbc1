#pragma once

#include "base/node.h"
#include "protocol/mesh/ladder/switcher.h"
#include "protocol/mesh/playback/joiner.h"
#include "protocol/mesh/reporter.h"
#include "protocol/mesh/viewer_types.h"

namespace mixcast {

// Connects what a viewer has once, which is its tracker client, links, uplink and playback, to the Swarm of
// the rung that it watches.
class Viewer final : public Node, private Swarm::Player {
 public:
  Viewer(Instant now, const Crypto& crypto, ViewerConfig config, const Seed& seed);

  void handle_datagram(Instant now, const Datagram& datagram) override;
  void handle_wakeup(Instant now) override;
  void handle_stop(Instant now) override;
  void note_overhead(Instant now, std::size_t bytes) override {
    swarms_.watched().exchange().note_overhead(now, bytes);
  }
  [[nodiscard]] std::optional<Transmit> poll_transmit(Instant now, ByteSpan buffer) override;
  [[nodiscard]] Instant next_wakeup() const override;
  [[nodiscard]] bool finished() const override { return finished_; }

  void set_mapping(const std::optional<Address>& outer) { trackers_.set_mapping(outer); }
  // Replaces the `max_upload` of its config.
  void limit_upload(std::optional<Rate> most) { swarms_.watched().exchange().limit_upload(most); }
  void note_channel_open(Instant now, const Address& to) {
    swarms_.watched().neighbors().skip_knock(now, to);
  }
  // Before each poll_transmit(): all addresses for which the transport holds bytes back.
  void set_held_back(std::span<const HeldBack> all) { host_.table->held_back.assign(all.begin(), all.end()); }
  void set_reaches_browsers(bool reaches) { trackers_.set_reaches_browsers(reaches); }
  void set_http_viewers(int count) { trackers_.set_http_viewers(count); }
  void set_reports_elsewhere(bool does) { reporter_.set_reports_elsewhere(does); }
  // Replaces the `rung` of its config.
  void wish_for(RungWish wish) { swarms_.set_wish(std::move(wish)); }

  // The one way in for segments that come whole, from an edge or a CDN.
  void handle_whole(Instant now, Body body);
  void set_backing(const Backing& backing) { playback_.set_range((backing_ = backing).delay); }
  // Both are of the rung that it watches. In a ladder, the number is the serial of a piece.
  [[nodiscard]] Channel channel() const { return host_.channel.in(swarm().rung()); }
  [[nodiscard]] SegmentId first_wanted() const {
    return plays(swarm()) ? joiner_.first_wanted() : wire::kNoEnd;
  }
  // Null unless it is still held.
  [[nodiscard]] const HeldSegment* find(const Decoded& decoded) const {
    return host_.stores[decoded.rung].find(decoded.piece);
  }
  [[nodiscard]] const Playback& playback() const override { return playback_; }

  [[nodiscard]] std::optional<ViewerEvent> poll_event();
  [[nodiscard]] ViewerStats take_stats();
  [[nodiscard]] const Swarm& swarm() const { return swarms_.watched(); }
  // The highest rung that its downlink and its screen allow.
  [[nodiscard]] Rung ceiling() const { return swarms_.presence().ceiling; }
  [[nodiscard]] std::optional<Instant> held_across_switch() const {
    return swarms_.held_across_switch(playback_);
  }
  [[nodiscard]] const std::optional<Lean>& lean() const { return swarms_.lean(); }
  [[nodiscard]] const Neighborhood& neighbors() const { return swarms_.watched().neighbors(); }
  [[nodiscard]] const Store& store() const { return swarms_.watched().store(); }
  [[nodiscard]] const Exchange& exchange() const { return swarms_.watched().exchange(); }
  [[nodiscard]] const TrackerClient& trackers() const { return trackers_; }
  [[nodiscard]] const Introducers& introducers() const { return host_.introducers; }

 private:
  void handle_tracker_news(Instant now);
  [[nodiscard]] Situation situation(Instant now, const Swarm& swarm) const override;
  [[nodiscard]] bool plays(const Swarm& swarm) const { return &swarm.store() == &playback_.store(); }
  [[nodiscard]] SegmentId live_edge(const Swarm& swarm) const override {
    return plays(swarm) ? joiner_.live_edge() : swarm.live_edge();
  }
  [[nodiscard]] bool wants_backlog(const Swarm& swarm) const override {
    return plays(swarm) && joiner_.first_wanted() < joiner_.live_edge();
  }
  void note_datagram(Instant arrived, const Neighbor& from) override;
  void note_holdings(Instant now, const Swarm& swarm, const Neighbor& from) override;
  void note_verified(Instant now, const Swarm& swarm, const HeldSegment& segment,
                     const Decoded& decoded) override;
  void note_other_rung(Instant now, const Swarm& swarm, const Decoded& decoded);
  void tell_decoded(const Body& body, Decoded decoded);

  void steer(Instant now);
  void tick(Instant now);
  void play(Instant now);
  void fit_delay_to_mesh();
  void admit(Instant now);
  void hand_over(Instant now);

  [[nodiscard]] Duration slack() const;
  [[nodiscard]] std::string_view hindrance(Instant now) const;
  [[nodiscard]] Duration deserted_for(Instant now) const;

  Swarm::Host host_;
  TrackerClient& trackers_ = host_.trackers;
  std::deque<ViewerEvent> events_;
  Switcher swarms_;
  Playback playback_;
  Joiner joiner_;
  Reporter reporter_;
  Backing backing_;
  std::function<void(Instant, const HeldSegment&)> on_verified_;

  Instant next_tick_;
  Instant leave_at_ = kNever;

  bool stopping_ = false;
  bool finished_ = false;
};

}  // namespace mixcast
