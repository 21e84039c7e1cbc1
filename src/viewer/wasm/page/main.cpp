// The driver of protocol/delivery on the watch page's own thread. web/stream/rules.js is the other side of
// it. Each Supply of the page has an instance of its own. Times are in ms, by the page's uptime().

#include "protocol/delivery/supply.h"

#define FROM_PAGE(name) extern "C" __attribute__((import_module("env"), import_name(#name)))
#define TO_PAGE(name) extern "C" __attribute__((export_name(#name)))

FROM_PAGE(now) double page_now();
// The sum of that clock's leaps since this was last asked.
FROM_PAGE(leap) double page_leap();
FROM_PAGE(open) void page_open(int request, int edge, const char* options, std::size_t size);
FROM_PAGE(change) void page_change(int request, const char* options, std::size_t size);
FROM_PAGE(close) void page_close(int request);
FROM_PAGE(play) void page_play(int token, double born, double doubt);
FROM_PAGE(release) void page_release(int token);
FROM_PAGE(breakOff) void page_break_off();
FROM_PAGE(noteNews) void page_note_news();
FROM_PAGE(luck) double page_luck();

namespace mixcast::delivery {
namespace {

// The page keeps the media, under a token.
struct Token final : Cargo {
  explicit Token(int number) : number(number) {}
  ~Token() override { page_release(number); }
  int number;
};

class PageDriver final : public Driver {
  void open(Instant /*now*/, RequestId request, EdgeId edge, std::string_view options) override {
    page_open(request, edge, options.data(), options.size());
  }
  void change(Instant /*now*/, RequestId request, std::string_view options) override {
    page_change(request, options.data(), options.size());
  }
  void close(RequestId request) override { page_close(request); }
  void play(Instant /*now*/, const Clip& clip) override {
    page_play(static_cast<const Token&>(*clip.cargo).number, to_ms(clip.born.time_since_epoch()),
              to_ms(clip.doubt));
  }
  void break_off() override { page_break_off(); }
  void note_news() override { page_note_news(); }
  double luck() override { return page_luck(); }
};

// The page puts a call's bytes here, and passes their number. No frame is longer.
std::array<std::uint8_t, 131'072> input;
PageDriver driver;
Supply* supply = nullptr;
Offers* offers = nullptr;  // Of the next ladder.

// A server may send any number.
double bounded(double value, double most) { return value > 0 ? std::min(value, most) : 0; }
Duration span_of(double ms) { return from_ms(bounded(ms, 0x1p46)); }
int count_of(double value) { return static_cast<int>(bounded(value, 1e6)); }
Refusal refusal_of(Refusal::Reason reason, double retry_ms) { return {reason, span_of(retry_ms)}; }
std::string text_of(std::size_t size) { return {reinterpret_cast<const char*>(input.data()), size}; }

Instant now() {
  const Instant now{from_ms(page_now())};
  if (const double leap = page_leap(); leap > 0) supply->handle_leap(from_ms(leap));
  return now;
}

// The input is its media.
Clip clip_of(std::size_t size, int token, double id, Rung rung, bool keyframe) {
  return {.id = static_cast<SegmentId>(id),
          .rung = rung,
          .keyframe = keyframe,
          .size = size,
          .pictures = Pictures::in(ByteView{input}.first(size)),
          .cargo = std::make_unique<Token>(token)};
}

TO_PAGE(input) std::uint8_t* input_address() { return input.data(); }

TO_PAGE(create) void create(double began, bool has_edges) {
  supply = new Supply{Instant{from_ms(began)}, driver, has_edges};
  offers = new Offers;
}
TO_PAGE(addEdge) bool add_edge() { return supply->add_edge(); }
TO_PAGE(preferEdge) void prefer_edge(EdgeId edge) { supply->prefer_edge(now(), edge); }
TO_PAGE(noteEventHasEdges) void note_event_has_edges() { supply->note_event_has_edges(); }
// The input is the rung's name, or empty.
TO_PAGE(setWish) void set_wish(std::size_t size, double max_height, bool hidden) {
  supply->set_wish({text_of(size), count_of(max_height), hidden});
}
TO_PAGE(start) void start(double began) { supply->start(Instant{from_ms(began)}); }
TO_PAGE(stop) void stop() { supply->stop(now()); }

TO_PAGE(steer)
Supply::Verdict steer(MeshStatus::State state, double told, double unheard, Rung ceiling, bool connected,
                      bool has_neighbors, bool plays_streamed, bool is_stuck, bool line_is_full,
                      bool edge_is_lost, double in_hand, double needs) {
  const Instant told_at{from_ms(told)};
  return supply->steer(now(), {state, unheard < 1e12 ? told_at - span_of(unheard) : kLongAgo, ceiling,
                               connected, has_neighbors, plays_streamed, is_stuck, line_is_full, edge_is_lost,
                               span_of(in_hand), static_cast<SegmentId>(bounded(needs, 0x1p53)), told_at});
}
TO_PAGE(handleWakeup) void handle_wakeup() { supply->handle_wakeup(now()); }
TO_PAGE(nextWakeup) double next_wakeup() { return to_ms(supply->next_wakeup().time_since_epoch()); }

TO_PAGE(handleClock) void handle_clock(RequestId request, double time) {
  supply->handle_clock(now(), request, EventTime{span_of(time)});
}
TO_PAGE(handleRoute) void handle_route(RequestId request, double delay, bool names_shards) {
  supply->handle_route(now(), request, span_of(delay), names_shards);
}
// The input is its name.
TO_PAGE(addOffer) void add_offer(std::size_t size, double height, double kbps, bool live) {
  offers->push_back({text_of(size), count_of(height), Rate::kbps(bounded(kbps, 1e9)), live});
}
TO_PAGE(handleLadder) void handle_ladder(RequestId request, double base) {
  supply->handle_ladder(now(), request, std::move(*offers), static_cast<Rung>(bounded(base, 255)));
}
TO_PAGE(handleSegment)
void handle_segment(std::size_t size, int token, double id, Rung rung, bool keyframe, RequestId request,
                    double born, bool is_end) {
  supply->handle_segment(now(), request, clip_of(size, token, id, rung, keyframe), EventTime{span_of(born)},
                         is_end);
}
TO_PAGE(handleLeave) void handle_leave(RequestId request, Refusal::Reason reason, double retry) {
  supply->handle_leave(now(), request, refusal_of(reason, retry));
}
TO_PAGE(handleBytes) void handle_bytes(RequestId request, std::size_t size) {
  supply->handle_bytes(now(), request, size);
}
TO_PAGE(handleClosed) void handle_closed(RequestId request, Refusal::Reason reason, double retry) {
  supply->handle_closed(now(), request, refusal_of(reason, retry));
}
TO_PAGE(handleChangeRefused) void handle_change_refused(RequestId request) {
  supply->handle_change_refused(now(), request);
}

TO_PAGE(handleViewerLoading) void handle_viewer_loading() { supply->handle_viewer_loading(now()); }
TO_PAGE(handleViewerStarted) void handle_viewer_started(double kbps) {
  supply->handle_viewer_started(now(), Rate::kbps(bounded(kbps, 1e9)));
}
TO_PAGE(handleViewerLadder) void handle_viewer_ladder() { supply->handle_viewer_ladder(std::move(*offers)); }
// `follows` is negative after a break.
TO_PAGE(handlePlayed)
void handle_played(std::size_t size, int token, double id, Rung rung, bool keyframe, double born,
                   double follows) {
  Clip clip = clip_of(size, token, id, rung, keyframe);
  clip.born = Instant{from_ms(born)};
  supply->handle_played(now(), std::move(clip),
                        follows < 0 ? std::nullopt : std::optional{static_cast<SegmentId>(follows)});
}

TO_PAGE(hasViewer) bool has_viewer() { return supply->has_viewer(); }
// Both are 0 if the viewer is free to choose.
TO_PAGE(viewersDelay) double viewers_delay(bool most) {
  const auto bounds = supply->viewers_delay().value_or(Supply::DelayBounds{});
  return to_ms(most ? bounds.most : bounds.least);
}
TO_PAGE(viewersHeight) int viewers_height() { return supply->viewers_height(); }
TO_PAGE(hasNoHeadStart) bool has_no_head_start() { return supply->has_no_head_start(now()); }
TO_PAGE(needsDownlink) bool needs_downlink() { return supply->needs_downlink(now()); }
TO_PAGE(shunsMesh) bool shuns_mesh() { return supply->shuns_mesh(now()); }
TO_PAGE(hasSlack) bool has_slack() { return supply->has_slack(now()); }
TO_PAGE(isServed) bool is_served() { return supply->is_served(); }
TO_PAGE(isConfined) bool is_confined() { return supply->is_confined(now()); }
TO_PAGE(isRefused) bool is_refused() { return supply->edges().refused(); }
TO_PAGE(isOutage) bool is_outage() { return supply->is_outage(); }
TO_PAGE(hearsEdge) bool hears_edge() { return supply->hears_edge(now()); }
TO_PAGE(turnOf) int turn_of(EdgeId edge) { return supply->edges().turn_of(edge); }
TO_PAGE(rungCount) int rung_count() { return supply->choice().offers().size(); }
TO_PAGE(rung) int rung() { return supply->splicer().rung(); }
TO_PAGE(delay) double delay() { return to_ms(supply->splicer().delay()); }

}  // namespace
}  // namespace mixcast::delivery
