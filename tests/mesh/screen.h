#pragma once

#include <map>

#include "lab/check/pace.h"
#include "lab/stand_in_crypto.h"
#include "protocol/mesh/playback/joiner.h"

namespace mixcast {

// A viewer's Joiner and Playback without a mesh. Segments arrive as the test says, and the lab's own rule
// counts the glitches. Segment number n is born n frames after time 0.
class Screen {
 public:
  explicit Screen(std::optional<Duration> event_delay = std::nullopt, Duration frame = 40ms) : frame_(frame) {
    store.hear_pace(Rate::kbps(2500), frame);
    playback.set_beacon(now(), {.delay = event_delay});
  }

  // Each of these is decoded at that age, or at once if it is older. Every `gop`th number is a keyframe.
  void deliver(SegmentId from, SegmentId until, Duration age = 200ms) {
    for (SegmentId id = from; id < until; ++id) deliver_as(id, id * frame_, age);
  }
  void deliver_as(SegmentId id, Duration born, Duration age, Bytes media = {}) {
    arrivals_.emplace(born + age, Segment{.id = id, .born = EventTime{born}, .media = std::move(media)});
  }

  void deliver_end(SegmentId id) { deliver_as(end_ = id, id * frame_, 200ms); }

  // A first packet of it has come.
  void begin(SegmentId id) {
    const wire::SegmentHeader header{.id = id, .size = 9000, .keyframe = id % gop == 0};
    store.add(now(), {lab::stand_in_crypto(), {}, true}, header, now() - time + id * frame_);
  }

  // A neighbor says that it has decoded all that is 200 ms old.
  void advertise() {
    const SegmentId newest = (time - 200ms) / frame_;
    neighbor.holdings = {newest, ~std::uint64_t{0}, static_cast<std::uint8_t>(newest % gop)};
    neighbor.offer = {.interval = frame_, .decode_age = 200ms};
    neighbor.offer.lanes[0].age = 100ms;
    neighbor.status_heard = now();
    joiner.note_holdings(now(), neighbor);
  }

  // Further neighbors, who have met these peaks.
  void meet(std::initializer_list<Duration> peaks) {
    for (const Duration peak : peaks) {
      others_.emplace_back().offer.peak_age = peak;
      neighbors_.push_back(&others_.back());
    }
  }

  void run_until(Duration end) {
    for (; time < end; time += tuning::kTick) {
      if (trackers_answer) joiner.note_tracker(now());
      while (!arrivals_.empty() && arrivals_.begin()->first <= time)
        decode(arrivals_.extract(arrivals_.begin()).mapped());
      joiner.advance(now());
      playback.advance(now(), EventTime{time - clock_slow_by});
      playback.break_silence(now(), "no keyframe");
      for (const ViewerEvent& event : std::exchange(events_, {})) watch(event);
    }
  }

  [[nodiscard]] Instant now() const { return Instant{1h + time}; }

  Duration time{};
  SegmentId gop = 25;
  SegmentId resumes_at = -1;             // The origin has only archived those just before it.
  std::map<SegmentId, Duration> waited;  // They are so much older than their births say.
  bool trackers_answer = true;
  Duration clock_slow_by{};
  Store store;
  Neighbor neighbor{.opened = kLongAgo};

 private:
  std::deque<ViewerEvent> events_;
  std::deque<Neighbor> others_;
  Neighbors neighbors_{&neighbor};

 public:
  Playback playback{now(), store, events_};
  Joiner joiner{now(), store, neighbors_, playback};

  std::map<SegmentId, Duration> ages;  // Of those played.
  std::vector<Skipped> skips;
  std::vector<RetryLater> retries;
  int glitches = 0;
  Duration oldest_allowed{};  // The greatest age at which a driver may have written a segment out.

 private:
  void decode(const Segment& sent) {
    static const EventKey key = lab::stand_in_crypto().event_key({});
    const Channel channel{lab::stand_in_crypto(), key.channel, sent.media.empty()};
    const auto size = static_cast<std::uint16_t>(sent.id == end_      ? 0
                                                 : sent.media.empty() ? 9000
                                                                      : sent.media.size());
    const wire::SegmentHeader header{.id = sent.id, .size = size, .keyframe = sent.id % gop == 0};
    store.drop_born_before(now() - 6s);
    HeldSegment& segment = *store.add(now(), channel, header, now() - time + sent.born.time_since_epoch());
    const auto steps = static_cast<std::uint8_t>(waited[sent.id] / Dealing::kWaitingStep);
    segment.set_body(
        Body::sign(channel, key, header, sent, {.resumes = sent.id == resumes_at, .waited_steps = steps}));
    store.note_verified(now(), segment);
    joiner.note_verified(now(), segment);
  }

  void watch(const ViewerEvent& event) {
    if (const auto* skipped = std::get_if<Skipped>(&event)) skips.push_back(*skipped);
    if (const auto* retry = std::get_if<RetryLater>(&event)) retries.push_back(*retry);
    const auto* played = std::get_if<Played>(&event);
    if (played == nullptr) return;
    const Duration born = played->segment.born.time_since_epoch();
    if (ages.empty()) first_played_ = time;
    ages[played->segment.id] = time - born;
    oldest_allowed = std::max(oldest_allowed, time - born + (played->latest - now()));
    if (pace_.glitch({born, time - born, time < first_played_ + lab::kCatchUp})) ++glitches;
  }

  Duration frame_;
  SegmentId end_ = -1;
  std::multimap<Duration, Segment> arrivals_;
  lab::Pace pace_;
  Duration first_played_{};
};

}  // namespace mixcast
