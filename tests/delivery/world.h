#pragma once

#include <gtest/gtest.h>

#include <deque>
#include <map>

#include "protocol/delivery/supply.h"

namespace mixcast::delivery {

inline constexpr Duration kFrame = 40ms;
inline constexpr SegmentId kGop = 25;

struct FakeEdge {
  enum class State : std::uint8_t { kUp, kSilent, kDown };

  State state = State::kUp;
  std::optional<Refusal> refusal;
  Duration answer_time = 80ms;
  Duration fixed_delay{};
  bool has_video = true;
  bool starts_at_newest = false;  // Keyframe, as if they were rare.
  SegmentId lacks = 0;
};

// It plays every segment at `delay`, which grows as a real viewer's does until it is `final_delay`.
struct FakeViewer {
  std::optional<Duration> delay;
  Duration final_delay{};
  Rung rung = kWholeStream;
  MeshStatus status;
  std::optional<SegmentId> lacks;  // It has nothing from this on.
  bool is_silent = false;          // It hears nobody, and plays on.
  bool tells_stock = false;
  bool hangs = false;
};

// A Supply on virtual time, between made-up edges, a made-up viewer and a player that only takes notes.
// Segment N is born at N times 40 ms. With a ladder, the streams share one downlink.
class World final : private Driver {
 public:
  struct Request {
    Instant at;
    EdgeId edge = 0;
    std::string options;

    [[nodiscard]] std::optional<std::string> option(const std::string& name) const;
  };
  struct Shown {
    SegmentId id = 0;
    Rung rung = kWholeStream;
    Instant at;
    Duration age{};
  };

  explicit World(std::size_t edge_count, bool has_edges = false);

  void run_for(Duration span);
  // Nothing runs meanwhile.
  void freeze_for(Duration span) { now += span; }
  void start_viewer(Duration delay);
  void cut_viewer_off();

  [[nodiscard]] Supply& supply() { return supply_; }
  [[nodiscard]] std::size_t open_streams() const { return streams_.size(); }
  [[nodiscard]] int held_clips() const { return held_; }
  // Every segment was played once, and at an even pace.
  [[nodiscard]] testing::AssertionResult is_smooth(Duration longest_gap = kFrame + 20ms) const;
  // In the order in which they were played.
  [[nodiscard]] std::vector<int> rungs() const;

  Instant now{100'500ms};
  const Instant began = now;
  std::vector<FakeEdge> edges;
  FakeViewer viewer;
  Offers ladder;
  Rate downlink = Rate::kbps(10'000);
  Duration one_way = 40ms;  // A clock frame's age when it is read.
  std::vector<Request> requests;
  std::vector<Shown> shown;
  int breaks = 0;
  Supply::Verdict verdict{};

 private:
  // A clock frame, or else a segment.
  struct Frame {
    std::optional<Instant> clock;
    SegmentId id = 0;
    Rung rung = kWholeStream;
    std::int64_t unsent = 0;
  };
  struct Open {
    Request request;
    std::optional<SegmentId> next;  // Once it is answered.
    Rung rung = kWholeStream;
    Rung next_rung = kWholeStream;
    Instant next_clock;
    std::deque<Frame> queue;
  };

  void open(Instant at, RequestId request, EdgeId edge, std::string_view options) override;
  void change(Instant at, RequestId request, std::string_view options) override;
  void close(RequestId request) override { EXPECT_EQ(streams_.erase(request), 1); }
  void play(Instant at, const Clip& clip) override;
  void break_off() override { breaks += std::exchange(has_picture_, false) ? 1 : 0; }
  double luck() override { return 0.5; }

  void step_stream(RequestId request);
  void answer(RequestId request, Open& stream);
  void deliver(RequestId request);
  void step_viewer();
  [[nodiscard]] Rung rung_for(const Request& request) const;
  [[nodiscard]] Clip clip_of(SegmentId id, Rung rung);

  int held_ = 0;
  Supply supply_;
  std::map<RequestId, Open> streams_;
  std::optional<SegmentId> viewers_last_;
  bool has_started_ = false;
  bool has_picture_ = false;
};

}  // namespace mixcast::delivery
