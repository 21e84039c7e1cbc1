#include "protocol/tracking/client/tracker_client.h"

namespace mixcast {
namespace {

using namespace tracking;

// A joiner waits this long before it reports a delay: a tracker may only be a moment behind the origin.
constexpr Duration kPatience = 1500ms;
// And a browser this much longer: its channel takes five round trips to open.
constexpr Duration kChannelOpening = 1500ms;
constexpr int kAsksBeforeLastResort = 2;
constexpr Duration kOriginCheck = 80ms;
// From here on a viewer gives segments up early. Only round trips of over a second leave so much, so asking
// again after each answer costs at most a request a second.
constexpr Duration kGreatDoubt = 850ms;
constexpr Duration kAlarmGap = 1s;
constexpr double kUplinkFall = 0.75;
constexpr std::size_t kMostNews = 64;
// Without a ticket, a viewer asks only in case the event no longer needs one.
constexpr Duration kWaitWithoutTicket = 5s;

std::string reason_for(Refusal refusal) {
  if (refusal == Refusal::kBusy) return "too many viewers are joining";
  return refusal == Refusal::kNoOrigin
             ? "the broadcast has not begun"
             : "no tracker answers: the event may not have started, or the link may be old";
}

// An origin that has just started has measured nothing yet, and must not move an audience that plays.
bool replaces(const Level& told, const Level& held) {
  return told.ladder != held.ladder ||
         std::ranges::count(told.rungs, Rate{}, &Level::Terms::rate) < std::ssize(told.rungs);
}

void locate_origin(Reply& reply, const Address& tracker) {
  if (reply.origin == kAtTracker) reply.origin = tracker;
  if (!reply.batch) return;
  for (Contact& contact : reply.batch->candidates) {
    if (contact.address == kAtTracker) contact.address = tracker;
  }
}

}  // namespace

TrackerClient::TrackerClient(Instant now, const Crypto& crypto, const ChannelId& channel,
                             const std::vector<Address>& trackers, PeerId self, const Seed& seed)
    : crypto_(&crypto),
      channel_(channel),
      self_(self),
      random_(derive_random(crypto, seed, "tracker client")),
      wallet_(crypto, self, crypto.derive(seed, "wallet")),
      with_origin_(static_cast<std::uint32_t>(derive_random(crypto, seed, "token for the origin").next())),
      may_ask_(now),
      patience_ends_(now + kPatience) {
  // Tokens come from the seed itself, so that one tracker's gives no other's away.
  sessions_.reserve(trackers.size());
  for (const Address& address : trackers) {
    const auto token = derive_random(crypto, seed, "token for " + address.to_string()).next();
    sessions_.emplace_back(address, static_cast<std::uint32_t>(token));
  }
  reschedule(now);
}

void TrackerClient::keep_to_one_tracker(Instant now) {
  if (sessions_.size() > 1) homing_ = std::make_unique<Homing>(now, sessions_, Random{random_.next()});
  reschedule(now);
}

void TrackerClient::set_presence(const Presence& presence) {
  // A browser's next heartbeat is so far off that the control room would warn of a viewer without a picture.
  const bool plays = reaches_browsers_.has_value() && presence_.waiting && !presence.waiting;
  // A shard steers by these, and a shortage cannot wait.
  const auto suffers = [](const Presence& each) { return each.ladder.late || each.ladder.lacking; };
  const bool steers = edge() && presence.ladder.watched != kWholeStream;
  const bool alarms = steers && rescheduled_ - extras().alarmed > kAlarmGap &&
                      (suffers(presence) != extras().told_suffers ||
                       presence.upload_capacity < extras().told_uplink * kUplinkFall);
  if (alarms) own_extras().alarmed = rescheduled_;
  const bool began = plays || alarms || (presence.receiving && !presence_.receiving);
  const bool changed = began || presence.receiving != presence_.receiving ||
                       presence.shed != presence_.shed ||
                       (presence.from_lan == Rate{}) != (presence_.from_lan == Rate{}) ||
                       presence.reports_elsewhere != presence_.reports_elsewhere ||
                       presence.ladder.watched != presence_.ladder.watched ||
                       (presence.spare_lanes > 0) != (presence_.spare_lanes > 0);
  presence_.http_viewers = std::exchange(presence_, presence).http_viewers;
  if (!changed || leaving_) return;
  for (TrackerSession& session : sessions_) began ? session.report_now() : session.report_soon();
  reschedule(rescheduled_);
}

void TrackerClient::set_mapping(const std::optional<Address>& outer) {
  if (mapping_ == outer || leaving_) return;
  if (std::exchange(mapping_, outer)) nat_.note_move();
  for (TrackerSession& session : sessions_) session.report_soon();
  reschedule(rescheduled_);
}

void TrackerClient::set_reaches_browsers(bool reaches) {
  if (!reaches_browsers_) patience_ends_ += kChannelOpening;
  if (std::exchange(reaches_browsers_, reaches).value_or(true) == reaches || leaving_) return;
  for (TrackerSession& session : sessions_) session.report_soon();
  reschedule(rescheduled_);
}

void TrackerClient::want_candidates(Instant now) {
  wanting_ = true;
  reschedule(now);
}

void TrackerClient::seek_rung(Instant now, Rung rung) {
  if (std::exchange(sought_, rung) == rung) return;
  may_ask_ = std::min(may_ask_, std::max(now, last_ask_ + kQuickRetry));
  reschedule(now);
}

void TrackerClient::miss_origin(Instant now) {
  asking_origin_ = origin_ && clock_.known() && !leaving_ && asks_ >= kAsksBeforeLastResort &&
                   now - last_birth_ > kFedFor &&
                   std::ranges::count(sessions_, *origin_, &TrackerSession::address) == 0;
  reschedule(now);
}

void TrackerClient::check_origin(Instant now) {
  if (leaving_ || now - checked_origin_ < kOriginCheck) return;
  checked_origin_ = now;
  // The origin's own tracker would have failed with it.
  if (homing_ && sessions_.back().address() == origin_) homing_->try_another(now, sessions_);
  for (TrackerSession& session : sessions_) session.report_now();
  reschedule(now);
}

void TrackerClient::note_birth(Instant now, EventTime born) {
  // A relay cannot serve a rung by its name until it knows this run's.
  if (presence_.relay && level_is_old() && now - extras().asked_for_level >= 250ms) {
    own_extras().asked_for_level = now;
    for (TrackerSession& session : sessions_) session.report_now();
    reschedule(now);
  }
  last_birth_ = now;
  if (homing_) homing_->note_fed(now);
  if (clock_.known()) clock_.observe_reached(now, born);
}

void TrackerClient::keep_receipt(const Receipt& receipt) {
  if (!receipts_) receipts_ = std::make_unique<Receipts>();
  if (receipt.number > receipts_->highest.number) receipts_->highest = receipt;
}

void TrackerClient::note_stream_in_reach(Instant now) {
  if (homing_) homing_->note_fed(now);
}

void TrackerClient::state(Statement statement) {
  for (std::size_t i = 0; i < sessions_.size(); ++i) {
    const TrackerSession& session = sessions_[(statement.serial + i) % sessions_.size()];
    statement.token = session.token();
    if (!session.has_cookie() || (statement.only_asks && !session.responsive())) continue;
    statements_.emplace_back(session.address(), statement);
    if (statement.only_asks) return;
  }
}

void TrackerClient::leave(Instant now) {
  leaving_ = true;
  std::erase_if(sessions_, [](const TrackerSession& session) { return !session.has_cookie(); });
  knocks_.clear();
  reschedule(now);
}

void TrackerClient::handle_datagram(Instant now, const Datagram& datagram) {
  if (leaving_) return;
  std::optional<Message> message = decode(channel_, datagram.bytes);
  if (!message) note_version(datagram);
  if (!message || !handle_message(now, datagram, *message)) ++dropped_;
  reschedule(now);
}

void TrackerClient::handle_wakeup(Instant now) {
  if (now < next_wakeup_ || leaving_) return;
  if (!joined_ && now >= patience_ends_) report_refusal(now);
  check_edge(now);
  if (homing_) homing_->handle_wakeup(now, sessions_);
  if (now >= next_ask()) ask(now);
  reschedule(now);
}

std::optional<TrackerNews> TrackerClient::poll_news() {
  if (news_.empty()) return std::nullopt;
  TrackerNews news = std::move(news_.front());
  news_.erase(news_.begin());
  return news;
}

std::optional<Transmit> TrackerClient::poll_transmit(Instant now, ByteSpan buffer) {
  if (!statements_.empty()) {
    const auto [to, statement] = std::move(statements_.back());
    statements_.pop_back();
    return Transmit{.to = to, .size = encode(channel_, statement, buffer)};
  }
  if (!extras().hails.empty()) {
    const auto [to, hail] = extras_->hails.back();
    extras_->hails.pop_back();
    return Transmit{.to = to, .size = encode(channel_, hail, buffer)};
  }
  if (!extras().goodbyes.empty()) {
    TrackerSession session = extras_->goodbyes.back();
    extras_->goodbyes.pop_back();
    Request request = request_for(now, session);
    request.leaving = true;
    return Transmit{.to = session.address(), .size = encode(channel_, request, buffer)};
  }
  if (const auto request = backup() ? backup()->poll_request(now) : std::nullopt)
    return Transmit{.to = backup()->address(), .size = encode(channel_, *request, buffer)};
  if (now < next_wakeup_) return std::nullopt;
  handle_wakeup(now);
  std::optional<Transmit> transmit;
  const auto due =
      std::ranges::find_if(sessions_, [&](const auto& session) { return leaving_ || now >= session.due(); });
  if (!knocks_.empty()) {
    transmit = {.to = knocks_.back(), .size = encode(channel_, Knock{self_}, buffer)};
    knocks_.pop_back();
  } else if (std::exchange(asking_origin_, false) && origin_) {
    const Request request{.token = with_origin_.token(),
                          .sent_us = with_origin_.stamp(now),
                          .edition = edition(),
                          .retelling = retelling(now),
                          .receipt = highest_receipt()};
    transmit = {.to = *origin_, .size = encode(channel_, request, buffer)};
  } else if (due != sessions_.end() && due->matcher().take_version_1_turn()) {
    transmit = {.to = due->address(), .size = encode_version_1_question(channel_, due->token(), buffer)};
  } else if (due != sessions_.end()) {
    transmit = {.to = due->address(), .size = encode(channel_, request_for(now, *due), buffer)};
    if (edge()) {
      own_extras().told_suffers = presence_.ladder.late || presence_.ladder.lacking;
      own_extras().told_uplink = presence_.upload_capacity;
    }
    if (homing_) homing_->note_request(now, *due);
    if (leaving_) sessions_.erase(due);
  }
  if (transmit) note_sent(now, transmit->to);
  reschedule(now);
  return transmit;
}

std::optional<Contact> TrackerClient::origin() const {
  if (!origin_) return std::nullopt;
  return Contact{*origin_, beacon_->origin};
}

std::optional<EventState> TrackerClient::event_state(Instant now) const {
  if (!beacon_ || !clock_.known()) return std::nullopt;
  EventState state{{*beacon_, beacon_signature_},
                   clock_.estimate(now).time_since_epoch() - now.time_since_epoch()};
  if (const auto* secrets = wallet_.secrets()) state.secrets = *secrets;
  state.level = level();
  state.level_is_old = level_is_old();
  return state;
}

Reach TrackerClient::reach() const {
  if (reaches_browsers_) return *reaches_browsers_ ? Reach::kGuarded : Reach::kSymmetric;
  if (nat_.open()) return Reach::kOpen;
  // A firewall on this host may still be in the way. Knocks will tell.
  if (mapped_port()) return Reach::kGuarded;
  const Address* first = nullptr;
  if (referrals_ && referrals_->seen_at_other_ports) return Reach::kSymmetric;
  for (const TrackerSession& session : sessions_) {
    const std::optional<Address>& seen = session.seen_as();
    if (!seen) continue;
    if (first && first->ip == seen->ip && first->port != seen->port) return Reach::kSymmetric;
    first = &*seen;
  }
  return Reach::kGuarded;
}

// A port is of no use in a router that the trackers do not see us behind.
std::optional<std::uint16_t> TrackerClient::mapped_port() const {
  const auto agrees = [&](const TrackerSession& each) {
    return each.seen_as() && each.seen_as()->ip == mapping_->ip;
  };
  return mapping_ && std::ranges::any_of(sessions_, agrees) ? std::optional{mapping_->port} : std::nullopt;
}

bool TrackerClient::handle_message(Instant now, const Datagram& datagram, Message& message) {
  if (const auto* knock = std::get_if<Knock>(&message)) {
    const bool by_origin = beacon_ && knock->caller == beacon_->origin;
    if (by_origin && !beside_origin_) return false;
    by_origin ? check_origin(now) : note_knock(now, datagram.from);
    return true;
  }
  if (const auto* hail = std::get_if<Hail>(&message)) return handle_hail(datagram.from, *hail);
  const auto session = std::ranges::find(sessions_, datagram.from, &TrackerSession::address);
  auto* reply = std::get_if<Reply>(&message);
  if (reply && backup() && backup()->handle_reply(datagram.from, *reply)) return true;
  if (session == sessions_.end()) return reply && handle_origin_reply(datagram, *reply);
  if (const auto* list = std::get_if<EdgeList>(&message)) return take_edge_list(now, datagram.from, *list);
  if (referrals_ && now < referrals_->doubted_until && !referrals_->is_entry(datagram.from)) return true;
  if (reply) {
    const bool genuine = handle_reply(now, datagram.arrived, *session, *reply);
    if (genuine && homing_) homing_->note_reply(now, sessions_, datagram.from);
    if (genuine) note_home(now, datagram.from, *reply);
    return genuine;
  }
  if (const auto* referral = std::get_if<Referral>(&message);
      referral && referral->token == session->token()) {
    follow_referral(now, *session, *referral);
    return true;
  }
  if (const auto* summons = std::get_if<Summons>(&message); summons && summons->token == session->token()) {
    session->report_now();
    return true;
  }

  if (auto* verdicts = std::get_if<Verdicts>(&message); verdicts && verdicts->token == session->token()) {
    push_news(std::move(*verdicts));
    return true;
  }
  const auto* introduce = std::get_if<Introduce>(&message);
  if (!introduce || introduce->token != session->token()) return false;
  // After a pause, the caller has long given up.
  if (now - datagram.arrived < 1s) push_news(Introduction{introduce->caller});
  return true;
}

bool TrackerClient::handle_reply(Instant now, Instant arrived, TrackerSession& session, Reply& reply) {
  if (reply.flaw && !wallet_.has_ticket()) reply.wait = kWaitWithoutTicket;
  const std::optional<Address> seen_before = session.seen_as();
  const std::optional<Instant> sent = session.accept(arrived, reply);
  if (!sent) return false;
  if (extras_) extras_->version_mismatch.reset();
  locate_origin(reply, session.address());
  if (seen_before && seen_before != session.seen_as()) nat_.note_move();
  if (reply.refusal == Refusal::kNone || reply.flaw) learn_event(*sent, arrived, reply);
  if (reply.time && clock_.known() && clock_doubt(now) > kGreatDoubt) session.report_now();
  wallet_.handle_reply(now, reply);

  if (reply.refusal != Refusal::kNone) {
    const auto busy = [](const TrackerSession& each) { return each.refusal() == Refusal::kBusy; };
    if (!joined_ && std::ranges::all_of(sessions_, busy)) report_refusal(now);
    return true;
  }
  if (reply.level && run_of(reply.edition) == run_of(edition())) {
    own_extras().level_run = run_of(edition());
    if (replaces(*reply.level, level())) own_extras().level = *reply.level;
  }
  if (reply.proven || reply.has_crowd) has_crowd_ = reply.has_crowd;
  if (reply.proven) net_closed_ = reply.net_closed;
  if (reply.proven && reply.edition < edition()) session.report_soon();
  if (reply.batch && clock_.known()) take_batch(now, session.address(), reply);
  // The echo of a new cookie asks for the batch that comes with introductions. A symmetric NAT shows only in
  // the second tracker's answer, and then the batch that the first echo asked for is out of reach.
  if (!reply.proven && wanting_ && (!echo_asks_ || reach() == Reach::kSymmetric)) {
    session.ask_for_candidates();
    echo_asks_ = true;
    last_ask_ = now;
  }
  return true;
}

bool TrackerClient::handle_origin_reply(const Datagram& datagram, Reply& reply) {
  const auto sent = datagram.from == origin_ ? with_origin_.match(reply.token, reply.sent_us) : std::nullopt;
  if (!sent) return false;
  reply.origin = datagram.from;
  learn_event(*sent, datagram.arrived, reply);
  return true;
}

void TrackerClient::learn_event(Instant sent, Instant arrived, const Reply& reply) {
  heard_ = arrived;
  last_round_trip_ = arrived - sent;
  // A tracker that missed the last event's end lets us in. That end is still not the one that we came for.
  const auto not_ours = [&](const TrackerSession& each) {
    return each.ended_before_us(edition_of(reply.beacon));
  };
  const bool usable =
      reply.beacon && (reply.time || clock_.known()) && std::ranges::none_of(sessions_, not_ours);
  if (usable && edition_of(reply.beacon) > edition() && is_authentic(*crypto_, channel_, *reply.beacon)) {
    if (run_of(edition_of(reply.beacon)) != run_of(edition())) note_new_run(reply.beacon->beacon);
    beacon_ = reply.beacon->beacon;
    beacon_signature_ = reply.beacon->signature;
    wallet_.set_keys(beacon_->tickets);
  }
  // A tracker that is still on an older run has an older clock and origin.
  if (!beacon_ || run_of(reply.edition) != beacon_->first_segment) return;
  if (reply.origin) origin_ = reply.origin;
  if (!reply.time) return;
  // One answer alone may have waited out a hiccup, and would set the clock back by as much.
  if (std::exchange(clock_run_, beacon_->first_segment) != beacon_->first_segment) clock_.allow_step();
  clock_.observe(sent, *reply.time, arrived);
}

// An origin that has restarted may not know how far it had come, and its partners may have forgotten too.
void TrackerClient::note_new_run(const Beacon& beacon) {
  origin_.reset();
  if (!beacon_ || !receipts_ || receipts_->highest.number >= beacon.first_segment) return;
  receipts_->earlier = receipts_->highest;
  for (TrackerSession& session : sessions_) session.owe_receipt();
}

void TrackerClient::take_batch(Instant now, const Address& tracker, Reply& reply) {
  if (!wallet_.pass() && wallet_.flaw()) return;  // Nobody would listen to us.
  // Only a host that nobody has sent to yet can knock as a stranger.
  if (now < patience_ends_ && knocks_.empty()) knocks_ = std::move(reply.batch->strangers);
  if (!reply.batch->candidates.empty() && (reply.proven || !joined_)) {
    push_news(Candidates{std::move(reply.batch->candidates), tracker, reply.rung});
    joined_ = true;
  }
  if (!reply.proven) return;
  hail(reply.batch->hails);
  wanting_ = !joined_;
  asks_ = 0;
  echo_asks_ = false;
  const Duration wait = std::clamp<Duration>(reply.wait, kQuickRetry, 5s);
  may_ask_ = now + random_.between(wait * 3 / 4, wait);
  for (TrackerSession& session : sessions_) session.stop_asking();
}

void TrackerClient::note_knock(Instant now, const Address& from) {
  const bool was_open = nat_.open();
  nat_.note_knock(now, from);
  if (was_open == nat_.open()) return;
  // Viewers that can reach only open hosts are waiting for this news.
  for (TrackerSession& session : sessions_) session.report_now();
}

void TrackerClient::note_version(const Datagram& datagram) {
  const auto session = std::ranges::find(sessions_, datagram.from, &TrackerSession::address);
  if (session == sessions_.end()) return;
  if (const auto version = session->matcher().match_version(channel_, datagram.bytes))
    own_extras().version_mismatch = explain_version(*version);
}

// One tracker is enough while it answers. After that, all are asked.
void TrackerClient::report_refusal(Instant now) {
  Refusal refusal = Refusal::kNone;
  Instant retry = kNever;
  for (const TrackerSession& session : sessions_) {
    refusal = std::max(refusal, session.refusal());
    if (session.refusal() == Refusal::kBusy) retry = std::min(retry, session.refused_until());
  }
  const Duration after = retry > now && retry != kNever ? retry - now : kPatience;
  push_news(RetryLater{after, wallet_.flaw() ? std::string{reason_for(*wallet_.flaw())}
                                             : version_mismatch().value_or(reason_for(refusal))});
  patience_ends_ = now + std::max(after, kPatience) + 500ms;
}

const TrackerClient::Extras& TrackerClient::extras() const {
  static const Extras none;
  return extras_ ? *extras_ : none;
}

TrackerClient::Extras& TrackerClient::own_extras() {
  if (!extras_) extras_ = std::make_unique<Extras>();
  return *extras_;
}

void TrackerClient::push_news(TrackerNews news) {
  if (news_.size() < kMostNews) news_.push_back(std::move(news));
}

void TrackerClient::reschedule(Instant now) {
  rescheduled_ = now;
  // Leaving drops the sessions.
  if (!leaving_) wallet_.review(now, event_time(now), sessions_, presence_.receiving);
  Instant next = std::min(next_ask(), joined_ ? kNever : patience_ends_);
  for (const TrackerSession& session : sessions_) next = std::min(next, session.due());
  if (homing_) next = std::min(next, homing_->next_wakeup());
  if (leaving_) next = sessions_.empty() ? kNever : now;
  next_wakeup_ = knocks_.empty() && !asking_origin_ ? std::max(next, now) : now;
}

}  // namespace mixcast
