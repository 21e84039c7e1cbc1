#include "protocol/mesh/origin.h"

#include "protocol/mesh/neighbors/poll.h"
#include "protocol/mesh/tuning.h"

namespace mixcast {
namespace {

// A large segment often loses a packet, so it always gets spares.
constexpr int kBlocksPerSpare = 30;
// Of the audience. For no more than these, all others would pay more for small rows than browsers save.
constexpr double kFewBrowsers = 0.05;
// Long enough to span keyframes, short enough to follow an encoder's swings.
constexpr Duration kRateWindow = 4s;
// A shorter window reads up to a third too high, for the keyframe at its start.
constexpr Duration kFairWindow = 2s;
// Time for a visitor to place an order.
constexpr Duration kVisit = 2s;
// For a segment to reach viewers, if upload is ample.
constexpr Duration kFlight = 200ms;

wire::SegmentHeader header_of(const Segment& segment, const Dealing& dealing) {
  wire::SegmentHeader header{.id = segment.id,
                             .size = static_cast<std::uint16_t>(segment.size),
                             .born_ms = static_cast<std::uint16_t>(segment.born.time_since_epoch() / 1ms),
                             .first_lane = dealing.first_lane,
                             .keyframe = segment.keyframe,
                             .small_rows = dealing.small_rows};
  header.spares =
      std::clamp<int>(shape_of(header).blocks / kBlocksPerSpare, dealing.spare ? 1 : 0, wire::kMaxSpares);
  return header;
}

}  // namespace

Origin::Origin(Instant now, const Crypto& crypto, OriginConfig config, const Seed& seed)
    : on_signed_(std::move(config.on_signed)),
      key_(config.event.key),
      channel_{crypto, key_.channel, config.omit_media},
      fixed_delay_(config.event.delay),
      delay_(config.event.delay.value_or(kMaxDelay)),
      neighbors_(crypto, {key_.channel, server_links(config.uplink)}, INT_MAX, crypto.derive(seed, "links")),
      exchange_(crypto, neighbors_, store_, policy_,
                {.known_uplink = config.uplink, .relays = std::move(config.relays)}, seed),
      announcer_(now, crypto, std::move(config.event), neighbors_.self(), crypto.derive(seed, "announcer")),
      known_uplink_(config.uplink),
      next_tick_(now) {
  for (wire::Lane lane = 0; lane < wire::kLanes; ++lane) exchange_.set_feed(lane, {.age = 0ms});
  exchange_.set_credentials(announcer_.ticket_keys(), announcer_.pass(), std::nullopt);
}

Instant Origin::next_number_at() const {
  if (!ready() || announcer_.has_lost()) return kNever;
  const EventTime next = time_of(next_number() + 1, announcer_.term());
  return Instant{next - announcer_.event_time(Instant{})};
}

Segment Origin::number(Cut cut) {
  MIXCAST_CHECK(ready() && cut.size <= kMaxSegmentBytes);
  last_number_ = next_number();
  // The parts of one frame get births of their own, so that a takeover can be placed between them.
  // They never fall: viewers ban whoever passes on a higher number with an earlier birth.
  last_born_ = std::max(announcer_.event_time(cut.born), last_born_ + 1us);
  if (const Duration waited = last_born_ - announcer_.event_time(cut.born); waited >= Dealing::kWaitingStep)
    waited_[last_number_] = waited;
  return {.id = last_number_,
          .born = last_born_,
          .keyframe = cut.keyframe,
          .size = cut.size,
          .media = std::move(cut.media),
          .source = cut.source};
}

std::optional<Dealing> Origin::publish(Instant now, const Segment& segment) {
  ++published_;
  stream_rate_ = measure_rate(segment);
  waited_.erase(waited_.begin(), waited_.lower_bound(segment.id));
  if (withheld_until_ && segment.keyframe && segment.born > *withheld_until_ && !awaits_roots(now)) {
    withheld_until_.reset();
    policy_.expect_roots(now);
  }
  if (withheld_until_ || announcer_.event_time(now) - segment.born >= oldest_pushed()) return std::nullopt;
  const Dealing dealing = deal(now, segment);
  spread(now, segment, dealing);
  return dealing;
}

void Origin::follow(Instant now, const Segment& segment) {
  if (!ready()) {
    stream_rate_ = measure_rate(segment);
    store_.hear_pace(stream_rate_, store_.interval());
  } else if (next_knock_ != kNever && segment.dealing) {
    spread(now, segment, *segment.dealing);
  }
}

void Origin::start_afresh(Instant birth, Instant patience_ends) {
  await_roots_until_ = patience_ends;
  withheld_until_ = announcer_.event_time(birth);
}

void Origin::retire(Instant now) {
  announcer_.retire();
  next_knock_ = now;
}

void Origin::end_event(Instant now) {
  if (!ready()) return handle_stop(now);
  const Segment marker = number({.born = now});
  spread(now, marker, deal(now, marker));
  announcer_.end_event(now, marker.id);
  stop_at_ = now + delay_ + 500ms;
}

void Origin::handle_datagram(Instant now, const Datagram& datagram) {
  if (stopping_) return;
  if (is_tracker_datagram(datagram.bytes)) {
    announcer_.handle_datagram(now, datagram);
    while (const auto caller = announcer_.poll_introduction()) neighbors_.punch(now, *caller);
    if (const auto verdicts = announcer_.poll_verdicts()) exchange_.handle_verdicts(now, *verdicts);
    return;
  }
  wire::Packet packet;
  const Neighbor* from = exchange_.receive(now, datagram, packet);
  if (from == nullptr) return;
  for (const wire::Message& message : packet.messages) {
    if (const auto* standby = std::get_if<wire::Standby>(&message))
      policy_.name_standby(*from, standby->contact.id);
  }
}

void Origin::handle_wakeup(Instant now) {
  if (stopping_) return;
  if (now >= stop_at_) return handle_stop(now);
  if (now >= announcer_.next_wakeup()) announcer_.handle_wakeup(now);
  if (now < next_tick_) return;
  next_tick_ = now + tuning::kTick;
  if (published_ == 0) recall_rate();
  exchange_.set_credentials(announcer_.ticket_keys(), announcer_.pass(),
                            ready() ? std::optional{announcer_.event_time(now)} : std::nullopt);
  store_.drop_expired(now);
  exchange_.tick(now);
  part_with_idlers(now);
  if (now >= next_knock_) knock_at_roots(now);
  if (auto statement = exchange_.poll_statement(now, {})) announcer_.state(now, std::move(*statement));
  announcer_.set_spare_lanes(exchange_.supplier().free_places());
}

void Origin::handle_stop(Instant /*now*/) {
  stopping_ = true;
  exchange_.leave();
}

std::optional<Transmit> Origin::poll_transmit(Instant now, ByteSpan buffer) {
  if (const auto transmit = announcer_.poll_transmit(now, buffer)) {
    exchange_.note_sent(now, *transmit);
    return transmit;
  }
  const auto transmit = exchange_.poll_transmit(now, buffer);
  finished_ = stopping_ && !transmit;
  return transmit;
}

Instant Origin::next_wakeup() const {
  return stopping_ ? kNever : std::min({next_tick_, announcer_.next_wakeup(), exchange_.next_push()});
}

std::optional<std::string> Origin::poll_warning() {
  if (exchange_.uplink().capacity() >= known_uplink_ * 0.8) return announcer_.poll_warning();
  known_uplink_ = exchange_.uplink().capacity();
  return fmt::format(
      "the uplink carries less than --upload-kbps says, so the origin slows down to {:.0f} kbit/s",
      known_uplink_.to_kbps());
}

OriginStats Origin::stats() const {
  return {.published = published_,
          .coded_sent = exchange_.counters().coded_sent,
          .bytes_sent = exchange_.counters().bytes_sent,
          .dropped = neighbors_.dropped() + announcer_.dropped(),
          .neighbors = neighbors_.size(),
          .stream_rate = stream_rate_,
          .audience = announcer_.audience(next_tick_),
          .rival = announcer_.rival(next_tick_),
          .silent_trackers = announcer_.silent_trackers(next_tick_)};
}

SegmentId Origin::next_number() const { return std::max(last_number_ + 1, *announcer_.first_segment()); }

Dealing Origin::deal(Instant now, const Segment& segment) {
  const SegmentId expected =
      std::max(std::exchange(last_spread_, segment.id) + 1, *announcer_.first_segment());
  const auto audience = announcer_.audience(now);
  if (audience) small_rows_ = audience->browsers > audience->viewers * kFewBrowsers;
  policy_.set_has_browsers(small_rows_);
  exchange_.set_has_browsers(small_rows_);
  burst_ = burst_.next(segment.born - std::exchange(last_dealt_, segment.born), segment.size, stream_rate_);
  surplus_.update(now, burst_, lane_rate(stream_rate_, store_.interval()) * wire::kLanes,
                  stream_rate_ > Rate{} ? audience : std::nullopt);
  Dealing dealing{.first_lane = static_cast<std::uint8_t>(next_lane_),
                  .stream_rate = stream_rate_,
                  .resumes = segment.id > expected,
                  .headroom = surplus_.headroom(),
                  .small_rows = small_rows_};
  if (const auto waited = waited_.find(segment.id); waited != waited_.end())
    dealing.waited_steps = std::min<std::int64_t>(waited->second / Dealing::kWaitingStep, UINT8_MAX);
  dealing.spare = surplus_.take_spare(burst_, shape_of(header_of(segment, dealing)).blocks);
  next_lane_ = (next_lane_ + packets_dealt(header_of(segment, dealing))) % wire::kLanes;
  return dealing;
}

// After a restart, viewers know the stream's rate before we do. With it, all places are taken again by the
// time of the first segment.
void Origin::recall_rate() {
  const Rate rate = polled_rate(neighbors_.all());
  policy_.expect_rate(rate);
  rate_known_ = rate > Rate{};
}

Rate Origin::measure_rate(const Segment& segment) {
  recent_sizes_.emplace_back(segment.born, segment.size);
  while (segment.born - recent_sizes_.front().first > kRateWindow - 10ms) recent_sizes_.pop_front();
  const Duration span = segment.born - recent_sizes_.front().first;
  if (span < (rate_known_ ? kFairWindow : 300ms)) return stream_rate_;
  // After a pause of the source, the old rate is a better guess than a short window.
  rate_known_ = rate_known_ || span >= kFairWindow;
  // The two at the ends count half, or a short window would read high whenever both are keyframes.
  std::int64_t bytes = -static_cast<std::int64_t>(recent_sizes_.front().second + segment.size) / 2;
  for (const auto& [born, size] : recent_sizes_) bytes += static_cast<std::int64_t>(size);
  // Viewers book their uplinks by this figure, so it moves only when it must.
  const Rate rate = Rate::of(bytes, span);
  return rate > stream_rate_ * 1.03 || rate < stream_rate_ * 0.95 || span < kRateWindow - 100ms
             ? rate
             : stream_rate_;
}

void Origin::spread(Instant now, const Segment& segment, const Dealing& dealing) {
  const wire::SegmentHeader header = header_of(segment, dealing);
  HeldSegment* held = store_.add(now, channel_, header, now - (announcer_.event_time(now) - segment.born));
  if (held == nullptr) return;
  held->set_body(Body::sign(channel_, key_, header, segment, dealing));
  held->set_seals(seal_rows(channel_, key_, header, *held->body()));
  store_.note_verified(now, *held);
  exchange_.release(now, *held);
  if (on_signed_) on_signed_(*held->body());
}

// The age up to which a segment is pushed. Uplinks are usually booked nearly full, so a backlog holds up the
// live segments behind it for almost as long as it is old. A third of the delay is left for their flight, and
// no push queue keeps much more than a second. Below the floor, input is merely uneven.
//
// With upload to spare a backlog passes at once, and a fan would rather wait for it than lose the picture.
Duration Origin::oldest_pushed() const {
  const bool ample = exchange_.supplier().free_places() >= 2 * exchange_.supplier().booked();
  if (ample) return std::clamp<Duration>(std::max(delay_ * 2 / 3, delay_ - kFlight), 350ms, 2500ms);
  return std::clamp<Duration>(delay_ * 2 / 3, 350ms, 1s);
}

bool Origin::awaits_roots(Instant now) const {
  for (wire::Lane lane = 0; lane < wire::kLanes; ++lane) {
    if (now < await_roots_until_ && exchange_.supplier().receivers(lane) == 0) return true;
  }
  return false;
}

void Origin::knock_at_roots(Instant now) {
  next_knock_ = now + 2 * tuning::kTick;
  for (const Neighbor* root : neighbors_.all()) {
    if (root->served_lanes != 0) announcer_.send_to_trackers(neighbors_.contact(*root).address);
  }
}

void Origin::part_with_idlers(Instant now) {
  if (now < next_parting_) return;
  next_parting_ = now + kVisit / 10;
  const auto& all = neighbors_.all();
  std::vector<PeerId> standbys;
  for (const Neighbor* root : all) {
    if (const auto standby = policy_.standby_of(*root); standby && root->served_lanes != 0)
      standbys.push_back(*standby);
  }
  std::ranges::sort(standbys);
  for (std::size_t i = all.size(); i-- > 0;) {
    const bool idle = now - std::max(all[i]->opened, neighbors_.seats().until(all[i]->id)) > kVisit;
    if (idle && !std::ranges::binary_search(standbys, all[i]->peer)) neighbors_.part(*all[i]);
  }
}

}  // namespace mixcast
