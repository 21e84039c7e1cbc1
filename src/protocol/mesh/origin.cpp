#include "protocol/mesh/origin.h"

#include "protocol/mesh/tuning.h"

namespace mixcast {
namespace {

// For a segment to reach viewers, if upload is ample.
constexpr Duration kFlight = 200ms;

constexpr Duration kSteeringPeriod = 200ms;

// A Segment or a Version, as it goes out.
template <typename Carried>
Carried with_mark(Carried carried, const std::optional<ChunkMark>& mark) {
  if (!mark || carried.media.empty()) return carried;
  append_chunk_mark(carried.media, *mark);
  carried.size = carried.media.size();
  return carried;
}

bool is_transport_stream(const Segment& segment) {
  return !segment.media.empty() && segment.media.size() % kTsPacketBytes == 0 &&
         segment.media[0] == kTsSyncByte;
}

}  // namespace

Origin::Origin(Instant now, const Crypto& crypto, OriginConfig config, const Seed& seed)
    : on_signed_(std::move(config.on_signed)),
      key_(config.event.key),
      channel_{crypto, key_.channel, config.omit_media},
      fixed_delay_(config.event.delay),
      delay_(config.event.delay.value_or(kMaxDelay)),
      seed_(seed),
      table_(std::make_shared<LinkTable>(crypto, LinkConfig{key_.channel, server_links(config.uplink)},
                                         INT_MAX, crypto.derive(seed, "links"))),
      exchange_config_{.known_uplink = config.uplink,
                       .relays = std::move(config.relays),
                       .egress = std::make_shared<Egress>(config.uplink, std::nullopt)},
      announcer_(now, crypto, std::move(config.event), table_->links.self(),
                 crypto.derive(seed, "announcer")),
      known_uplink_(config.uplink),
      next_tick_(now) {
  add_swarm(kWholeStream);
}

void Origin::set_ladder(Instant now, const Ladder& ladder) {
  if (ladder == ladder_) return;
  MIXCAST_CHECK(ladder.size() >= ladder_.size() && ladder.size() <= kMaxRungs);
  if (!has_ladder()) std::exchange(swarms_, {}).front()->exchange().leave();
  while (swarms_.size() < ladder.size()) add_swarm(kTopRung + swarms_.size());
  ladder_ = ladder;
  steer(now);
}

// The mesh keeps half, however an encoder's rate rises.
void Origin::set_aside(Rate rate) {
  mesh_share_ = std::max(1 - rate.to_kbps() / known_uplink_.to_kbps(), 0.5);
  if (!has_ladder()) swarms_.front()->exchange().set_share(mesh_share_);
}

void Origin::add_swarm(Rung rung) {
  swarms_.push_back(
      std::make_unique<OriginSwarm>(channel_.in(rung), key_, table_, exchange_config_, seed_, on_signed_));
  swarms_.back()->exchange().set_measures(swarms_.size() == 1);
  swarms_.back()->exchange().set_credentials(announcer_.ticket_keys(), announcer_.pass(), std::nullopt);
}

Instant Origin::next_number_at() const {
  if (!ready() || announcer_.has_lost()) return kNever;
  const EventTime next = limit_reaches(next_number() + 1, announcer_.term());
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

std::optional<Dealing> Origin::publish(Instant now, const Segment& segment,
                                       std::span<const Version> versions) {
  ++published_;
  if (segment.keyframe) announcer_.note_keyframe();
  measure(segment, versions);
  waited_.erase(waited_.begin(), waited_.lower_bound(segment.id));
  if (withheld_until_ && segment.keyframe && segment.born > *withheld_until_ && !awaits_roots(now)) {
    withheld_until_.reset();
    go_on(now);
  }
  const bool withholds = withheld_until_ || announcer_.event_time(now) - segment.born >= oldest_pushed();
  announcer_.set_withholding(withholds);
  if (withholds) return std::nullopt;
  const auto waited = waited_.find(segment.id);
  const OriginSwarm::Context context = this->context(now, waited != waited_.end() ? waited->second : 0ms);
  const std::optional<ChunkMark> mark = is_transport_stream(segment) ? chunker_.mark(segment) : std::nullopt;
  if (!has_ladder()) {
    Dealing dealing = swarms_.front()->publish(now, with_mark(segment, mark), context);
    dealing.chunk = mark;
    return dealing;
  }
  for (std::size_t i = 0; i < std::min(versions.size(), swarms_.size()); ++i) {
    swarms_[i]->publish(now, segment, with_mark(versions[i], mark), context);
    // Its last segments may be cleared just as it retires, and must not wait for a next one.
    if (next_knock_ != kNever) swarms_[i]->flush(now, context);
  }
  return mark ? std::optional{Dealing{.chunk = mark}} : std::nullopt;
}

void Origin::measure(const Segment& segment, std::span<const Version> versions) {
  if (!has_ladder()) return swarms_.front()->measure(segment.born, segment.size);
  const bool has_video = std::ranges::any_of(versions, &Version::has_video);
  for (std::size_t i = 0; i < std::min(versions.size(), swarms_.size()); ++i) {
    swarms_[i]->measure(segment.born, versions[i].size);
    if (has_video) swarms_[i]->note_video(segment.born, versions[i].has_video);
  }
}

OriginSwarm::Context Origin::context(Instant now, Duration waited) const {
  return {announcer_.event_time(now), *announcer_.first_segment(), announcer_.audience(now), waited};
}

// Each rung gets as many copies out of the uplink as the others.
void Origin::steer(Instant now) {
  if (!has_ladder()) return;
  next_steering_ = now + kSteeringPeriod;
  const auto weight = [](const auto& swarm) { return std::max(swarm->stream_rate().to_kbps(), 100.0); };
  double total = 0;
  for (const auto& swarm : swarms_) total += weight(swarm);
  std::vector<Steering::Rendition> rungs;
  for (const auto& swarm : swarms_) {
    swarm->exchange().set_share(mesh_share_ * weight(swarm) / total);
    rungs.push_back({swarm->stream_rate(), egress().uplink.capacity() * (weight(swarm) / total),
                     swarm->live() && !is_audio(ladder_[rungs.size()]), swarm->rate_settled()});
  }
  const auto audience = announcer_.audience(now);
  Level level = steering_.update(now, rungs, audience ? audience->ladder : LadderCensus{});
  level.ladder = ladder_;
  announcer_.set_level(now, level);
}

void Origin::follow(Instant now, const Segment& segment) {
  if (!ready() && !segment.dealing && is_transport_stream(segment)) std::ignore = chunker_.mark(segment);
  if (has_ladder()) return;
  if (!ready()) {
    measure(segment, {});
    swarms_.front()->expect_stream();
  } else if (next_knock_ != kNever && segment.dealing) {
    swarms_.front()->spread(now, announcer_.event_time(now), with_mark(segment, segment.dealing->chunk),
                            *segment.dealing);
  }
}

std::vector<Bytes> Origin::take_piece_notes() {
  std::vector<Bytes> notes;
  for (const auto& swarm : swarms_)
    std::ranges::transform(swarm->take_notes(), std::back_inserter(notes), &PieceNote::encode);
  return notes;
}

void Origin::handle_piece_note(Instant now, ByteView encoded) {
  auto note = PieceNote::decode(encoded);
  if (!note || note->rung == kWholeStream || note->rung > ladder_.size()) return;
  OriginSwarm& swarm = swarm_for(note->rung);
  // The predecessor's last note takes another path than the news that it has stepped down, and may be slower.
  if (!ready() || (published_ == 0 && next_knock_ == kNever)) {
    swarm.stand_by(std::move(*note));
  } else if (next_knock_ != kNever) {
    swarm.pass_on(now, announcer_.event_time(now), *note);
  }
}

void Origin::start_afresh(Instant birth, Instant patience_ends) {
  await_roots_until_ = patience_ends;
  withheld_until_ = announcer_.event_time(birth);
}

void Origin::retire(Instant now) {
  for (const auto& swarm : swarms_) {
    if (ready()) swarm->flush(now, context(now));
  }
  announcer_.retire();
  next_knock_ = now;
}

void Origin::end_event(Instant now) {
  if (!ready()) return handle_stop(now);
  const Segment marker = number({.born = now});
  for (const auto& swarm : swarms_) swarm->end(now, marker, context(now));
  announcer_.end_event(now, marker.id);
  stop_at_ = now + delay_ + 500ms;
}

void Origin::handle_datagram(Instant now, const Datagram& datagram) {
  if (stopping_) return;
  if (is_tracker_datagram(datagram.bytes)) {
    announcer_.handle_datagram(now, datagram);
    while (const auto caller = announcer_.poll_introduction()) table_->links.punch(now, *caller);
    const auto verdicts = announcer_.poll_verdicts();
    if (verdicts && swarm_for(verdicts->rung).rung() == verdicts->rung)
      swarm_for(verdicts->rung).exchange().handle_verdicts(now, *verdicts);
    return;
  }
  swarm_for(rung_of(datagram)).handle_datagram(now, datagram);
}

OriginSwarm& Origin::swarm_for(std::optional<Rung> rung) const {
  return *swarms_[rung >= kTopRung && rung <= swarms_.size() ? *rung - kTopRung : 0];
}

void Origin::handle_wakeup(Instant now) {
  if (stopping_) return;
  if (now >= stop_at_) return handle_stop(now);
  if (now >= announcer_.next_wakeup()) announcer_.handle_wakeup(now);
  if (now < next_tick_) return;
  next_tick_ = now + tuning::kTick;
  if (now >= next_steering_) steer(now);
  int spare_lanes = INT_MAX;
  for (const auto& swarm : swarms_) {
    if (published_ == 0) swarm->recall_rate();
    swarm->exchange().set_credentials(announcer_.ticket_keys(), announcer_.pass(),
                                      ready() ? std::optional{announcer_.event_time(now)} : std::nullopt);
    if (has_ladder() && ready()) swarm->push_pieces(now, context(now));
    swarm->tick(now);
    if (auto statement = swarm->exchange().poll_statement(now, {})) {
      statement->rung = swarm->rung();
      announcer_.state(now, std::move(*statement));
    }
    // Trackers send everybody in a rung with few viewers here anyway.
    spare_lanes = std::min(spare_lanes, swarm->exchange().supplier().free_places());
  }
  if (now >= next_knock_) knock_at_roots(now);
  announcer_.set_spare_lanes(spare_lanes);
}

void Origin::handle_stop(Instant /*now*/) {
  stopping_ = true;
  for (const auto& swarm : swarms_) swarm->exchange().leave();
}

std::optional<Transmit> Origin::poll_transmit(Instant now, ByteSpan buffer) {
  if (const auto transmit = announcer_.poll_transmit(now, buffer)) {
    swarms_.front()->exchange().note_sent(now, *transmit);
    return transmit;
  }
  std::optional<Transmit> transmit;
  for (std::size_t tried = 0; !transmit && tried < swarms_.size(); ++tried)
    transmit = swarms_[turn_++ % swarms_.size()]->exchange().poll_transmit(now, buffer);
  finished_ = stopping_ && !transmit;
  return transmit;
}

Instant Origin::next_wakeup() const {
  Instant next = std::min(next_tick_, announcer_.next_wakeup());
  for (const auto& swarm : swarms_) next = std::min(next, swarm->exchange().next_push());
  return stopping_ ? kNever : next;
}

std::optional<std::string> Origin::poll_warning() {
  if (egress().uplink.line() >= known_uplink_ * 0.8) return announcer_.poll_warning();
  known_uplink_ = egress().uplink.line();
  return fmt::format(
      "the uplink carries less than --upload-kbps says, so the origin slows down to {:.0f} kbit/s",
      known_uplink_.to_kbps());
}

OriginStats Origin::stats() const {
  int neighbors = 0;
  Rate rate;
  for (const auto& swarm : swarms_) {
    neighbors += swarm->neighbors().size();
    rate.bits_per_second += swarm->stream_rate().bits_per_second;
  }
  return {.published = published_,
          .coded_sent = egress().counters.coded_sent,
          .bytes_sent = egress().counters.bytes_sent,
          .dropped = swarms_.front()->neighbors().dropped() + announcer_.dropped(),
          .neighbors = neighbors,
          .stream_rate = rate,
          .audience = announcer_.audience(next_tick_),
          .rival = announcer_.rival(next_tick_),
          .silent_trackers = announcer_.silent_trackers(next_tick_)};
}

SegmentId Origin::next_number() const { return std::max(last_number_ + 1, *announcer_.first_segment()); }

// The age up to which a segment is pushed. Uplinks are usually booked nearly full, so a backlog holds up the
// live segments behind it for almost as long as it is old. A third of the delay is left for their flight, and
// no push queue keeps much more than a second. Below the floor, input is merely uneven.
//
// With upload to spare a backlog passes at once, and a fan would rather wait for it than lose the picture.
Duration Origin::oldest_pushed() const {
  const bool ample = std::ranges::all_of(swarms_, [](const auto& swarm) {
    return swarm->exchange().supplier().free_places() >= 2 * swarm->exchange().supplier().booked();
  });
  if (ample) return std::clamp<Duration>(std::max(delay_ * 2 / 3, delay_ - kFlight), 350ms, 2500ms);
  return std::clamp<Duration>(delay_ * 2 / 3, 350ms, 1s);
}

bool Origin::awaits_roots(Instant now) const {
  return now < await_roots_until_ && std::ranges::none_of(swarms_, &OriginSwarm::has_roots);
}

void Origin::knock_at_roots(Instant now) {
  next_knock_ = now + 2 * tuning::kTick;
  for (const auto& swarm : swarms_) {
    for (const Neighbor* root : swarm->neighbors().all()) {
      if (root->served_lanes != 0) announcer_.send_to_trackers(swarm->neighbors().contact(*root).address);
    }
  }
}

}  // namespace mixcast
