#include "protocol/mesh/viewer.h"

#include "protocol/mesh/neighbors/poll.h"
#include "protocol/mesh/tuning.h"

namespace mixcast {
namespace {

// Room beside the neighbors for handshakes, and for hosts that are being tried out. A crowd dials the few who
// have the stream, and a caller that finds the table full loses 200 ms or more.
constexpr int kMaxLinks = kViewerSeats + 28;
constexpr std::size_t kMaxSamples = 256;
// An early repair cannot wait for the tick. Datagrams come about this often, so it takes no timer.
constexpr Duration kEarlyPlan = 5ms;
constexpr Duration kClockSlack = 500ms;
// After an outage, every tree grows again from its root. Until it has, all places look sold out.
constexpr Duration kRegrowth = 3s;
constexpr Duration kBan = 24h;
// Silence, unlike poison, can have an honest cause.
constexpr Duration kShun = 2min;

Seed link_seed(const Crypto& crypto, const ViewerConfig& config, const Seed& seed) {
  const Seed derived = crypto.derive(seed, "links");
  return config.conduct != nullptr ? config.conduct->choose_key(crypto, config.channel, derived) : derived;
}

}  // namespace

Viewer::Viewer(Instant now, const Crypto& crypto, ViewerConfig config, const Seed& seed)
    : stopwatch_(config.stopwatch),
      random_(derive_random(crypto, seed, "choices")),
      neighbors_(crypto,
                 {config.channel, config.relay_uplink ? server_links(*config.relay_uplink) : kMaxLinks,
                  config.link_secret, config.held_back != nullptr},
                 config.relay_uplink ? INT_MAX : kViewerSeats, link_seed(crypto, config, seed)),
      policy_(config.relay_uplink.has_value()),
      exchange_(crypto, neighbors_, store_, policy_,
                {.known_uplink = config.relay_uplink,
                 .max_upload = config.max_upload,
                 .add_orders = [this](auto&&... arguments) { add_orders(arguments...); },
                 .conduct = std::move(config.conduct),
                 .held_back = std::move(config.held_back)},
                seed),
      trackers_(now, crypto, config.channel, config.trackers, neighbors_.self(),
                crypto.derive(seed, "trackers")),
      assembler_({crypto, config.channel, config.omit_media}, store_),
      lanes_(neighbors_, store_, exchange_, policy_, random_),
      fetcher_(neighbors_, store_, exchange_.solver(), lanes_, assembler_),
      scout_(neighbors_, store_, exchange_, policy_, lanes_, trackers_, random_),
      succession_(neighbors_, exchange_.supplier(), policy_, lanes_, trackers_),
      playback_(now - config.startup, store_, events_),
      joiner_(now, store_, neighbors_.all(), playback_, exchange_.in_browser()),
      reporter_(now, neighbors_, store_, exchange_, lanes_, playback_, trackers_,
                config.relay_uplink.has_value()),
      next_tick_(now) {
  playback_.set_least_delay(config.least_delay);
  playback_.set_most_delay(config.most_delay);
  trackers_.set_ticket(std::move(config.ticket));
  if (exchange_.in_browser()) trackers_.keep_to_one_tracker(now);
}

void Viewer::handle_datagram(Instant now, const Datagram& datagram) {
  if (stopping_) return;
  if (is_tracker_datagram(datagram.bytes)) {
    const auto& beacon = trackers_.beacon();
    trackers_.set_beside_origin(beacon && beacon->term != 0 && neighbors_.find(beacon->origin) != nullptr);
    trackers_.handle_datagram(now, datagram);
    joiner_.note_tracker(now, trackers_.last_round_trip(), trackers_.last_unanswered());
    return handle_tracker_news(now);
  }
  wire::Packet packet;
  if (const Neighbor* from = exchange_.receive(now, datagram, packet)) {
    joiner_.note_datagram(datagram.arrived, from->path.liveness().queued());
    for (const wire::Message& message : packet.messages) handle_message(now, *from, message);
  }
  for (const PeerId culprit : assembler_.take_convicted()) ban(now, culprit);
  if (now >= playback_.next_due()) play(now);
  schedule_due_ = schedule_due_ || (store_.headroom().hedging && now - scheduled_ > kEarlyPlan);
}

void Viewer::handle_whole(Instant now, Body body) {
  const auto clock = trackers_.event_time(now);
  if (!clock || stopping_ || *clock - body.born() > kMaxDelay) return;
  const Instant born = now - (*clock - body.born());
  const auto outcome = assembler_.take_whole(now, std::move(body), born);
  if (outcome.start_over) lanes_.start_over(now);
  if (!outcome.verified) return;
  fetcher_.note_verified(now, *outcome.segment);
  exchange_.release(now, *outcome.segment);
  handle_verified(now, *outcome.segment, {});
}

void Viewer::handle_wakeup(Instant now) {
  if (!stopping_ && now >= next_tick_) tick(now);
}

void Viewer::handle_stop(Instant now) {
  leave_at_ = std::min(leave_at_, now + tuning::kEvictionGrace);
  policy_.retire();
  trackers_.leave(now);
  tick(now);
}

std::optional<Transmit> Viewer::poll_transmit(Instant now, ByteSpan buffer) {
  // Once for all the datagrams that came together, so that a host that is behind plans less, not more.
  if (schedule_due_) schedule(now, situation(now));
  if (const auto transmit = trackers_.poll_transmit(now, buffer)) {
    exchange_.note_sent(now, *transmit);
    return transmit;
  }
  if (const auto transmit = exchange_.poll_transmit(now, buffer)) {
    trackers_.note_sent(now, transmit->to);
    return transmit;
  }
  finished_ = stopping_;
  return std::nullopt;
}

Instant Viewer::next_wakeup() const {
  return stopping_ ? kNever : std::min(next_tick_, exchange_.next_push());
}

std::optional<ViewerEvent> Viewer::poll_event() {
  if (events_.empty()) return std::nullopt;
  ViewerEvent event = std::move(events_.front());
  events_.pop_front();
  return event;
}

ViewerStats Viewer::take_stats() {
  ViewerStats stats = stats_;
  stats_.schedule_times.clear();
  stats_.convicts.clear();
  stats.coded_sent = exchange_.counters().coded_sent;
  stats.bytes_sent = exchange_.counters().bytes_sent;
  stats.control_bytes = exchange_.counters().control_bytes;
  stats.dropped = neighbors_.dropped() + trackers_.dropped();
  stats.poisoned = assembler_.poisoned();
  stats.played = playback_.played();
  stats.skipped = playback_.skipped();
  stats.open = trackers_.reach() == Reach::kOpen;
  stats.neighbors = neighbors_.size();
  stats.uplink = exchange_.uplink().capacity();
  stats.stream_rate = store_.stream_rate();
  stats.decode_age = store_.decode_age();
  stats.delay = playback_.playing() ? playback_.delay() : 0ms;
  stats.deserted_for = deserted_for(next_tick_);
  stats.ticket_flaw = trackers_.wallet().flaw();
  stats.entry.open = trackers_.beacon() && !trackers_.beacon()->tickets;
  if (const auto* secrets = trackers_.wallet().secrets()) stats.entry.issuer = secrets->issuer();
  stats.waiting = admission_.waits();
  stats.home_lane = lanes_.home();
  for (wire::Lane lane = 0; lane < wire::kLanes; ++lane) {
    const auto& current = lanes_[lane].current();
    const Neighbor* supplier = current ? neighbors_.find(current->supplier) : nullptr;
    LaneStats& out = stats.lanes.emplace_back(LaneStats{.receivers = exchange_.supplier().receivers(lane)});
    if (supplier == nullptr) continue;
    out.supplier = neighbors_.contact(*supplier).address;
    out.hops = static_cast<int>(current->path.size()) + 1;
    out.age = lanes_[lane].usual_age();
  }
  return stats;
}

void Viewer::handle_tracker_news(Instant now) {
  while (const auto news = trackers_.poll_news()) {
    if (const auto* candidates = std::get_if<Candidates>(&*news)) {
      for (const Contact& contact : candidates->contacts) introducers_.note(contact, candidates->tracker);
      scout_.handle_candidates(now, *candidates);
    } else if (const auto* introduction = std::get_if<Introduction>(&*news)) {
      neighbors_.punch(now, introduction->caller);
    } else if (const auto* verdicts = std::get_if<tracking::Verdicts>(&*news)) {
      exchange_.handle_verdicts(now, *verdicts);
    } else {
      playback_.announce_retry(now, std::get<RetryLater>(*news));
    }
  }
  if (!trackers_.beacon()) return;
  playback_.set_beacon(now, *trackers_.beacon());
  neighbors_.never_avoid(trackers_.beacon()->origin);
  exchange_.set_credentials(trackers_.beacon()->tickets, trackers_.wallet().pass(),
                            trackers_.event_time(now));
}

void Viewer::handle_message(Instant now, const Neighbor& from, const wire::Message& message) {
  if (const auto* packet = std::get_if<wire::Coded>(&message)) {
    handle_coded(now, from, *packet);
  } else if (const auto* status = std::get_if<wire::Status>(&message)) {
    handle_status(now, from, *status);
  } else if (const auto* refusal = std::get_if<wire::RepairRefusal>(&message)) {
    fetcher_.handle_refusal(now, from, refusal->segment);
    schedule_due_ = true;
  } else if (const auto* lead = std::get_if<wire::Lead>(&message)) {
    introducers_.note(lead->contact, neighbors_.contact(from).address);
    scout_.handle_lead(now, from, *lead);
  } else if (const auto* standby = std::get_if<wire::Standby>(&message)) {
    introducers_.note(standby->contact, neighbors_.contact(from).address);
    succession_.handle_standby(now, from, *standby);
  }
}

void Viewer::handle_coded(Instant now, const Neighbor& from, const wire::Coded& packet) {
  ++stats_.coded_received;
  ++stats_.coded_redundant;
  if (!packet.lane) ++stats_.coded_repairs;
  const bool ordered =
      packet.lane ? lanes_[*packet.lane].expects(now, from.id) : fetcher_.ordered(packet.header.id, from.id);
  const auto born = birth_of(now, packet.header);
  if (!ordered || !born) return;

  const auto outcome = assembler_.take(
      now, packet, {*born, from.peer, from.peer == trackers_.beacon()->origin, trackers_.event_time(*born)});
  if (outcome.start_over) lanes_.start_over(now);
  if (outcome.segment == nullptr) return;

  HeldSegment& segment = *outcome.segment;
  if (outcome.useful) --stats_.coded_redundant;
  neighbors_.note_delivery(from);
  if (outcome.first && packet.header.id >= joiner_.live_edge()) lanes_.note_segment(segment);
  if (packet.lane) lanes_.note_packet(now, from.id, *packet.lane, segment);
  fetcher_.note_packet(now, from.id, packet, outcome);
  exchange_.release(now, segment);
  if (outcome.verified) handle_verified(now, segment, packet);
  schedule_due_ = schedule_due_ || !packet.lane || outcome.purged || (!segment.body() && !outcome.useful);
}

void Viewer::handle_status(Instant now, const Neighbor& from, const wire::Status& status) {
  if (status.alarm > assembler_.alarm().left(now)) assembler_.hear_alarm(now, polled_alarm(neighbors_.all()));
  if (!trackers_.beacon()) return;
  lanes_.handle_status(now, from, status, trackers_.beacon()->origin);
  if (!status.grants.empty() || from.has_stream())
    store_.hear_pace(status.offer.stream_rate, status.offer.interval);
  joiner_.note_holdings(now, from);
  fetcher_.note_holdings(now, from, situation(now));
  schedule_due_ = schedule_due_ || lanes_.any_urgent(now) || joiner_.first_wanted() < joiner_.live_edge();
}

void Viewer::handle_verified(Instant now, const HeldSegment& segment, const wire::Coded& last) {
  trackers_.note_birth(now, segment.body()->born());
  if (segment.header().size != 0) trackers_.keep_receipt(segment.body()->receipt(trackers_.crypto()));
  const Duration flight = last.lane ? lanes_[*last.lane].usual_age() : store_.decode_age();
  if (segment.header().size != 0)
    events_.emplace_back(Decoded{segment.header().id, flight, last.holdup, now - segment.born()});
  joiner_.note_verified(now, segment);
  if (segment.header().id == playback_.cursor() || joiner_.state() != Joiner::State::kPlaying) play(now);
}

void Viewer::add_orders(Instant now, NeighborId to, wire::Status& status) const {
  lanes_.add_orders(to, status);
  status.offer.captive = captive();
  status.offer.isolated = scout_.isolated();
  status.offer.plays = playback_.playing();
  status.offer.full = neighbors_.full();
  status.offer.peak_age = playback_.jitter_buffer().peak();
  status.alarm = assembler_.alarm().left(now);
}

void Viewer::ban(Instant now, PeerId culprit) {
  ++stats_.banned;
  exchange_.note_cheat(now);
  const Neighbor* neighbor = neighbors_.find(culprit);
  if (neighbor != nullptr && stats_.convicts.size() < kMaxSamples)
    stats_.convicts.push_back(neighbors_.contact(*neighbor).address);
  neighbors_.avoid(now, culprit, kBan);
}

void Viewer::shun_liars(Instant now) {
  for (wire::Lane lane = 0; lane < wire::kLanes; ++lane) {
    const Neighbor* liar = lanes_[lane].liar(neighbors_, store_);
    if (liar == nullptr || liar->peer == trackers_.beacon()->origin) continue;
    neighbors_.avoid(now, liar->peer, kShun);
    exchange_.note_cheat(now);
  }
}

void Viewer::tick(Instant now) {
  next_tick_ = now + tuning::kTick;
  if (leave_at_ != kNever) return hand_over(now);
  if (now >= trackers_.next_wakeup()) trackers_.handle_wakeup(now);
  handle_tracker_news(now);
  admit(now);
  joiner_.note_supply(exchange_.stream_in_reach(now), lanes_.supplied() || backing_.carries);
  play(now);
  playback_.break_silence(now, hindrance(now));

  store_.drop_expired(now);
  store_.set_lean(lanes_.lean());
  exchange_.tick(now);
  assembler_.tick(now);
  shun_liars(now);
  const Situation situation = this->situation(now);
  lanes_.tick(now, situation);
  if (situation.playing && neighbors_.full()) lanes_.make_room(now, fetcher_.arrears(now, situation));
  schedule(now, situation);
  scout_.tick(now, situation);
  succession_.tick(now);
  reporter_.tick(now, joiner_.state() == Joiner::State::kSuspended, backing_.claim);
}

// A captive viewer is not shed: its lanes are sold out long before the mesh is short of upload.
void Viewer::admit(Instant now) {
  const bool judged = admission_.waits() ? exchange_.stream_in_reach(now) : exchange_.stream_moves(now);
  if (playback_.playing() && (!judged || exchange_.stream_stands(now))) regrown_ = now + kRegrowth;
  if (judged && now - neighbors_.heard() < tuning::kStatusPeriod && !policy_.is_relay() &&
      ((!captive() && now >= regrown_) || admission_.waits()))
    admission_.update(now,
                      outlook_of(now, neighbors_, store_, exchange_.supplier(), lanes_, backing_.carries));
  else
    admission_.excuse(!judged);
  joiner_.suspend(admission_.waits() && !backing_.works);
  if (admission_.waits()) fetcher_.clear();
  if (joiner_.state() != Joiner::State::kSuspended) return;
  store_.forget_holdings();
  store_.drop_born_before(now - tuning::kLease);
}

void Viewer::play(Instant now) {
  const auto clock = trackers_.event_time(now);
  if (!clock || !trackers_.beacon() || leave_at_ != kNever) return;
  playback_.set_clock_doubt(trackers_.clock_doubt(now));
  joiner_.advance(now);
  playback_.advance(now, *clock);
}

// A viewer that is told to stop relays on for a moment, until its receivers have moved without a gap.
void Viewer::hand_over(Instant now) {
  exchange_.tick(now);
  lanes_.tick(now, situation(now));
  succession_.tick(now);
  if (now < leave_at_ && exchange_.supplier().booked() > 0 && !playback_.ended()) return;
  stopping_ = true;
  exchange_.leave();
}

void Viewer::schedule(Instant now, const Situation& situation) {
  schedule_due_ = false;
  scheduled_ = now;
  if (!trackers_.beacon() || !exchange_.passes().ready() || leave_at_ != kNever) return;
  const Duration began = stopwatch_ != nullptr ? stopwatch_() : 0ms;
  const bool moved_lanes = lanes_.plan(now, situation);
  const bool repaired = !admission_.waits() && fetcher_.plan(now, situation);
  if ((moved_lanes || repaired) && stopwatch_ != nullptr && stats_.schedule_times.size() < kMaxSamples) {
    stats_.schedule_times.push_back(stopwatch_() - began);
  }
}

// Why nothing plays.
std::string_view Viewer::hindrance(Instant now) const {
  if (const auto flaw = trackers_.wallet().flaw()) return reason_for(*flaw);
  if (const auto& mismatch = trackers_.version_mismatch()) return *mismatch;
  // A busy tracker makes a joiner wait for seconds before it may ask again.
  const bool told_to_wait = store_.last_verified() == kLongAgo && trackers_.last_unanswered() == kNever;
  if (deserted_for(now) > tuning::kLongestHiccup && !exchange_.stream_in_reach(now) && !told_to_wait)
    return "no tracker answers: the event may be over, or this machine offline";
  if (neighbors_.size() == 0) return "no neighbor answers";
  if (!exchange_.stream_in_reach(now)) return "no video yet: the event has not started, or is interrupted";
  if (captive() && lanes_.any_urgent(now))
    return "this network can reach only viewers with an open port, and those have no upload to spare";
  if (admission_.waits()) return "the audience has too little upload for everyone: waiting for a place";
  return lanes_.any_urgent(now) ? "the neighbors have no upload to spare" : "waiting for a keyframe";
}

// For how long there has been neither video nor a tracker's word, after there once was.
Duration Viewer::deserted_for(Instant now) const {
  return std::min(trackers_.silence(now), now - store_.last_verified());
}

Situation Viewer::situation(Instant now) const {
  return {.deadline = playback_.deadline(),
          .playout = playback_.delay(),
          .playing = playback_.playing(),
          .in_step = playback_.in_step(),
          .waited = joiner_.waited(),
          .wary = assembler_.alarm().on(now) || !exchange_.mixes(),
          .first_wanted = joiner_.first_repaired(),
          .live_edge = joiner_.live_edge(),
          .duty = succession_.duty(now),
          .captive = captive(),
          .admission = admission_.state()};
}

// None if no segment that is still of use can have such a header.
std::optional<Instant> Viewer::birth_of(Instant now, const wire::SegmentHeader& header) const {
  const auto clock = trackers_.event_time(now);
  if (!clock || store_.has_expired(header.id)) return std::nullopt;
  const std::int64_t clock_ms = clock->time_since_epoch() / 1ms;
  const Duration age = static_cast<std::int16_t>(clock_ms - header.born_ms) * 1ms;
  const Duration live = std::max(playback_.deadline(), playback_.playing() ? 0ms : Playback::kLongestWait);
  const Duration oldest = header.id < joiner_.live_edge() ? kMaxDelay : live;
  // If our clock is slow, segments seem to come from the future, and their births set it right.
  const Duration slack = kClockSlack + std::min(trackers_.clock_doubt(now), kMaxDelay);
  if (age < -slack || age > oldest + tuning::kOverdue) return std::nullopt;
  return now - age;
}

}  // namespace mixcast
