#pragma once

#include "protocol/delivery/edge_choice.h"
#include "protocol/delivery/handover.h"
#include "protocol/delivery/line_budget.h"
#include "protocol/delivery/rung_choice.h"
#include "protocol/delivery/splicer.h"

namespace mixcast::delivery {

// How a page gets its video (docs/spec/page.md): from an edge's HTTP stream until the mesh plays, and
// whenever it does not. It only connects its parts. The watch page runs it as WebAssembly (viewer/wasm/page),
// and the simulator and the lab's real clients run it too (lab/sim/web). They fetch, parse and verify.
class Supply final : private EdgeChoice::Asker {
 public:
  // What the person is to be told. web/stream/rules.js has these in the same order.
  enum class Verdict : std::uint8_t {
    kAsViewer,     // Whatever the viewer says.
    kUnconnected,  // The same, though it reaches nobody and no edge serves.
    kFull,         // The same, and an edge has no room.
    kLive,         // At delay().
    kNoVideoYet,
    kBadTicket,
    kEnded,
  };
  struct DelayBounds {
    Duration least{};
    Duration most{};
  };

  // `has_edges`: the link names some.
  Supply(Instant now, Driver& driver, bool has_edges);

  // The next EdgeId. False if there are too many.
  bool add_edge() { return edges_.add(); }
  void prefer_edge(Instant now, EdgeId edge) {
    has_edges_ = true;
    edges_.prefer(now, edge);
  }
  void note_event_has_edges() { has_edges_ = true; }
  void set_wish(Wish wish) { choice_.set_wish(std::move(wish)); }
  // Once the link's edges are added.
  void start(Instant now) { edges_.open(now, 1); }
  void stop(Instant now) { edges_.close(now); }
  // Ten times a second, and after Driver::note_news().
  Verdict steer(Instant now, const MeshStatus& mesh);
  void handle_wakeup(Instant now);
  // Our clock has jumped ahead: the machine has slept, or its time was set.
  void handle_leap(Duration by);
  [[nodiscard]] Instant next_wakeup() const { return std::min(splicer_.next_due(), edges_.next_tend()); }

  // What comes for a request: its frames, and after each read's clock frames, how many bytes that had.
  void handle_clock(Instant now, RequestId request, EventTime time);
  void handle_route(Instant now, RequestId request, Duration fixed_delay, bool names_shards);
  void handle_ladder(Instant now, RequestId request, Offers offers, Rung base);
  // With `is_end` it is the signed end of the event.
  void handle_segment(Instant now, RequestId request, Clip clip, EventTime born, bool is_end);
  void handle_leave(Instant now, RequestId request, Refusal refusal);
  void handle_bytes(Instant now, RequestId request, std::size_t size);
  void handle_closed(Instant now, RequestId request, Refusal refusal);
  void handle_change_refused(Instant now, RequestId request);

  // The page has begun to load a viewer. It is to leave again if steer() ends has_viewer().
  void handle_viewer_loading(Instant now);
  // Its files came at that rate, so the downlink carries at least as much. Zero if they were there already.
  void handle_viewer_started(Instant now, Rate download = {});
  // Only the names count.
  void handle_viewer_ladder(Offers offers) { viewers_ladder_ = std::move(offers); }
  // `follows` is the number before it, unless the viewer had a break.
  void handle_played(Instant now, Clip clip, std::optional<SegmentId> follows);

  [[nodiscard]] bool has_viewer() const { return has_viewer_; }
  // Within which the viewer is to choose its delay. None in an event without edges.
  [[nodiscard]] std::optional<DelayBounds> viewers_delay() const;
  // The tallest picture that the viewer is to take in place of the wish's, or 0.
  [[nodiscard]] int viewers_height() const { return entry_height_; }

  // Whether there is no first picture that the viewer's files could delay.
  [[nodiscard]] bool has_no_head_start(Instant now) const;
  // Whether they would stop the picture if they were fetched now.
  [[nodiscard]] bool needs_downlink(Instant now) const;
  // Whether the page is to have no viewer for now, since its downlink cannot carry one beside the stream.
  [[nodiscard]] bool shuns_mesh(Instant now) const;
  // Whether a small download would not stop the picture.
  [[nodiscard]] bool has_slack(Instant now) const;
  // Whether an edge has given this page a stream.
  [[nodiscard]] bool is_served() const { return edges_.current() != nullptr; }
  // Whether the page is on that stream because it can reach no other viewer.
  [[nodiscard]] bool is_confined(Instant now) const { return is_served() && reaches_nobody(now); }
  // Whether that edge lives. A viewer would wait in vain at a dead one's shards.
  [[nodiscard]] bool hears_edge(Instant now) const;
  // Whether every edge has failed since servers are down or out of reach, and none is merely full.
  [[nodiscard]] bool is_outage() const;
  // The downlink's bandwidth. None unless the stream fills it.
  [[nodiscard]] std::optional<Rate> bandwidth(Instant now) const;

  [[nodiscard]] const EdgeChoice& edges() const { return edges_; }
  [[nodiscard]] const RungChoice& choice() const { return choice_; }
  [[nodiscard]] const Splicer& splicer() const { return splicer_; }

 private:
  void ask(Instant now, Stream& stream) override;
  void add_position(Instant now, std::string& options) const;
  void note_lateness(Instant now);
  void review_line(Instant now);
  void review_mesh(Instant now);
  void review_clock(Instant now);
  void review_stranding(Instant now);
  void steer_rung(Instant now, Stream& stream);
  void change_rung(Instant now, Stream& stream);
  [[nodiscard]] Verdict verdict(Instant now) const;
  [[nodiscard]] Rung ceiling() const { return handover_.has_carried() ? mesh_.ceiling : kWholeStream; }
  [[nodiscard]] bool may_finish(Rung rung) const;
  [[nodiscard]] bool mesh_has_lead() const;
  [[nodiscard]] Duration in_hand(Instant now) const;
  [[nodiscard]] Duration least_delay() const;
  [[nodiscard]] bool reaches_nobody(Instant now) const;
  [[nodiscard]] bool is_waiting(Instant now) const;
  [[nodiscard]] bool is_tracked(Instant now) const;

  Driver& driver_;
  Handover handover_;
  EdgeChoice edges_;
  RungChoice choice_;
  Splicer splicer_;
  LineBudget budget_;
  StatusWatch status_watch_;
  MeshStatus mesh_;
  Offers viewers_ladder_;

  Instant began_;
  Instant mesh_connected_;
  Instant mesh_heard_ = kLongAgo;
  Instant streamed_ = kLongAgo;
  Instant refilled_ = kLongAgo;
  Instant cramped_since_ = kNever;
  Duration doubt_patience_;
  std::optional<SegmentId> cut_at_;  // The switch point at which it last broke a stream off.
  int entry_height_ = 0;             // At least the stream's. The downlink must carry both.
  bool has_edges_;
  bool has_viewer_ = false;
  bool has_played_ = false;
  bool overfills_ = false;     // The rung that comes is too much for the downlink.
  bool said_tracked_ = false;  // In the last request.
};

}  // namespace mixcast::delivery
