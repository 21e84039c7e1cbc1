#include "protocol/mesh/viewer.h"

#include "protocol/mesh/tuning.h"

namespace mixcast {
namespace {

// Room beside the neighbors for handshakes, and for hosts that are being tried out. A crowd dials the few who
// have the stream, and a caller that finds the table full loses 200 ms or more.
constexpr int kMaxLinks = kViewerSeats + 28;
// Behind edges, pages play this far behind, and take their time over what they relay.
constexpr Duration kDelayAmongPages = 2500ms;

Seed link_seed(const Crypto& crypto, const ViewerConfig& config, const Seed& seed) {
  const Seed derived = crypto.derive(seed, "links");
  return config.conduct != nullptr ? config.conduct->choose_key(crypto, config.channel, derived) : derived;
}

Swarm::Host host_of(Instant now, const Crypto& crypto, ViewerConfig& config, const Seed& seed) {
  const LinkConfig links{config.channel, config.relay_uplink ? server_links(*config.relay_uplink) : kMaxLinks,
                         config.link_secret, config.transport->connects, config.relay_uplink.has_value()};
  auto table = std::make_shared<LinkTable>(crypto, links, config.relay_uplink ? INT_MAX : kViewerSeats,
                                           link_seed(crypto, config, seed), *config.transport);
  return {.channel = {crypto, config.channel, config.omit_media},
          .seed = seed,
          .stopwatch = config.stopwatch,
          .wants_seals = config.wants_seals,
          .random = derive_random(crypto, seed, "choices"),
          .table = table,
          .exchange = {.known_uplink = config.relay_uplink,
                       .conduct = std::move(config.conduct),
                       .egress = std::make_shared<Egress>(config.relay_uplink, config.max_upload,
                                                          *config.transport)},
          .trackers = TrackerClient{now, crypto, config.channel, config.trackers, table->links.self(),
                                    crypto.derive(seed, "trackers")}};
}

}  // namespace

Viewer::Viewer(Instant now, const Crypto& crypto, ViewerConfig config, const Seed& seed)
    : host_(host_of(now, crypto, config, seed)),
      swarms_(host_, *this, std::move(config.rung), config.all_rungs),
      playback_(now - config.startup, store(), events_),
      joiner_(now, store(), neighbors().all(), playback_, *config.transport),
      reporter_(now, config.startup, playback_, trackers_, config.relay_uplink.has_value(),
                host_.exchange.conduct.get()),
      on_verified_(std::move(config.on_verified)),
      next_tick_(now) {
  playback_.set_least_delay(config.least_delay);
  playback_.set_most_delay(config.most_delay);
  trackers_.set_presence(
      {.relay = config.relay_uplink.has_value(), .reports_elsewhere = config.reports_elsewhere});
  reporter_.set_reports_elsewhere(config.reports_elsewhere);
  if (!config.relay_uplink) trackers_.set_lan_port(config.lan_port);
  trackers_.set_ticket(std::move(config.ticket));
  if (config.transport->connects) trackers_.keep_to_one_tracker(now);
}

void Viewer::handle_datagram(Instant now, const Datagram& datagram) {
  if (stopping_) return;
  if (is_tracker_datagram(datagram.bytes)) {
    const auto& beacon = trackers_.beacon();
    trackers_.set_beside_origin(beacon && beacon->term != 0 &&
                                swarms_.watched().neighbors().find(beacon->origin) != nullptr);
    trackers_.handle_datagram(now, datagram);
    joiner_.note_tracker(now, trackers_.last_round_trip(), trackers_.last_unanswered());
    return handle_tracker_news(now);
  }
  swarms_.handle_datagram(now, datagram);
  if (now >= playback_.next_due()) play(now);
}

void Viewer::handle_whole(Instant now, Body body) {
  Swarm* swarm = swarms_.find(body.rung());
  if (!stopping_ && swarm != nullptr) swarm->handle_whole(now, std::move(body));
}

void Viewer::handle_wakeup(Instant now) {
  if (!stopping_ && now >= next_tick_) tick(now);
}

void Viewer::handle_stop(Instant now) {
  leave_at_ = std::min(leave_at_, now + tuning::kEvictionGrace);
  for (Swarm* swarm : swarms_.all()) swarm->retire();
  trackers_.leave(now);
  tick(now);
}

std::optional<Transmit> Viewer::poll_transmit(Instant now, ByteSpan buffer) {
  for (Swarm* swarm : swarms_.all()) swarm->schedule_if_due(now);
  if (const auto transmit = trackers_.poll_transmit(now, buffer)) {
    swarms_.watched().exchange().note_sent(now, *transmit);
    return transmit;
  }
  // All rungs have their keyframes at once, and the last in turn does the waiting, at every hop. In a shard
  // that must be the highest, since its viewers can step down (journal/a-full-edge.md).
  for (auto left = swarms_.all(); !left.empty();) {
    const bool by_rung = left.size() > 1 && trackers_.edge();
    const auto next = by_rung ? std::ranges::max_element(left, {}, &Swarm::rung) : left.begin();
    const auto transmit = (*next)->exchange().poll_transmit(now, buffer);
    left.erase(next);
    if (!transmit) continue;
    trackers_.note_sent(now, transmit->to);
    return transmit;
  }
  finished_ = stopping_;
  return std::nullopt;
}

Instant Viewer::next_wakeup() const {
  Instant next = next_tick_;
  for (Swarm* swarm : swarms_.all()) next = std::min(next, swarm->exchange().next_push());
  return stopping_ ? kNever : next;
}

std::optional<ViewerEvent> Viewer::poll_event() {
  if (events_.empty()) return std::nullopt;
  ViewerEvent event = std::move(events_.front());
  events_.pop_front();
  reporter_.note(event);
  return event;
}

ViewerStats Viewer::take_stats() {
  ViewerStats stats = host_.stats;
  host_.stats.schedule_times.clear();
  host_.stats.convicts.clear();
  stats.coded_sent = swarms_.watched().exchange().counters().coded_sent;
  stats.bytes_sent = swarms_.watched().exchange().counters().bytes_sent;
  stats.control_bytes = swarms_.watched().exchange().counters().control_bytes;
  stats.dropped = swarms_.watched().neighbors().dropped() + trackers_.dropped();
  stats.played = playback_.segments_played();
  stats.skipped = playback_.skipped();
  stats.open = trackers_.reach() == Reach::kOpen;
  stats.neighbors = swarms_.watched().neighbors().size();
  stats.uplink = swarms_.watched().exchange().uplink().capacity();
  stats.stream_rate = store().stream_rate();
  stats.decode_age = store().decode_age();
  stats.delay = playback_.playing() ? playback_.delay() : 0ms;
  stats.deserted_for = deserted_for(next_tick_);
  stats.ticket_flaw = trackers_.wallet().flaw();
  stats.entry.open = trackers_.beacon() && !trackers_.beacon()->tickets;
  if (const auto* secrets = trackers_.wallet().secrets()) stats.entry.issuer = secrets->issuer();
  swarms_.watched().describe(stats);
  return stats;
}

void Viewer::handle_tracker_news(Instant now) {
  if (leave_at_ == kNever) steer(now);
  host_.table->edges.set_own(trackers_.edge() ? std::optional{trackers_.edge()->id} : std::nullopt);
  while (const auto news = trackers_.poll_news()) {
    if (const auto* candidates = std::get_if<Candidates>(&*news)) {
      for (const Contact& contact : candidates->contacts)
        host_.introducers.note(contact, candidates->tracker);
      if (Swarm* swarm = swarms_.find(candidates->rung)) swarm->handle_candidates(now, *candidates);
    } else if (const auto* introduction = std::get_if<Introduction>(&*news)) {
      swarms_.watched().neighbors().punch(now, introduction->caller);
    } else if (const auto* verdicts = std::get_if<tracking::Verdicts>(&*news)) {
      if (Swarm* swarm = swarms_.find(verdicts->rung)) swarm->exchange().handle_verdicts(now, *verdicts);
    } else {
      playback_.announce_retry(now, std::get<RetryLater>(*news));
    }
  }
  if (!trackers_.beacon()) return;
  playback_.set_beacon(now, *trackers_.beacon());
  swarms_.watched().neighbors().never_avoid(trackers_.beacon()->origin);
  for (Swarm* swarm : swarms_.all())
    swarm->exchange().set_credentials(trackers_.beacon()->tickets, trackers_.wallet().pass(),
                                      trackers_.event_time(now));
}

void Viewer::note_datagram(Instant arrived, const Neighbor& from) {
  joiner_.note_datagram(arrived, from.path.liveness().queued());
}

void Viewer::note_holdings(Instant now, const Swarm& swarm, const Neighbor& from) {
  if (plays(swarm)) joiner_.note_holdings(now, from);
}

void Viewer::note_verified(Instant now, const Swarm& swarm, const HeldSegment& segment,
                           const Decoded& decoded) {
  trackers_.note_birth(now, segment.body()->born());
  if (on_verified_) on_verified_(now, segment);
  if (swarms_.keeps_all() && swarm.rung() > kTopRung) return;
  if (segment.header().size != 0) {
    trackers_.keep_receipt(segment.body()->receipt());
    if (!swarms_.carries(swarm)) tell_decoded(*segment.body(), decoded);
  }
  if (!plays(swarm)) return note_other_rung(now, swarm, decoded);
  joiner_.note_verified(now, segment);
  if (segment.header().id == playback_.cursor() || joiner_.state() != Joiner::State::kPlaying) play(now);
}

void Viewer::tell_decoded(const Body& body, Decoded decoded) {
  const PieceIndex index = body.index();
  for (decoded.segment = index.first; decoded.segment < index.end(); ++decoded.segment)
    events_.emplace_back(decoded);
}

// A rung that it has only carried may be played from now on, so what it holds of that counts as decoded now.
void Viewer::steer(Instant now) {
  const Swarm* last = swarms_.all().back();
  const Rung carried = swarms_.carries(*last) ? last->rung() : kWholeStream;
  swarms_.steer(now, playback_, joiner_);
  const Swarm* swarm = carried != kWholeStream ? swarms_.find(carried) : nullptr;
  if (swarm == nullptr || swarms_.carries(*swarm)) return;
  for (const auto& [id, piece] : swarm->store().from(swarm->first_born_since(now - playback_.delay()))) {
    if (piece->body())
      tell_decoded(*piece->body(), {.age = now - piece->born(), .rung = carried, .piece = id});
  }
}

// The playout delay grows to what the next rung needs before playback goes over to it.
void Viewer::note_other_rung(Instant now, const Swarm& swarm, const Decoded& decoded) {
  if (decoded.age > neighbors().live_age()) return;
  joiner_.note_other_rung(now);
  if (!swarms_.carries(swarm) && decoded.holdup == wire::Holdup::kNone)
    playback_.jitter_buffer().note_decoded(now, decoded.age);
}

void Viewer::tick(Instant now) {
  if (TraceScope::tracer() != nullptr &&
      now.time_since_epoch() / 1s != (next_tick_ - tuning::kTick).time_since_epoch() / 1s) {
    for (Swarm* swarm : swarms_.all())
      swarm->trace(now, swarm == &swarms_.watched() ? "watched"
                        : swarms_.carries(*swarm)   ? "carried"
                                                    : "next");
  }
  next_tick_ = now + tuning::kTick;
  if (leave_at_ != kNever) return hand_over(now);
  if (now >= trackers_.next_wakeup()) trackers_.handle_wakeup(now);
  handle_tracker_news(now);
  host_.table->slack = slack();
  admit(now);
  joiner_.note_supply(swarms_.watched().exchange().stream_in_reach(now),
                      swarms_.watched().lanes().supplied() || backing_.carries);
  play(now);
  playback_.break_silence(now, hindrance(now));
  for (Swarm* swarm : swarms_.all()) swarm->tick(now);
  reporter_.tick(now, swarms_, host_.stats, joiner_.state() == Joiner::State::kSuspended, backing_.claim);
}

void Viewer::admit(Instant now) {
  swarms_.watched().admit(now, backing_.carries, !swarms_.can_step_down());
  // A page's stream begins only where what we hold ends.
  const bool plays_out = backing_.delay.is_hidden && playback_.playing() &&
                         playback_.store().last_in_row(playback_.cursor()) != nullptr;
  joiner_.suspend(swarms_.watched().waits() && !backing_.works && !plays_out);
  if (joiner_.state() == Joiner::State::kSuspended) swarms_.watched().forget_segments(now);
}

void Viewer::play(Instant now) {
  const auto clock = trackers_.event_time(now);
  if (!clock || !trackers_.beacon() || leave_at_ != kNever) return;
  playback_.set_clock_doubt(trackers_.clock_doubt(now));
  fit_delay_to_mesh();
  joiner_.advance(now);
  playback_.advance(now, *clock);
  swarms_.follow_playback(now, playback_, joiner_);
}

void Viewer::fit_delay_to_mesh() {
  const HeldSegment* newest = store().find(store().holdings().newest);
  if (newest == nullptr) return;
  const bool among_browsers = newest->header().small_rows;  // The origin's word that there are many.
  const auto& home = swarms_.watched().lanes()[swarms_.watched().lanes().home()].current();
  const bool bridged = store().headroom().hedging && home && !home->order.sealed;
  playback_.jitter_buffer().set_sheltered(bridged && !among_browsers && !host_.table->transport.windowed);
  DelayRange range = backing_.delay;
  if (among_browsers && trackers_.edge() && !host_.table->transport.connects)
    range.least = std::min(kDelayAmongPages, range.most);
  playback_.set_range(range);
}

// A viewer that is told to stop relays on for a moment, until its receivers have moved without a gap.
void Viewer::hand_over(Instant now) {
  for (Swarm* swarm : swarms_.all()) swarm->tick(now);
  if (now < leave_at_ && swarms_.watched().exchange().supplier().booked() > 0 && !playback_.ended()) return;
  stopping_ = true;
  for (Swarm* swarm : swarms_.all()) swarm->exchange().leave();
}

// Outside a shard, nobody stands behind a wait that was in vain.
Duration Viewer::slack() const {
  if (!trackers_.edge()) return 0ms;
  return std::clamp<Duration>(playback_.kept_delay() - tuning::kLiveAge, 0ms, 2 * tuning::kLiveAge);
}

// Why nothing plays.
std::string_view Viewer::hindrance(Instant now) const {
  if (const auto flaw = trackers_.wallet().flaw()) return reason_for(*flaw);
  if (const auto& mismatch = trackers_.version_mismatch()) return *mismatch;
  // A busy tracker makes a joiner wait for seconds before it may ask again.
  const bool told_to_wait = store().last_verified() == kLongAgo && trackers_.last_unanswered() == kNever;
  if (deserted_for(now) > tuning::kLongestHiccup && !swarms_.watched().exchange().stream_in_reach(now) &&
      !told_to_wait)
    return "no tracker answers: the event may be over, or this machine offline";
  if (swarms_.watched().neighbors().size() == 0) return "no neighbor answers";
  if (!swarms_.watched().exchange().stream_in_reach(now))
    return "no video yet: the event has not started, or is interrupted";
  if (swarms_.watched().captive() && swarms_.watched().lanes().any_urgent(now))
    return "this network can reach only viewers with an open port, and those have no upload to spare";
  if (swarms_.watched().waits())
    return "the audience has too little upload for everyone: waiting for a place";
  return swarms_.watched().lanes().any_urgent(now) ? "the neighbors have no upload to spare"
                                                   : "waiting for a keyframe";
}

// For how long there has been neither video nor a tracker's word, after there once was.
Duration Viewer::deserted_for(Instant now) const {
  return std::min(trackers_.silence(now), now - store().last_verified());
}

Situation Viewer::situation(Instant now, const Swarm& swarm) const {
  Situation situation{.deadline = playback_.deadline(),
                      .playout = playback_.delay(),
                      .playing = playback_.playing() || !plays(swarm),
                      .in_step = playback_.in_step(),
                      .live_edge = live_edge(swarm),
                      .shares_line = backing_.shares_line};
  if (plays(swarm)) {
    situation.waited = joiner_.waited();
    situation.first_wanted = joiner_.first_repaired();
  } else {
    const Duration useful = swarms_.keeps_all() ? playback_.deadline() : playback_.delay();
    situation.first_wanted = swarm.first_born_since(now - std::max(useful, tuning::kLiveAge));
  }
  swarms_.limit(now, swarm, situation);
  return situation;
}

}  // namespace mixcast
