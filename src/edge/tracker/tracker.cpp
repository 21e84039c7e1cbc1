#include "edge/tracker/tracker.h"

#include <cmath>

namespace mixcast {
namespace {

using namespace tracking;

constexpr Duration kSweepInterval = 100ms;
constexpr int kSweepsPerRound = 20;
constexpr int kLeastSweep = 30;
constexpr Duration kLedgerRound = 30s;
// A member that asks faster than any client does gets no candidates, and so causes no introductions.
constexpr Duration kLeastBatchGap = 100ms;
// After a pause, its old requests would tell the siblings that it is still here.
constexpr Duration kBrowserMayHaveMoved = 1s;
// Each goes to all siblings, so a flood would be multiplied. A browser causes less than one a second.
constexpr double kCopiesPerSecond = 50'000;
constexpr double kCopiesPerSecondOfSite = 1000;

// About, as an IPv4 packet.
std::size_t reply_bytes(std::size_t candidates) { return 90 + 15 * candidates; }

// Only what a request reports.
Request bare(Request request) {
  request.padded = false;
  request.retelling.reset();
  request.receipt.reset();
  request.ticket.reset();
  return request;
}

}  // namespace

Tracker::Tracker(Instant now, const Crypto& crypto, const TrackerConfig& config, const Seed& seed)
    : crypto_(crypto),
      config_(config),
      random_(derive_random(crypto, seed, "tracker")),
      cookies_(crypto, crypto.derive(seed, "tracker cookies")),
      origin_(now, crypto, config.channel, config.wall_clock),
      desk_(crypto, config.channel, config.secret.value_or(crypto.derive(seed, "ticket desk")),
            config.max_viewers),
      door_(crypto, config.channel, false, seed),
      roster_(derive_random(crypto, seed, "tracker roster"), config.max_viewers),
      ledger_(derive_random(crypto, seed, "tracker ledger"), config.max_viewers),
      outbox_(config.channel),
      load_(config.joins_per_second),
      copies_(kCopiesPerSecond, 1s, kCopiesPerSecondOfSite),
      edges_(crypto, config.channel, derive_random(crypto, seed, "edges")),
      next_sweep_(now + kSweepInterval) {
  door_.set_trackers(config.registries);
  if (config.credential) vouch_ = vouch_for(crypto, *config.credential, desk_.public_key());
}

void Tracker::handle_datagram(Instant now, const Datagram& datagram) {
  if (datagram.from.browser && now - datagram.arrived > kBrowserMayHaveMoved) return;
  const std::optional<Message> message = decode(config_.channel, datagram.bytes);
  // A sibling's copy draws no answer.
  if (!config_.budget || datagram.from == config_.public_address ||
      (message && std::holds_alternative<Copy>(*message)))
    return serve(now, datagram, message);
  const bool proven = message && is_proven(now, datagram.from, *message);
  const auto* request = message ? std::get_if<Request>(&*message) : nullptr;
  const std::uint64_t sent_before = stats_.bytes_sent;
  if (config_.budget->allows(now, datagram.from, proven)) {
    serve(now, datagram, message);
    config_.budget->charge(now, datagram.from, proven, stats_.bytes_sent - sent_before);
  } else if (!proven && request && request->padded && config_.budget->reserve_allows(now, datagram.from)) {
    // Without its padding, it draws only a cookie.
    handle_request(now, datagram.from, bare(*request));
    config_.budget->charge_reserve(now, datagram.from, stats_.bytes_sent - sent_before);
  } else {
    ++stats_.dropped;
  }
}

// Statements and errands draw nothing unless they hold a secret.
bool Tracker::is_proven(Instant now, const Address& from, const Message& message) {
  if (from.browser) return true;  // By its channel's handshake.
  if (const auto* request = std::get_if<Request>(&message))
    return cookies_.check(now, from, request->cookie).has_value();
  if (const auto* edge = std::get_if<SignedEdgeReport>(&message))
    return cookies_.check(now, from, edge->report.cookie).has_value();
  if (std::holds_alternative<Progress>(message)) return false;
  const auto* announce = std::get_if<Announce>(&message);
  return announce == nullptr ||
         (announce->signed_claim && cookies_.check(now, from, announce->signed_claim->claim.cookie));
}

void Tracker::serve(Instant now, const Datagram& datagram, const std::optional<Message>& message) {
  const auto* copy = message ? std::get_if<Copy>(&*message) : nullptr;
  const auto* errand = message ? std::get_if<Errand>(&*message) : nullptr;
  if (message && std::holds_alternative<Request>(*message)) {
    load_.note_request(now, now - datagram.arrived + outbox_.lag(now));
    handle_request(now, datagram.from, std::get<Request>(*message));
  } else if (message && std::holds_alternative<SignedEdgeReport>(*message) && !config_.shard_relay) {
    handle_edge(now, datagram.from, std::get<SignedEdgeReport>(*message));
  } else if (message && std::holds_alternative<Announce>(*message) && !config_.shard_relay) {
    handle_announce(now, datagram, std::get<Announce>(*message));
  } else if (message && std::holds_alternative<Statement>(*message)) {
    handle_statement(now, datagram.from, std::get<Statement>(*message));
  } else if (message && std::holds_alternative<SeatClaims>(*message) && !config_.shard_relay) {
    handle_claims(now, datagram.from, std::get<SeatClaims>(*message));
  } else if (message && std::holds_alternative<SeatAnswer>(*message)) {
    door_.handle_answer(now, std::get<SeatAnswer>(*message));
  } else if (message && std::holds_alternative<EdgeList>(*message) && !config_.shard_relay) {
    take_edge_list(datagram.from, std::get<EdgeList>(*message));
  } else if (message && std::holds_alternative<Progress>(*message)) {
    tell_progress(now, datagram.from, std::get<Progress>(*message));
  } else if (message && std::holds_alternative<SentFigures>(*message) && !config_.shard_relay) {
    handle_figures(now, datagram.from, std::get<SentFigures>(*message));
  } else if (message && std::holds_alternative<LanReports>(*message)) {
    edges_.hear_lans(datagram.from, std::get<LanReports>(*message));
  } else if (copy && is_sibling(copy->secret) && copy->browser.browser) {
    handle_copy(now, datagram.from, *copy);
  } else if (errand && is_sibling(errand->secret) && errand->browser.browser && !errand->message.empty()) {
    stats_.bytes_sent += outbox_.push(now, errand->browser, errand->message);
    ++stats_.errands;
  } else if (const auto other = other_version(config_.channel, datagram.bytes); other && other->asks) {
    ++stats_.other_versions;
    send(now, datagram.from, VersionNotice{other->token});
  } else {
    ++stats_.dropped;
  }
}

void Tracker::handle_wakeup(Instant now) {
  if (now < next_sweep_) return;
  roster_.sweep(now, roster_.size() / kSweepsPerRound + kLeastSweep);
  desk_.sweep(now, 0.01);
  seats_.sweep(now, 0.002);
  edges_.sweep(now);
  sweep_sites(now);
  if (!level_.rungs.empty()) usual_claim_ = roster_.census().upper_quartile();
  ledger_.sweep(now, to_seconds(kSweepInterval) / to_seconds(kLedgerRound));
  for (auto& [rung, ledger] : rung_ledgers_)
    ledger.sweep(now, to_seconds(kSweepInterval) / to_seconds(kLedgerRound));
  next_sweep_ = now + kSweepInterval;
}

// A shard's uplink is far wider than the least that Load allows for.
void Tracker::note_overhead(Instant now, std::size_t bytes) {
  if (!config_.shard_relay && 2 * roster_.browsers() > roster_.size())
    load_.note_sent(now, bytes, roster_.size());
}

void Tracker::handle_stop(Instant) { stopped_ = true; }

void Tracker::forward(Instant now, const Address& browser, ByteView message) {
  const Member* member = roster_.find(browser);
  if (member != nullptr && member->sibling && origin_.run() && message.size() <= kMaxErrand)
    send(now, *member->sibling,
         Errand{origin_.run()->siblings.secret, browser, {message.begin(), message.end()}});
}

std::optional<Transmit> Tracker::poll_transmit(Instant now, ByteSpan buffer) {
  const auto transmit = outbox_.poll(buffer);
  if (transmit) note_overhead(now, transmit->size + transmit->to.header_bytes());
  return transmit ? transmit : door_.poll_transmit(now, buffer);
}

Instant Tracker::next_wakeup() const { return next_sweep_; }

bool Tracker::finished() const { return stopped_; }

std::optional<EventState> Tracker::event_state(Instant now) const {
  if (!origin_.on_air(now)) return std::nullopt;
  return EventState{*origin_.beacon(),
                    origin_.run()->clock.estimate(now).time_since_epoch() - now.time_since_epoch(),
                    desk_.secrets(origin_.ticket_keys()), level_};
}

AudienceSummary Tracker::audience() const {
  AudienceSummary summary =
      roster_.census().summary(roster_.size() - roster_.relays(), roster_.relays() - roster_.feeders());
  summary.shed = roster_.shed();
  summary.browsers = roster_.browsers();
  summary.net_rate = roster_.net_rate();
  summary = edges_.with_audiences(summary);
  const Headcount heads = headcount();
  summary.playing_share = heads.voted_playing_share();
  summary.on_time_share = heads.voted_on_time_share();
  summary.everyone = static_cast<int>(std::min<std::int64_t>(heads.viewers(), INT32_MAX));
  return summary;
}

TrackerStats Tracker::stats() const {
  TrackerStats stats = stats_;
  stats.browsers = roster_.browsers();
  stats.browsers_elsewhere = roster_.elsewhere();
  stats.knows_origin = origin_.run().has_value();
  return stats;
}

void Tracker::handle_announce(Instant now, const Datagram& datagram, const Announce& announce) {
  bool accepted = false;
  if (const auto& held = announce.signed_claim) {
    const std::optional<Instant> issued = cookies_.check(now, datagram.from, held->claim.cookie);
    accepted = issued && origin_.accept(datagram, *held, *issued);
    if (!accepted) ++stats_.dropped;
    if (accepted) first_announced_ = std::min(first_announced_, now);
    if (accepted) level_ = held->claim.level;
    if (accepted)
      one_quality_ = level_.ladder.empty() && held->claim.published != 0 && !announce.awaits_keyframe;
    if (accepted && !announce.awaits_keyframe) set_newest(now, std::max(newest_, held->claim.published));
    if (accepted) roster_.set_net_cap(held->claim.net_cap);
    if (accepted) edges_.set_revoked(held->claim.revoked_edges);
    if (const auto keys = origin_.ticket_keys(); accepted && keys && held->claim.generation)
      desk_.hear_origin(now, *keys, *held->claim.generation, announce.secrets);
  }
  Status status = origin_.status(now, datagram.from);
  status.token = announce.token;
  status.sent_us = announce.sent_us;
  status.cookie = cookies_.issue(now, datagram.from);
  status.accepted = accepted;
  if (announce.signed_claim) status.receipt = origin_.earlier_receipt();
  if (announce.has_tickets) status.key = desk_.public_key();
  if (announce.has_tickets && !announce.signed_claim) status.generation = desk_.announced();
  if (announce.has_tickets && accepted) status.vouch = vouch_;
  if (accepted) status.audience = audience();
  send(now, datagram.from, status);
  if (accepted) ask_for_edge_list(now);
}

void Tracker::handle_request(Instant now, const Address& from, const Request& request) {
  ++stats_.requests;
  const std::optional<Instant> issued = cookies_.check(now, from, request.cookie);
  const bool proven = issued.has_value();
  if (proven && (!is_inside(from) || config_.public_address->is_loopback()))
    viewer_reached_ = std::max(viewer_reached_, *issued);
  if (proven && !is_inside(from))
    stats_.last_from_outside = {now, request.leaving, std::max(roster_.size() - roster_.elsewhere(), 1),
                                from.browser};
  if (proven) roster_.follow(from, request.token);
  if (request.leaving) {
    if (proven && roster_.find(from)) tell_siblings(now, {.browser = from, .request = bare(request)});
    if (proven) roster_.hear_goodbye(now, from, request);
    if (proven) dismiss(now, from);
    return;
  }
  if (proven && request.retelling) origin_.hear_retelling(now, from, *request.retelling);
  if (proven && request.receipt) origin_.hear_receipt(now, from, *request.receipt);

  Reply reply{.token = request.token,
              .sent_us = request.sent_us,
              .cookie = cookies_.issue(now, from),
              .edition = edition_of(origin_.beacon()),
              .proven = proven,
              .heartbeat = (from.browser ? Load::browser_heartbeat : Load::heartbeat)(roster_.size())};
  if (from.browser && request.presence.receiving) reply.heartbeat = load_.stretched(now, reply.heartbeat);
  reply.shard_relay = config_.shard_relay;
  reply.in_house = config_.in_house;
  reply.has_crowd = roster_.has_crowd_at(from);
  if (refer(now, from, request, reply)) return;
  if (!origin_.on_air(now) && request.edition == 0) {
    refuse(Refusal::kNoOrigin, reply);
  } else if (proven) {
    serve_member(now, from, request, reply);
  } else if (request.padded) {
    serve_stranger(now, from, request, reply);
  }
  if (config_.public_address && (is_inside(from) || from.is_v4() != config_.public_address->is_v4()))
    show_origin_at_tracker(reply);
  send(now, from, std::move(reply));
  if (Member* member = proven ? roster_.find(from) : nullptr) send_inside(now, *member);
}

// The token proves the sender, and the answer is shorter than the statement. Joiners come first.
void Tracker::handle_statement(Instant now, const Address& from, const Statement& statement) {
  const auto& run = origin_.run();
  if (!config_.shard_relay && run && run->address == from && run->token == statement.token)
    return send(now, from, hear_origin(now, from, statement));
  if (const auto verdicts = hear_member(now, from, statement)) {
    send(now, from, *verdicts);
    if (!load_.line_is_short(now)) tell_siblings(now, {.browser = from, .statement = statement});
  }
}

std::optional<Verdicts> Tracker::hear_member(Instant now, const Address& from, const Statement& statement) {
  Member* member = roster_.find(from);
  if (member == nullptr || member->token != statement.token || !load_.welcomes(now)) return std::nullopt;
  const Ledger::Witness witness{
      {member->first_address, member->contact.id}, member->voter, Roster::site_members(*member)};
  return ledger_of(statement.rung).hear(now, witness, statement, statement_period(now));
}

// The sibling has proved the browser's address, checked its ticket and admitted it.
void Tracker::handle_copy(Instant now, const Address& sibling, const Copy& copy) {
  const Address& from = copy.browser;
  if (copy.statement) std::ignore = hear_member(now, from, *copy.statement);
  if (!copy.request) return;
  roster_.follow(from, copy.request->token);
  if (copy.request->leaving) return dismiss(now, from);
  if (copy.seat) desk_.note_taken(now, *copy.seat, {from, copy.request->id}, copy.heartbeat);
  if (!roster_.find(from) && !has_room_for(from)) return;
  roster_.hear(now, from, checked(now, *copy.request), copy.heartbeat, sibling);
}

// The level rests on the audience's uplinks. So one that is said to be unusually fast counts only as far as
// the ledgers show that it gives. It is seldom more than a third booked while the base rung is still low.
Request Tracker::checked(Instant now, Request request) {
  RungPresence& place = request.presence.ladder;
  if (level_.rungs.empty()) return request;

  double given_kbps = 0;
  for (const Rung rung : {place.watched, place.carried}) {
    if (rung != kWholeStream && rung <= level_.rungs.size())
      given_kbps += ledger_of(rung).given(now, request.id) * level_[rung].rate.to_kbps() / kLanes;
  }
  place.credible =
      Rate::kbps(std::max(usual_claim_, level_[level_.base()].rate * 2).to_kbps() + 3 * given_kbps);
  return request;
}

void Tracker::dismiss(Instant now, const Address& member) {
  roster_.remove(member);
  release_seat(now, member);
}

void Tracker::tell_siblings(Instant now, Copy copy) {
  if (!copy.browser.browser || !origin_.run() || !copies_.take(now, copy.browser)) return;
  copy.secret = origin_.run()->siblings.secret;
  const Message message{std::move(copy)};
  for (const Address& sibling : origin_.run()->siblings.addresses) send(now, sibling, message);
}

bool Tracker::is_sibling(std::uint64_t secret) const {
  return !config_.shard_relay && origin_.run() && origin_.run()->siblings.secret == secret;
}

// A browser asks no other tracker, and the siblings take our word. So we must have heard from every holder.
bool Tracker::is_learning_seats(Instant now) const {
  return origin_.ticket_keys() && origin_.run() && !origin_.run()->siblings.addresses.empty() &&
         now - first_announced_ < Load::browser_heartbeat(roster_.size()) + 1s;
}

// The address may be forged, so this changes nothing and troubles nobody else.
void Tracker::serve_stranger(Instant now, const Address& from, const Request& request, Reply& reply) {
  if (!request.presence.receiving && !(load_.welcomes(now) && has_room_for(from))) {
    return refuse(Refusal::kBusy, reply);
  }
  // In a crowd, its mates come first, and only a member is told of those.
  if (request.wants_candidates && !reply.has_crowd) reply.batch = first_batch(now, from, request);
  describe_event(now, from, request, reply);
  // A beacon with ticket keys or a ladder leaves no room for a full batch of IPv6 addresses.
  std::array<std::uint8_t, kMaxDatagram> draft;
  while ((origin_.ticket_keys() || reply.level) && reply.batch && !reply.batch->candidates.empty() &&
         encode(config_.channel, reply, draft) > kPaddedBytes)
    reply.batch->candidates.pop_back();
}

void Tracker::serve_member(Instant now, const Address& from, const Request& request, Reply& reply) {
  if (from.browser && !request.presence.receiving && is_learning_seats(now))
    return refuse(Refusal::kBusy, reply);
  if (const Refusal refusal = check_ticket(now, from, request, reply); refusal != Refusal::kNone) {
    if (refusal == Refusal::kTicket) roster_.remove(from);
    describe_event(now, from, request, reply);
    return refuse(refusal, reply);
  }
  if (!roster_.find(from)) {
    if (!admit(now, from, request)) return refuse(Refusal::kBusy, reply);
    if (!from.browser) newest_members_ = {from, newest_members_[0], newest_members_[1]};
    ++stats_.joins;
    room_ = std::max(room_ - 1, 0);
  }
  Member& member = roster_.hear(now, from, checked(now, request), reply.heartbeat);
  if (member.grant.watch == kWholeStream) {
    member.grant = grant_for(from, request);
    member.grant.joined = request.presence.waiting || !request.presence.receiving ? now : kLongAgo;
    member.grant.in_place = now;
  }
  reply.net_closed = member.presence.net_rate == Rate{} && request.presence.net_rate > Rate{};
  reply.wait = from.browser ? load_.browser_gap(now) : load_.gap_between_asks(now);
  // It is sent to open hosts, which costs us no calls.
  if (is_secluded(from, request) && !request.presence.receiving)
    reply.wait = std::min<Duration>(reply.wait, 3s);
  reply.backup = backup_for(member);
  if (config_.shard_relay) show_edge_list(now, member);
  if (from.browser) {
    Request report = bare(request);
    report.presence = member.presence;  // With what it has been granted of the safety net.
    tell_siblings(
        now, {.browser = from, .request = report, .heartbeat = reply.heartbeat, .seat = desk_.seat_of(from)});
  }

  if (request.wants_candidates && now - member.last_batch >= kLeastBatchGap) {
    const bool repeat = std::exchange(member.last_batch, now) != kLongAgo || request.presence.receiving;
    const std::uint64_t sent_before = stats_.bytes_sent;
    const std::size_t count =
        from.browser ? load_.browser_batch_size(now, repeat) : load_.batch_size(now, repeat);
    reply.batch = introduced_batch(now, member.contact, request, count, !repeat);
    if (repeat) load_.note_repeat(now, stats_.bytes_sent - sent_before + reply_bytes(count), roster_.size());
  }
  describe_event(now, from, request, reply);
}

void Tracker::describe_event(Instant now, const Address& from, const Request& request, Reply& reply) const {
  reply.seen_as = from;
  // Viewers keep the ladder of an earlier run until the new one has shown that it has none.
  if (!level_.rungs.empty() || (one_quality_ && request.sought != kWholeStream))
    reply.level = level_for(from, request);
  reply.rung = rung_for(from, request);
  if (reply.edition > request.edition) reply.beacon = origin_.beacon();
  if (!origin_.run()) return;
  reply.time = origin_.run()->clock.estimate(now);
  if ((reply.beacon || reply.batch) && !config_.shard_relay) reply.origin = origin_.run()->address;
}

void Tracker::refuse(Refusal refusal, Reply& reply) {
  reply.refusal = refusal;
  const bool lasting = refusal == Refusal::kBusy || reply.flaw > ticket::Flaw::kMissing;
  reply.wait = lasting ? random_.between(500ms, 5000ms) : random_.between(150ms, 350ms);
  ++stats_.refusals;
}

// A viewer that has the stream is no burden on the mesh: it is only new to a tracker that has restarted.
bool Tracker::admit(Instant now, const Address& from, const Request& request) {
  if (!has_room_for(from)) return false;
  return request.presence.receiving || load_.take_join(now, from);
}

Duration Tracker::statement_period(Instant now) const {
  return load_.stretched(now, Load::statement_period(roster_.size(), roster_.browsers()));
}

bool Tracker::has_room_for(const Address& address) const {
  return roster_.size() < config_.max_viewers && roster_.has_room_at(address);
}

// On this machine, or behind the same router.
bool Tracker::is_inside(const Address& address) const {
  const std::optional<Address>& own = config_.public_address;
  return own &&
         (address.is_loopback() || address.ip == own->ip || (address.is_private() && !own->is_private()));
}

// Few routers let a host reach their own outer address, and a host may have only the other family.
void Tracker::show_origin_at_tracker(Reply& reply) const {
  if (reply.origin == config_.public_address) reply.origin = kAtTracker;
  if (!reply.batch) return;
  for (Contact& contact : reply.batch->candidates) {
    if (contact.address == config_.public_address) contact.address = kAtTracker;
  }
}

Ledger& Tracker::ledger_of(Rung rung) {
  if (rung == kWholeStream || rung > level_.rungs.size()) return ledger_;
  return rung_ledgers_.try_emplace(rung, Random{random_.next()}, config_.max_viewers).first->second;
}

void Tracker::introduce(Instant now, const Address& to, std::uint32_t token, const Contact& caller) {
  ++stats_.introductions;
  const Message message = Introduce{token, caller};
  const Member* member = to.browser ? roster_.find(to) : nullptr;
  if (member == nullptr || !member->sibling) return send(now, to, message);
  std::array<std::uint8_t, kMaxDatagram> buffer;
  forward(now, to, ByteView{buffer}.first(encode(config_.channel, message, buffer)));
}

void Tracker::send(Instant now, const Address& to, const Message& message) {
  stats_.bytes_sent += outbox_.push(now, to, message);
}

}  // namespace mixcast
