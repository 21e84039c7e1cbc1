#include "tests/delivery/world.h"

namespace mixcast::delivery {
namespace {

constexpr Duration kStep = 5ms;
constexpr Duration kToEdge = 100ms;  // A segment's age there.

Instant birth_of(SegmentId id) { return Instant{id * kFrame}; }
SegmentId newest_at(Instant at) { return at.time_since_epoch() / kFrame; }
EventTime event_time(Instant at) { return EventTime{500'000h + at.time_since_epoch()}; }

struct Counted final : Cargo {
  explicit Counted(int& count) : count(++count) {}
  ~Counted() override { --count; }
  int& count;
};

}  // namespace

std::optional<std::string> World::Request::option(const std::string& name) const {
  const std::size_t at = ("&" + options).find("&" + name + "=");
  if (at == std::string::npos) return std::nullopt;
  const std::string rest = options.substr(at + name.size() + 1);
  return rest.substr(0, rest.find('&'));
}

World::World(std::size_t edge_count, bool has_edges) : edges(edge_count), supply_(now, *this, has_edges) {
  for (std::size_t i = 0; i < edge_count; ++i) supply_.add_edge();
}

void World::run_for(Duration span) {
  if (!std::exchange(has_started_, true)) supply_.start(now);
  for (const Instant end = now + span; now < end;) {
    now += kStep;
    if (now >= supply_.next_wakeup()) supply_.handle_wakeup(now);
    for (auto next = streams_.begin(); next != streams_.end();) {
      const RequestId request = next->first;
      step_stream(request);
      next = streams_.upper_bound(request);
    }
    step_viewer();
    if (now.time_since_epoch() % 100ms == 0ms) verdict = supply_.steer(now, viewer.status);
  }
}

void World::start_viewer(Duration delay) {
  if (!supply_.has_viewer()) {
    supply_.handle_viewer_loading(now);
    supply_.handle_viewer_started(now);
  }
  viewer.delay = delay;
}

void World::cut_viewer_off() {
  viewer.delay.reset();
  viewers_last_.reset();
  viewer.status.state = MeshStatus::State::kNoVideo;
}

testing::AssertionResult World::is_smooth(Duration longest_gap) const {
  if (shown.empty() || breaks > 0 || now - shown.back().at > longest_gap)
    return testing::AssertionFailure() << breaks << " breaks, or it does not play";
  for (std::size_t i = 1; i < shown.size(); ++i) {
    const Duration gap = shown[i].at - shown[i - 1].at;
    if (shown[i].id != shown[i - 1].id + 1 || gap > longest_gap || gap < kFrame - 20ms)
      return testing::AssertionFailure()
             << shown[i].id << " came " << to_ms(gap) << " ms after " << shown[i - 1].id;
  }
  return testing::AssertionSuccess();
}

std::vector<int> World::rungs() const {
  std::vector<int> rungs;
  for (const Shown& each : shown) {
    if (!rungs.empty() && rungs.back() == each.rung) continue;
    EXPECT_EQ(each.id % kGop, 0);
    rungs.push_back(each.rung);
  }
  return rungs;
}

void World::open(Instant at, RequestId request, EdgeId edge, std::string_view options) {
  requests.push_back({at, edge, std::string{options}});
  streams_[request].request = requests.back();
}

void World::change(Instant at, RequestId request, std::string_view options) {
  streams_.at(request).next_rung = rung_for({at, 0, std::string{options}});
}

void World::play(Instant at, const Clip& clip) {
  has_picture_ = has_picture_ || clip.keyframe;
  if (has_picture_) shown.push_back({clip.id, clip.rung, at, at - birth_of(clip.id)});
}

void World::step_stream(RequestId request) {
  Open& stream = streams_.at(request);
  const FakeEdge& edge = edges[stream.request.edge];
  // A request that was lost is never answered.
  if (edge.state == FakeEdge::State::kSilent && !stream.next) stream.request.at = kNever;
  if (edge.state == FakeEdge::State::kSilent || now - edge.answer_time < stream.request.at) return;
  if (edge.state == FakeEdge::State::kDown) return supply_.handle_closed(now, request, {});
  if (!stream.next && edge.refusal) return supply_.handle_closed(now, request, *edge.refusal);
  if (!stream.next) answer(request, stream);
  if (!streams_.contains(request)) return;
  if (now >= stream.next_clock) {
    stream.queue.push_back({.clock = now - one_way});
    stream.next_clock = now + 250ms;
  }
  for (SegmentId& id = *stream.next; id <= newest_at(now - kToEdge); ++id) {
    if (id % kGop == 0) stream.rung = stream.next_rung;
    const Offer* offer = offer_of(ladder, stream.rung);
    if (edge.has_video && id != edge.lacks)
      stream.queue.push_back({{}, id, stream.rung, offer ? offer->rate.bytes_in(kFrame) : 0});
  }
  deliver(request);
}

void World::answer(RequestId request, Open& stream) {
  const Request& asked = stream.request;
  const Duration age =
      edges[asked.edge].starts_at_newest ? 0ms : std::stoi(asked.option("age_ms").value_or("0")) * 1ms;
  const SegmentId keyframe =
      std::min(newest_at(now - age) / kGop + 1, newest_at(now - kToEdge) / kGop) * kGop;
  const auto first = asked.option("from") ? asked.option("from") : asked.option("switch");
  stream.next = first ? std::stoll(*first) : keyframe;
  stream.next_rung = rung_for(asked);
  stream.rung =
      asked.option("was") ? rung_for({.options = "rung=" + *asked.option("was")}) : stream.next_rung;
  supply_.handle_route(now, request, edges[asked.edge].fixed_delay, false);
  if (!ladder.empty()) supply_.handle_ladder(now, request, ladder, kTopRung);
}

void World::deliver(RequestId request) {
  const std::int64_t room = downlink.bytes_in(kStep);
  std::int64_t sent = 0;
  bool has_read = false;
  while (streams_.contains(request) && !streams_.at(request).queue.empty() && sent < room) {
    std::deque<Frame>& queue = streams_.at(request).queue;
    const std::int64_t part = std::min(queue.front().unsent, room - sent);
    sent += part;
    has_read = true;
    queue.front().unsent -= part;
    if (queue.front().unsent > 0) break;
    const Frame frame = queue.front();
    queue.pop_front();
    if (frame.clock)
      supply_.handle_clock(now, request, event_time(*frame.clock));
    else
      supply_.handle_segment(now, request, clip_of(frame.id, frame.rung), event_time(birth_of(frame.id)),
                             false);
  }
  if (has_read) supply_.handle_bytes(now, request, sent);
}

void World::step_viewer() {
  if (viewer.hangs) return;
  viewer.status.told = now;
  if (!viewer.delay) return;
  if (viewer.delay < viewer.final_delay) *viewer.delay += kStep * 8 / 108;
  viewer.status.state = MeshStatus::State::kLive;
  if (!viewer.is_silent) viewer.status.heard = now;
  viewer.status.connected = viewer.status.has_neighbors = true;
  const SegmentId held = viewer.lacks.value_or(newest_at(now - kToEdge) + 1) - 1;
  const SegmentId due = std::min(newest_at(now - *viewer.delay), held);
  if (viewer.tells_stock) {
    const SegmentId keyframe = held - held % kGop;
    viewer.status.in_hand = birth_of(held) + *viewer.delay - now;
    viewer.status.needs = birth_of(keyframe) + *viewer.delay - now > kOpening / 2 ? keyframe : held + 1;
  }
  for (SegmentId id = viewers_last_ ? *viewers_last_ + 1 : due - due % kGop; id <= due; ++id) {
    Clip clip = clip_of(id, viewer.rung);
    clip.born = birth_of(id);
    supply_.handle_played(now, std::move(clip), std::exchange(viewers_last_, id));
  }
}

Rung World::rung_for(const Request& request) const {
  const int height = std::stoi(request.option("max_height").value_or("0"));
  Rung lowest = kWholeStream;
  for (Rung rung = kTopRung; const Offer* offer = offer_of(ladder, rung); ++rung) {
    if (request.option("rung") == offer->name) return rung;
    if (offer->name == "audio") continue;
    if (request.option("rung") == "auto" && (height == 0 || offer->height <= height)) return rung;
    lowest = rung;
  }
  return lowest;
}

Clip World::clip_of(SegmentId id, Rung rung) {
  return {.id = id, .rung = rung, .keyframe = id % kGop == 0, .cargo = std::make_unique<Counted>(held_)};
}

}  // namespace mixcast::delivery
