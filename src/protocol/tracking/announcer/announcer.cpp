#include "protocol/tracking/announcer/announcer.h"

#include "protocol/tracking/cookie_jar.h"

namespace mixcast {
namespace {

using namespace tracking;

// Short, so that a restarted tracker can serve joiners again before they lose patience.
constexpr Duration kAnnounceInterval = 250ms;
constexpr Duration kAskInterval = 100ms;
// How long the first answer waits for the other trackers, which may know more: briefly if it has the clock.
constexpr Duration kWaitIfKnown = 30ms;
constexpr Duration kWaitIfUnknown = 250ms;
constexpr Duration kTrackerSilence = 4 * kAnnounceInterval;
constexpr Duration kStaleTestimony = 1min;
// Viewers of an earlier run call again within this time, and tell its clock.
constexpr Duration kWaitForViewers = 2s;
// Whoever still has the event clock gets this long to tell it, before it is resumed from the folder.
constexpr Duration kWaitToResume = 3s;
constexpr Duration kFirstWarning = 1s;
constexpr Duration kWarningInterval = 10s;
constexpr Duration kAudienceGoesStale = 2s;
constexpr std::size_t kMostIntroductions = 4096;

// With partners it is more than two inputs may be apart, so that nothing new passes for a version of what is
// stored. A lone origin has no terms: if its clock overtook the lost one, a later start could number lower.
Duration resuming_step(const AnnouncerConfig& config) { return config.elected ? 10s : 250ms; }

}  // namespace

Announcer::Announcer(Instant now, const Crypto& crypto, AnnouncerConfig config, PeerId self, const Seed& seed)
    : crypto_(&crypto),
      config_(std::move(config)),
      self_(self),
      created_(now),
      siblings_secret_(derive_random(crypto, seed, "siblings").next()),
      last_resort_(now, crypto, config_.key.channel, config_.wall_clock),
      highest_term_(config_.last_term),
      may_warn_(now + kFirstWarning) {
  if (config_.own_tickets && !config_.ticket_issuer)
    config_.ticket_issuer = ticket::own_issuer(crypto, config_.key).channel;
  make_keyring();
  for (const Address& address : config_.trackers) {
    const auto token = derive_random(crypto, seed, "token for " + address.to_string()).next();
    sessions_.push_back(
        {.address = address, .matcher = Matcher{static_cast<std::uint32_t>(token)}, .due = now});
  }
  reschedule();
}

void Announcer::set_spare_lanes(int count) { spare_lanes_ = count; }

void Announcer::set_wall_clock(Instant now, EventTime time) {
  config_.wall_clock = time - (now - created_);
  last_resort_.set_wall_clock(now, time);
}

void Announcer::note_moment(Instant now, EventTime time) {
  if (config_.last_moment && time > *config_.last_moment + resuming_step(config_) + (now - created_))
    config_.last_moment = time - (now - created_);
}

void Announcer::appoint(Instant now, const Appointment& appointment) {
  appointment_ = appointment;
  highest_term_ = std::max(highest_term_, appointment.term);
  try_to_start(now);
  reschedule();
}

void Announcer::leap(Instant now) {
  begin_run(now, event_time(now), number_limit(event_time(now), term()));
  reschedule();
}

// Joiners begin at the base rung, so trackers hear at once when that changes.
void Announcer::set_level(Instant now, const Level& level) {
  const Level before = std::exchange(level_, level);
  if (before.base() == level.base() && before.ladder == level.ladder) return;
  for (Session& session : sessions_) session.due = std::min(session.due, now);
  reschedule();
}

void Announcer::retire() {
  retired_ = true;
  sessions_.clear();
  reschedule();
}

void Announcer::state(Instant now, Statement statement) {
  for (const Session& session : sessions_) {
    statement.token = session.matcher.token();
    if (beacon_) statements_.push(now, session.address, statement);
  }
}

void Announcer::end_event(Instant now, SegmentId end) {
  if (!beacon_) return;
  Beacon ended = beacon_->beacon;
  ended.end = end;
  publish_beacon(now, ended);
  reschedule();
}

void Announcer::handle_datagram(Instant now, const Datagram& datagram) {
  const auto session = std::ranges::find(sessions_, datagram.from, &Session::address);
  const auto message = decode(config_.key.channel, datagram.bytes);
  if (session == sessions_.end()) {
    const auto* request = message ? std::get_if<Request>(&*message) : nullptr;
    if (!request || !handle_viewer(now, datagram.from, *request)) ++dropped_;
    return;
  }
  const auto* introduce = message ? std::get_if<Introduce>(&*message) : nullptr;
  const auto* status = message ? std::get_if<Status>(&*message) : nullptr;
  const auto* verdicts = message ? std::get_if<Verdicts>(&*message) : nullptr;
  const auto* edges = message ? std::get_if<EdgeHosts>(&*message) : nullptr;
  if (edges && edges->token == session->matcher.token() && beacon_ && !retired_) {
    statements_.push(now, session->address,
                     sign_list(*crypto_, config_.key, {event_time(now), edges->hosts}));
  } else if (verdicts && verdicts->token == session->matcher.token()) {
    verdicts_ = *verdicts;
  } else if (introduce && introduce->token == session->matcher.token()) {
    if (introductions_.size() < kMostIntroductions) introductions_.push_back(introduce->caller);
  } else if (status && handle_status(now, datagram.arrived, *session, *status)) {
    reschedule();
  } else if (const auto version = session->matcher.match_version(config_.key.channel, datagram.bytes)) {
    // Ahead of "no tracker answers", which it explains.
    if (std::exchange(session->version, *version) != *version) may_warn_ = now;
    warn(now, fmt::format("at {}, {}", session->address.to_string(), explain_version(*version)));
  } else {
    ++dropped_;
  }
}

void Announcer::handle_wakeup(Instant now) {
  if (beacon_ || now < next_wakeup_) return;
  try_to_start(now);
  reschedule();
}

std::optional<Contact> Announcer::poll_introduction() {
  if (introductions_.empty()) return std::nullopt;
  const Contact caller = introductions_.front();
  introductions_.pop_front();
  return caller;
}

std::optional<std::string> Announcer::poll_warning() { return std::exchange(warning_, std::nullopt); }

std::optional<Transmit> Announcer::poll_transmit(Instant now, ByteSpan buffer) {
  if (const auto answer = last_resort_.poll_transmit(buffer)) return answer;
  if (!knocks_.empty()) {
    const Transmit knock{.to = knocks_.back(), .size = encode(config_.key.channel, Knock{self_}, buffer)};
    knocks_.pop_back();
    return knock;
  }
  if (const auto statement = statements_.poll(buffer)) return statement;
  if (now < next_wakeup_) return std::nullopt;
  const auto session = std::ranges::find_if(sessions_, [&](const Session& each) { return now >= each.due; });
  if (session == sessions_.end()) return std::nullopt;
  if (session->matcher.take_version_1_turn())
    return Transmit{.to = session->address,
                    .size = encode_version_1_question(config_.key.channel, session->matcher.token(), buffer)};
  session->due = now + (beacon_ ? kAnnounceInterval : kAskInterval);
  reschedule();
  return Transmit{.to = session->address,
                  .size = encode(config_.key.channel, announcement(now, *session), buffer)};
}

std::optional<SegmentId> Announcer::first_segment() const {
  if (!beacon_) return std::nullopt;
  return beacon_->beacon.first_segment;
}

std::optional<EventTime> Announcer::read_clock(Instant now) const {
  if (beacon_) return event_time(now);
  const Result<EventTime> start = choose_run_start(now, recent_testimonies(), own_knowledge(now));
  return start ? std::optional{*start} : std::nullopt;
}

Instant Announcer::tracker_reached(const Address& own) const {
  Instant reached = kLongAgo;
  for (const Session& session : sessions_) {
    if (session.address != own) reached = std::max(reached, session.asked);
  }
  return reached;
}

EventTime Announcer::event_time(Instant now) const {
  return EventTime{now.time_since_epoch() + clock_offset_};
}

std::optional<AudienceSummary> Announcer::audience(Instant now) const {
  std::optional<AudienceSummary> largest;
  for (const Session& session : sessions_) {
    if (!session.audience || now - session.heard > kAudienceGoesStale) continue;
    if (!largest || session.audience->viewers > largest->viewers) largest = session.audience;
  }
  return largest;
}

std::optional<Address> Announcer::rival(Instant now) const {
  return now - rival_heard_ < kTrackerSilence ? std::optional{rival_} : std::nullopt;
}

std::vector<Address> Announcer::silent_trackers(Instant now) const {
  std::vector<Address> silent;
  for (const Session& session : sessions_) {
    if (now - session.heard > kAudienceGoesStale) silent.push_back(session.address);
  }
  return silent;
}

bool Announcer::handle_viewer(Instant now, const Address& from, const Request& request) {
  const auto answers = [&](const Session& session) { return now - session.heard < kTrackerSilence; };
  if (retired_ || !request.retelling || std::ranges::any_of(sessions_, answers)) return false;
  if (request.receipt && is_earlier(request.receipt->number))
    note_earlier(last_resort_.hear(now, from, *request.receipt));
  if (beacon_) {
    last_resort_.answer(now, from, request, *beacon_, event_time(now));
  } else {
    // Others get time to be heard, so that the first need not be honest.
    if (!last_resort_.testimony(now, false)) hearing_until_ = now + kWaitIfUnknown;
    last_resort_.hear(now, from, *request.retelling);
  }
  return true;
}

bool Announcer::handle_status(Instant now, Instant arrived, Session& session, const Status& status) {
  if (status.token == session.matcher.token()) hear_key(now, session, status);
  const std::optional<Instant> sent = session.matcher.match(status.token, status.sent_us);
  if (!sent) return false;
  const bool foreign = status.beacon && status.beacon->beacon.origin != self_;
  if (foreign && !is_authentic(*crypto_, config_.key.channel, *status.beacon)) return false;
  const bool has_news = status.receipt && (!beacon_ || status.receipt->number > published_before_);
  if (has_news && !is_authentic(*crypto_, config_.key.channel, *status.receipt)) return false;

  session.cookie = status.cookie;
  session.heard = arrived;
  session.asked = *sent;
  session.audience = status.audience;
  if (foreign) highest_term_ = std::max(highest_term_, status.beacon->beacon.term);
  if (foreign && edition_of(status.beacon->beacon) > (others_beacon_ ? edition_of(*others_beacon_) : 0))
    others_beacon_ = status.beacon->beacon;
  note_earlier(status.published.value_or(0));
  if (foreign) note_earlier(status.beacon->beacon);
  if (has_news) note_earlier(status.receipt->number);
  if (!beacon_) {
    take_testimony(now, *sent, session, status);
    return true;
  }
  watch_for_rival(now, *sent, status);
  // A tracker that has restarted gets its new cookie back at once.
  if (!status.accepted && !session.echoing) session.due = now;
  session.echoing = !status.accepted;
  return true;
}

bool Announcer::is_earlier(SegmentId number) const {
  return !beacon_ || has_lost() || number < beacon_->beacon.first_segment;
}

void Announcer::note_earlier(SegmentId published) {
  if (is_earlier(published)) published_before_ = std::max(published_before_, published);
}

void Announcer::note_earlier(const Beacon& beacon) {
  if (!beacon.end || !is_earlier(*beacon.end)) return;
  ended_before_ = std::max(ended_before_, *beacon.end);
  if (*beacon.end > beacon.first_segment) note_earlier(*beacon.end - 1);
}

void Announcer::take_testimony(Instant now, Instant sent, Session& session, const Status& status) {
  // The tracker read its clocks after `sent`, so dating them then can only err forward. But one that was
  // frozen answers so late that it would step the event clock, and so is heard only for want of a better
  // answer.
  if (now - sent > kTrackerSilence && !recent_testimonies().empty()) return;
  session.testimony = {.at = sent,
                       .wall_clock = status.wall_clock,
                       .running_clock = status.running_clock,
                       .retold_clock = status.retold_clock,
                       .receipt = status.receipt,
                       .is_own = session.address == config_.own_tracker};
  if (status.beacon) session.testimony->beacon = status.beacon->beacon;
  const Duration wait = (now - sent) + (status.running_clock ? kWaitIfKnown : kWaitIfUnknown);
  decide_at_ = std::min(decide_at_, now + wait);
  try_to_start(now);
}

// A standby may wait for hours, in which the clock of a tracker that has gone would drift.
std::vector<Testimony> Announcer::recent_testimonies() const {
  Instant newest = kLongAgo;
  for (const Session& session : sessions_) newest = std::max(newest, session.heard);
  std::vector<Testimony> testimonies;
  for (const Session& session : sessions_) {
    if (session.testimony && newest - session.heard < kStaleTestimony)
      testimonies.push_back(*session.testimony);
  }
  return testimonies;
}

OwnKnowledge Announcer::own_knowledge(Instant now) const {
  const Duration age = now - created_;
  OwnKnowledge own{config_.wall_clock + age, config_.last_stored, config_.key_is_new, config_.elected};
  if (config_.last_moment && age >= kWaitToResume)
    own.resumed = *config_.last_moment + resuming_step(config_) + age;
  return own;
}

void Announcer::try_to_start(Instant now) {
  if (config_.elected && !appointment_) {
    decide_at_ = kNever;
    return;
  }
  std::vector<Testimony> testimonies = recent_testimonies();
  if (!appointment_ && !testimonies.empty() && testimonies.size() < sessions_.size() && now < decide_at_)
    return;
  decide_at_ = kNever;
  if (awaits_viewers(now)) return;
  if (testimonies.empty() && now >= hearing_until_) {
    if (const auto told = last_resort_.testimony(now, config_.last_stored.has_value())) {
      testimonies.push_back(*told);
      note_earlier(*told->beacon);
    }
  }

  const OwnKnowledge own = own_knowledge(now);
  const Result<EventTime> start = choose_run_start(now, testimonies, own);
  if (!start) return warn(now, "waiting for a safe segment number: " + start.error());
  if (appointment_)
    return begin_run(now, *start,
                     appointment_->first_segment.value_or(number_limit(*start, appointment_->term)));
  const EventTime credited{first_number(*start, now - created_, testimonies, own) * 1ms};
  begin_lone_run(now, *start, credited, testimonies);
}

// It begins above every number that it knows of, in a later term's range if need be. An origin that has never
// had partners rather waits for its clock, since only the clock would survive the loss of its disk.
void Announcer::begin_lone_run(Instant now, EventTime start, EventTime credited,
                               std::span<const Testimony> testimonies) {
  SegmentId known = config_.last_number;
  for (const Testimony& each : testimonies) {
    highest_term_ = std::max(highest_term_, each.beacon ? each.beacon->term : 0);
    known = std::max(known, number_of(each.receipt));
  }
  for (; number_limit(credited, highest_term_) <= known; ++highest_term_) {
    if (highest_term_ == 0 ? !is_new_term(number_limit(credited, 0), known) : highest_term_ + 1 >= kLastTerm)
      return warn(now,
                  "waiting for a safe segment number: the clocks are behind what this event has already "
                  "published; set them right");
  }
  begin_run(now, start, number_limit(credited, highest_term_));
}

// Our own tracker reads our own wall clock, and so does not confirm it.
bool Announcer::awaits_viewers(Instant now) const {
  if (appointment_ || config_.key_is_new || !config_.own_tracker || now - created_ >= kWaitForViewers)
    return false;
  return std::ranges::none_of(sessions_, [&](const Session& each) {
    return each.testimony && (each.address != config_.own_tracker || each.testimony->running_clock ||
                              each.testimony->retold_clock);
  });
}

void Announcer::begin_run(Instant now, EventTime start, SegmentId first_segment) {
  clock_offset_ = start.time_since_epoch() - now.time_since_epoch();
  // A rival may have come further than we begin.
  if (published_before_ >= first_segment) published_before_ = 0;
  may_warn_ = now;
  superseded_since_.reset();
  publish_beacon(now, {.first_segment = first_segment,
                       .delay = config_.delay,
                       .origin = self_,
                       .term = appointment_ ? appointment_->term : highest_term_,
                       .tickets = ticket_keys()});
  review_keyring(now);
}

void Announcer::watch_for_rival(Instant now, Instant sent, const Status& status) {
  const bool superseded = status.beacon && status.beacon->beacon.origin != self_ &&
                          status.beacon->beacon.first_segment >= beacon_->beacon.first_segment;
  // Among elected origins, the term decides. The others of this key are no rivals.
  if (appointment_ && (!superseded || highest_term_ > appointment_->term)) return;
  if (superseded && !superseded_since_) superseded_since_ = now;
  if (status.rival) {
    rival_ = *status.rival;
    rival_heard_ = now;
    warn(now, fmt::format("another origin, at {}, is using this key; viewers are sent to {}",
                          rival_.to_string(), superseded ? "that one until it stops" : "this one"));
  }
  // Every tracker gets time to say that it still hears the other.
  if ((superseded || has_lost()) && !beacon_->beacon.end &&
      now - std::max(*superseded_since_, rival_heard_) > kTrackerSilence)
    take_audience_back(now, sent, status);
}

// The other run's clock may be ahead of ours. Its numbers are behind that clock.
void Announcer::take_audience_back(Instant now, Instant sent, const Status& status) {
  const Beacon& other = (status.beacon ? *status.beacon : *beacon_).beacon;
  const EventTime proved = std::max(event_time(now), proved_by(other));
  const EventTime retold = std::min(status.retold_clock.value_or(EventTime{}), proved + kMostHearsay);
  const EventTime start = std::max(proved, status.running_clock.value_or(retold) + (now - sent)) + 1ms;
  begin_run(now, start, number_limit(start, highest_term_));
  warning_ = "the other origin with this key has gone; this one takes the audience back";
}

void Announcer::publish_beacon(Instant now, const Beacon& beacon) {
  beacon_ = sign_beacon(*crypto_, config_.key, beacon);
  decide_at_ = kNever;
  for (Session& session : sessions_) session.due = now;
}

Announce Announcer::announcement(Instant now, Session& session) {
  Announce announce{.token = session.matcher.token(),
                    .sent_us = session.matcher.stamp(now),
                    .has_tickets = keyring_.has_value(),
                    .awaits_keyframe = published_ != 0 && (!has_keyframe_ || withholds_)};
  if (beacon_ && now - session.heard < CookieJar::kLifetime) {
    review_keyring(now);
    if (keyring_) announce.secrets = secrets_for(now, session);
    announce.signed_claim =
        sign_claim(*crypto_, config_.key,
                   {.cookie = session.cookie,
                    .cookie_held = now - session.heard,
                    .time = event_time(now),
                    .token = announce.token,
                    .spare_lanes = spare_lanes_,
                    .beacon = *beacon_,
                    .siblings = siblings_of(session.address),
                    .net_cap = config_.net_cap,
                    .published = published_,
                    .level = level_,
                    .revoked_edges = config_.revoked_edges,
                    .generation = keyring_ ? std::optional{keyring_->secrets().generation()} : std::nullopt});
  }
  return announce;
}

Siblings Announcer::siblings_of(const Address& tracker) const {
  Siblings siblings{siblings_secret_};
  for (const Address& other : config_.trackers) {
    if (other != tracker && siblings.addresses.size() < kMaxSiblings) siblings.addresses.push_back(other);
  }
  return siblings;
}

void Announcer::warn(Instant now, std::string warning) {
  if (now < may_warn_) return;
  warning_ = std::move(warning);
  may_warn_ = now + kWarningInterval;
}

void Announcer::reschedule() {
  next_wakeup_ = decide_at_;
  for (const Session& session : sessions_) next_wakeup_ = std::min(next_wakeup_, session.due);
}

}  // namespace mixcast
