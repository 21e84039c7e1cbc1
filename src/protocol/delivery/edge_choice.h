#pragma once

#include <string>
#include <vector>

#include "protocol/delivery/downlink.h"
#include "protocol/delivery/driver.h"
#include "protocol/delivery/edge_clock.h"
#include "protocol/delivery/keyframe_gauge.h"

namespace mixcast::delivery {

// One request for the HTTP stream, and what has come of it.
struct Stream {
  RequestId request = 0;
  EdgeId edge = 0;
  Instant opened;
  std::string rung_options;        // As last asked for.
  Instant asks_again = kNever;     // For the same rung, since the edge has refused it.
  Instant heard = kLongAgo;        // From its first clock frame on.
  Instant video = kLongAgo;        // When a segment last came in time.
  Rung rung = kWholeStream;        // Of that segment.
  bool has_ladder = false;         // So its rung can be changed.
  bool has_slept = false;          // Our clock has leapt, so that `clock` may be wrong by as much.
  bool is_confined = false;        // The page has no other way.
  std::optional<Refusal> leaving;  // Why the edge is about to close it, once it has said so.
  EdgeClock clock;
  Downlink downlink;
  KeyframeGauge keyframes;

  [[nodiscard]] bool is_heard() const { return heard != kLongAgo; }
  [[nodiscard]] bool names_rung() const { return !rung_options.starts_with("rung=auto&"); }
};

// Keeps one HTTP stream going, from whichever edge gives it. Nothing waits for a dead edge: while no stream
// is healthy, another edge is tried every 300 ms beside those already asked, and the first to be heard wins.
class EdgeChoice {
 public:
  static constexpr std::size_t kMostEdges = 64;  // Any server may name more.

  class Asker {
   public:
    virtual ~Asker() = default;
    // Has the driver make that request.
    virtual void ask(Instant now, Stream& stream) = 0;
  };

  EdgeChoice(Driver& driver, Asker& asker) : driver_(driver), asker_(asker) {}

  // It is tried after those that are known. False if there are too many.
  bool add();
  // That edge is inside the page's network, so it is asked first, and again while another serves.
  void prefer(Instant now, EdgeId edge);
  // If it was closed, it asks so many edges at once.
  void open(Instant now, int at_once);
  void close(Instant now);
  // Drops what is on its way, and asks the same edge again.
  void reconnect(Instant now);
  // At next_tend().
  void tend(Instant now);
  // Some host is heard again, after none was. What went unanswered meanwhile says nothing about the edges.
  void note_line_back(Instant now);
  void note_leap();

  // The stream for which something has come. Null if it is closed, as it is now if its time is in doubt.
  Stream* receiver(Instant now, RequestId request);
  // These may close other streams, and end() closes this one.
  void note_heard(Instant now, Stream& stream);
  void note_video(Instant now, Stream& stream, Rung rung);
  void end(Instant now, Stream& stream, Refusal refusal);

  [[nodiscard]] Stream* find(RequestId request) const;
  // That of the edge that is being heard, with or without video.
  [[nodiscard]] Stream* current() const;
  [[nodiscard]] Instant next_tend() const { return next_tend_; }
  // Whether every edge has refused or failed, and none has been heard since.
  [[nodiscard]] bool refused() const;
  // Whether that is the last word of any edge.
  [[nodiscard]] bool any_says(Refusal::Reason reason) const;
  // An edge with a lower one is tried sooner.
  [[nodiscard]] int turn_of(EdgeId edge) const { return edges_[edge].turn; }

 private:
  struct Edge {
    int turn = 0;
    int failures = 0;
    Instant retry_at = kLongAgo;
    std::optional<Refusal::Reason> reason;
    bool has_served = false;
    bool is_inside = false;
    std::unique_ptr<Stream> stream;

    [[nodiscard]] bool goes_before(const Edge& other) const {
      const bool is_preferred = is_inside && !reason;
      return is_preferred != (other.is_inside && !other.reason) ? is_preferred : turn < other.turn;
    }
  };

  void connect(Instant now, Edge& edge);
  bool connect_next(Instant now);
  bool connect_inside(Instant now);
  void hang_up(Edge& edge);
  void note_failure(Instant now, Edge& edge, Refusal refusal);
  void keep_only(Instant now, const Stream* winner);
  [[nodiscard]] Duration count_failure(Edge& edge, Refusal refusal) const;
  [[nodiscard]] bool has_hope(Instant now) const;
  [[nodiscard]] bool is_useful(Instant now, const Stream& stream) const;
  [[nodiscard]] bool is_open() const { return next_tend_ != kNever; }

  Driver& driver_;
  Asker& asker_;
  std::vector<Edge> edges_;
  RequestId requests_ = 0;
  int turns_ = 0;
  int videoless_ = 0;  // Streams in a row that were given up for that.
  Instant next_tend_ = kNever;
  Instant line_full_ = kLongAgo;
  Duration answer_time_{};  // Of the last request that was served.
  bool was_served_ = false;
};

}  // namespace mixcast::delivery
