#include "protocol/delivery/edge_choice.h"

namespace mixcast::delivery {
namespace {

using Reason = Refusal::Reason;

constexpr Duration kTick = 50ms;
constexpr Duration kNextEdge = 300ms;  // A new TLS connection answers in three round trips.
constexpr Duration kSuspect = 600ms;   // An edge sends its clock every 250 ms.
// Also the longest that an answer may take. A later one leaves too much doubt of the time.
constexpr Duration kDead = 4000ms;
// For a page that has lost its line. TCP would try again after 3 s, but the answer to so old a request leaves
// the age of its video in doubt.
constexpr Duration kUnanswered = 2800ms;
constexpr Duration kLongestUsualAnswer = 1s;  // A later one has waited for TCP to try again.
// After the downlink was last seen full, silence is its own. A second stream would only fill it further.
constexpr Duration kDraining = 1500ms;
// An edge that has no video may be cut off. The wait doubles, since the event may only have paused.
constexpr Duration kLeastNoVideo = 4000ms;
constexpr int kMostNoVideoDoublings = 4;

// The wait before an edge is asked again doubles with each failure, up to a number that depends on the
// reason.
constexpr Duration kLeastRetry = 250ms;
constexpr int kMostSilentFailures = 2;  // No answer may mean that the page's own line is down.
// A server that has no video may have it at any moment, and one that is full may have room.
constexpr int kMostWaitingFailures = 3;
constexpr int kMostFailures = 8;
constexpr Duration kMostRetry = 8s;
constexpr Duration kUselessRetry = 60s;  // For a site without a stream.
static_assert(kLeastRetry * (1 << kMostFailures) >= kUselessRetry);

}  // namespace

bool EdgeChoice::add() {
  if (edges_.size() == kMostEdges) return false;
  edges_.push_back({.turn = ++turns_});
  return true;
}

void EdgeChoice::prefer(Instant now, EdgeId edge) {
  if (edge >= edges_.size() || std::exchange(edges_[edge].is_inside, true)) return;
  // They would only send us there too, and that is no failure of theirs.
  for (Edge& other : edges_) {
    if (!other.is_inside && other.stream && !other.stream->is_heard()) hang_up(other);
  }
  tend(now);
}

void EdgeChoice::open(Instant now, int at_once) {
  if (is_open()) return tend(now);
  next_tend_ = now + kTick;
  if (connect_inside(now)) return;
  while (at_once > 0 && connect_next(now)) --at_once;
}

void EdgeChoice::close(Instant now) {
  if (!is_open()) return;
  next_tend_ = kNever;
  keep_only(now, nullptr);
}

void EdgeChoice::reconnect(Instant now) {
  const Stream* old = current();
  if (old == nullptr) return;
  Edge& edge = edges_[old->edge];
  // The first new clock frames wait in the old stream's queue.
  const EdgeClock clock = old->has_slept ? EdgeClock{} : old->clock;
  hang_up(edge);
  connect(now, edge);
  edge.stream->clock = clock;
}

void EdgeChoice::tend(Instant now) {
  if (!is_open()) return;
  if (now >= next_tend_) next_tend_ = now + kTick;
  for (Edge& edge : edges_) {
    const Stream* stream = edge.stream.get();
    if (stream == nullptr) continue;
    const Duration patience = stream->is_heard() || !was_served_ ? kDead : kUnanswered;
    if (now - std::max(stream->opened, stream->heard) > patience) note_failure(now, edge, {});
  }
  connect_inside(now);
  if (!has_hope(now)) connect_next(now);
}

void EdgeChoice::note_line_back(Instant now) {
  const Stream* heard = current();
  if (!is_open() || (heard != nullptr && now - heard->heard < kSuspect)) return;
  // A younger request may have got through, and its answer be on the way.
  const Duration overdue = std::max(kNextEdge, answer_time_ * 3 / 2);
  for (Edge& edge : edges_) {
    if (edge.stream && !edge.stream->is_heard() && now - edge.stream->opened > overdue) hang_up(edge);
    if (edge.reason != Reason::kLost) continue;
    edge.failures = 0;
    edge.retry_at = kLongAgo;
  }
  connect_next(now);
}

void EdgeChoice::note_leap() {
  for (const Edge& edge : edges_) {
    if (edge.stream) edge.stream->has_slept = true;
  }
}

Stream* EdgeChoice::receiver(Instant now, RequestId request) {
  Stream* stream = find(request);
  if (stream == nullptr) return nullptr;
  if (!stream->has_slept && (stream->clock.doubt() || now - stream->opened <= kDead)) return stream;
  end(now, *stream, {});
  return nullptr;
}

void EdgeChoice::note_heard(Instant now, Stream& stream) {
  Edge& edge = edges_[stream.edge];
  if (!stream.is_heard()) answer_time_ = std::min(now - stream.opened, kLongestUsualAnswer);
  stream.heard = now;
  edge.reason.reset();
  edge.has_served = was_served_ = true;
  if (stream.downlink.bandwidth(now)) line_full_ = now;
  // An edge inside takes over only with video.
  const bool is_unproven = edge.is_inside && stream.video == kLongAgo;
  if (is_useful(now, stream) && !is_unproven) keep_only(now, &stream);
}

void EdgeChoice::note_video(Instant now, Stream& stream, Rung rung) {
  stream.video = now;
  stream.rung = rung;
  edges_[stream.edge].failures = videoless_ = 0;
}

void EdgeChoice::end(Instant now, Stream& stream, Refusal refusal) {
  Edge& edge = edges_[stream.edge];
  const bool was_silent = was_served_ && edge.reason == Reason::kLost;
  note_failure(now, edge, refusal);
  if (was_silent && edge.reason != Reason::kLost) note_line_back(now);
  tend(now);
}

Stream* EdgeChoice::find(RequestId request) const {
  for (const Edge& edge : edges_) {
    if (edge.stream && edge.stream->request == request) return edge.stream.get();
  }
  return nullptr;
}

Stream* EdgeChoice::current() const {
  const Edge* first = nullptr;
  for (const Edge& edge : edges_) {
    if (edge.stream && edge.stream->is_heard() && (first == nullptr || edge.turn < first->turn))
      first = &edge;
  }
  return first != nullptr ? first->stream.get() : nullptr;
}

bool EdgeChoice::refused() const {
  return std::ranges::all_of(edges_, [](const Edge& edge) { return edge.reason.has_value(); });
}

bool EdgeChoice::any_says(Reason reason) const {
  return std::ranges::any_of(edges_, [&](const Edge& edge) { return edge.reason == reason; });
}

void EdgeChoice::connect(Instant now, Edge& edge) {
  edge.stream = std::make_unique<Stream>();
  edge.stream->request = ++requests_;
  edge.stream->edge = &edge - edges_.data();
  edge.stream->opened = now;
  asker_.ask(now, *edge.stream);
}

bool EdgeChoice::connect_next(Instant now) {
  Edge* next = nullptr;
  for (Edge& edge : edges_) {
    if (!edge.stream && now >= edge.retry_at && (next == nullptr || edge.goes_before(*next))) next = &edge;
  }
  if (next != nullptr) connect(now, *next);
  return next != nullptr;
}

// One at a time. Returns whether it has asked one that is worth waiting for.
bool EdgeChoice::connect_inside(Instant now) {
  Edge* next = nullptr;
  for (Edge& edge : edges_) {
    if (edge.is_inside && edge.stream) return false;
    if (edge.is_inside && now >= edge.retry_at && (next == nullptr || edge.turn < next->turn)) next = &edge;
  }
  if (next != nullptr) connect(now, *next);
  return next != nullptr && !next->reason;
}

void EdgeChoice::hang_up(Edge& edge) {
  driver_.close(edge.stream->request);
  edge.stream.reset();
}

void EdgeChoice::note_failure(Instant now, Edge& edge, Refusal refusal) {
  const Stream& stream = *edge.stream;
  // A load balancer without a route says 404 too.
  if (refusal.reason == Reason::kAbsent && edge.has_served) refusal = {};
  if (refusal.reason == Reason::kLost) refusal = stream.leaving.value_or(refusal);
  const Duration wait = count_failure(edge, refusal);
  edge.retry_at = (stream.is_heard() ? now : stream.opened) + from_ms(to_ms(wait) * (0.5 + driver_.luck()));
  edge.reason = refusal.reason;
  edge.turn = ++turns_;
  hang_up(edge);
  driver_.note_news();
  if (refusal.reason != Reason::kTicket) return;
  for (Edge& other : edges_) {
    other.reason = edge.reason;
    other.retry_at = edge.retry_at;
  }
}

// Returns the mean wait before the next try.
Duration EdgeChoice::count_failure(Edge& edge, Refusal refusal) const {
  const bool is_silent =
      was_served_ && !edge.is_inside && refusal.reason == Reason::kLost && !edge.stream->is_heard();
  const bool waits =
      refusal.reason == Reason::kWaiting || (refusal.reason == Reason::kFull && edge.stream->is_confined);
  const int counted = std::min(edge.failures, is_silent ? kMostSilentFailures
                                              : waits   ? kMostWaitingFailures
                                                        : kMostFailures);
  edge.failures = counted + 1;
  // Two pages with one ticket would take the stream from each other in turn.
  if (refusal.reason == Reason::kTicket && edge.stream->leaving) return kUselessRetry;
  if (refusal.reason == Reason::kForged) return kMostRetry;
  return std::min(std::max(kLeastRetry * (1 << counted), refusal.retry),
                  refusal.reason == Reason::kAbsent ? kUselessRetry : kMostRetry);
}

void EdgeChoice::keep_only(Instant now, const Stream* winner) {
  for (Edge& edge : edges_) {
    if (!edge.stream || edge.stream.get() == winner) continue;
    if (edge.is_inside && (winner == nullptr || !edges_[winner->edge].is_inside)) {
      const bool is_late = !edge.stream->is_heard() && now - edge.stream->opened > kNextEdge;
      if (!is_useful(now, *edge.stream) || (winner == nullptr && is_late)) note_failure(now, edge, {});
      if (winner != nullptr || !edge.stream) continue;
    }
    if (!is_useful(now, *edge.stream)) videoless_ = std::min(videoless_ + 1, kMostNoVideoDoublings);
    hang_up(edge);
    if (winner != nullptr) edge.turn = ++turns_;
  }
}

bool EdgeChoice::has_hope(Instant now) const {
  const auto asked = std::ranges::count_if(edges_, [](const Edge& edge) { return edge.stream != nullptr; });
  if (asked == 0) return false;
  // With few edges the tries spread out, so that one comes soon after the line is back.
  const Duration spread = std::max(kUnanswered / static_cast<int>(edges_.size()), kNextEdge);
  const Duration turn = refused() ? spread : std::min<Duration>(kNextEdge * asked, spread);
  return std::ranges::any_of(edges_, [&](const Edge& edge) {
    const Stream* stream = edge.stream.get();
    // A guest may share the network's address, and never reach its edge.
    if (edge.is_inside && edge.reason) return false;
    return stream != nullptr && is_useful(now, *stream) &&
           (now - stream->heard < kSuspect || now - stream->opened < turn || now - line_full_ < kDraining);
  });
}

bool EdgeChoice::is_useful(Instant now, const Stream& stream) const {
  return !stream.leaving && now - std::max(stream.opened, stream.video) < kLeastNoVideo * (1 << videoless_);
}

}  // namespace mixcast::delivery
