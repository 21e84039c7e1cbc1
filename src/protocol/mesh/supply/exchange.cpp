#include "protocol/mesh/supply/exchange.h"

#include "protocol/mesh/neighbors/poll.h"
#include "protocol/mesh/supply/thin_uplink.h"
#include "protocol/mesh/tuning.h"

namespace mixcast {
namespace {

// Notes fill a datagram only to below 250 bytes. An observer tells coded packets by their size, and must see
// none between hosts that hold no seat.
constexpr std::size_t kControlBytes = 249 - kLinkHeaderBytes - kLinkTagBytes;
static_assert(wire::kStampBytes + wire::kPassBytes + wire::kMaxNoteBytes <= kControlBytes);
// A viewer is hushed while its control traffic exceeds both shares. Only slow streams come to that.
constexpr double kHushOfStream = 0.2;
constexpr double kHushOfUplink = 0.1;
// Of a server's uplink. When roots fail, hundreds call, and even to refuse them all would make its lanes
// late. So beyond this it answers only their statuses, and its receivers.
constexpr double kSiege = 0.1;
constexpr double kToBeginGiving = 0.85;  // So that an estimate that wanders evicts nobody.
constexpr std::size_t kLeads = 3;
constexpr std::size_t kEdgeSearch = 400;

// A root's trial is short, so the origin asks the trackers this many times as often.
constexpr int kOriginPace = 4;

// Only an idle link gives way to a caller, and a repair now and then keeps one busy. So a server lets those
// that take only repairs have half of its links, and the oldest go.
void limit_repair_takers(Instant now, Neighborhood& neighbors) {
  int room = neighbors.max_links() / 2;
  const auto& all = neighbors.all();
  for (std::size_t i = all.size(); i-- > 0;) {
    const bool has_lanes = (all[i]->served_lanes | all[i]->ordered_lanes) != 0;
    if (!has_lanes && neighbors.seats().held_by(now, all[i]->id) && --room < 0) neighbors.part(*all[i]);
  }
}

// What comes over other links from the same address, and so by the same path.
Rate rate_beside(const Neighborhood& neighbors, const Neighbor& link) {
  const auto mean = [&](const Neighbor& each) { return neighbors.guards().detector(each.id.link).mean(); };
  Rate rate;
  if (mean(link) == Rate{}) return rate;
  for (const Neighbor* each : neighbors.all()) {
    if (each != &link && neighbors.contact(*each).address.ip == neighbors.contact(link).address.ip)
      rate.bits_per_second += mean(*each).bits_per_second;
  }
  return rate;
}

// Whether what comes from most other sites has queued too. Then it is our own downlink. What to take there is
// for us to choose, and no sender's guard is to.
bool all_queue(const Neighborhood& neighbors, const Neighbor& but) {
  constexpr Duration kNoQueue = 12ms;
  constexpr std::size_t kAsked = 32;
  const Duration queue = but.path.liveness().queued();
  if (queue < kNoQueue) return false;
  int lead = 0;
  for (const Neighbor* each : std::span{neighbors.all()}.first(std::min(neighbors.all().size(), kAsked))) {
    if (neighbors.contact(*each).address.ip != neighbors.contact(but).address.ip)
      lead += each->path.liveness().queued() > std::max(queue / 3, kNoQueue) ? 1 : -1;
  }
  return lead > 0;
}

}  // namespace

Exchange::Exchange(const Crypto& crypto, Neighborhood& neighbors, const Store& store, Policy& policy,
                   ExchangeConfig config, const Seed& seed)
    : neighbors_(neighbors),
      store_(store),
      config_(std::move(config)),
      passes_(crypto, neighbors),
      egress_(config_.egress ? config_.egress
                             : std::make_shared<Egress>(config_.known_uplink, config_.max_upload,
                                                        neighbors.transport())),
      books_(neighbors.max_links()),
      audit_(books_, config_.relays, neighbors.max_links()),
      supplier_(neighbors, store, audit_.credits(), policy),
      pusher_(neighbors, store, supplier_, policy),
      random_(derive_random(crypto, seed, "mixing")) {
  MIXCAST_TRACE("host.began", {"peer", neighbors_.self()});
}

const Neighbor* Exchange::receive(Instant now, const Datagram& datagram, wire::Packet& packet) {
  uplink_.note_behind(now - datagram.arrived);
  const Neighbor* from = neighbors_.receive(now, datagram, packet);
  const std::size_t ack_bytes = neighbors_.transport().path_to(datagram.from).ack_bytes;
  if (ack_bytes > 0 && (from == nullptr || !from->bypass.in)) {
    uplink_.note_overhead(now, ack_bytes);
    control_.note_sent(ack_bytes);
  }
  if (from == nullptr || !passes_.admit(now, *from, packet)) return nullptr;
  for (const wire::Message& message : packet.messages) {
    if (std::holds_alternative<wire::Goodbye>(message)) {
      neighbors_.close(*from);
      return nullptr;
    }
    handle(now, datagram.arrived, *from, message);
  }
  return from;
}

void Exchange::tick(Instant now) {
  neighbors_.tick(now);
  passes_.tick(now);
  if (config_.known_uplink) limit_repair_takers(now, neighbors_);
  if (measures_) uplink_.set_stream_rate(store_.stream_rate());
  uplink_.set_guarded(neighbors_.guards().uplink_limit());
  uplink_.set_lag(neighbors_.clock().lag().worst() * 5 / 4);
  const Rate control = control_.rate(now, uplink_.capacity());
  hushed_ = uplink_.capacity() > Rate{} &&
            control > std::max(store_.stream_rate() * kHushOfStream, uplink_.capacity() * kHushOfUplink);
  besieged_ = config_.known_uplink && control > std::max(uplink_.capacity() * kSiege, ControlLoad::kCalm * 2);
  audit_.tick(now, neighbors_, store_.flowing(now), config_.is_edge ? INT_MAX : supplier_.free_places());
  const bool keeps_uplink =
      neighbors_.transport().windowed && neighbors_.in_shard() && neighbors_.rung() != kWholeStream &&
      is_thin(uplink_.capacity() * (supplier_.booked() > 0 ? 1 : kToBeginGiving), store_.stream_rate());
  supplier_.tick(now, keeps_uplink ? Rate{} : uplink_.capacity() * share_, control * share_);
  pusher_.tick(now);
  uplink_.note_behind(pusher_.lag(now));
  if (measures_) uplink_.tick(now);
}

void Exchange::leave() {
  while (neighbors_.size() > 0) neighbors_.part(*neighbors_.all().back());
}

std::optional<Transmit> Exchange::poll_transmit(Instant now, ByteSpan buffer) {
  if (neighbors_.transport().windowed) read_windows(now);
  if (const auto transmit = compose(now, buffer)) {
    note_sent(now, *transmit);
    return transmit;
  }
  // Padding fills only what nothing else wants, so it is no part of the control load.
  const auto padding = measures_ ? prober_.poll_padding(now, buffer) : std::nullopt;
  if (padding) uplink_.note_sent(now, count_sent(*padding));
  return padding;
}

std::optional<Transmit> Exchange::poll_feed(Instant now, ByteSpan buffer) {
  std::optional<Transmit> transmit;
  while (!transmit && feeds()) {
    if (const auto push = pusher_.take(now)) transmit = send_push(now, *push, buffer);
  }
  if (transmit) note_sent(now, *transmit);
  return transmit;
}

void Exchange::note_sent(Instant now, const Transmit& transmit) {
  if (transmit.coded) return uplink_.note_sent(now, count_sent(transmit));
  note_overhead(now, transmit.size + transmit.to.header_bytes());
}

void Exchange::note_overhead(Instant now, std::size_t bytes) {
  uplink_.note_overhead(now, bytes);
  control_.note_sent(bytes);
  counters_.bytes_sent += bytes;
  counters_.control_bytes += bytes;
}

std::size_t Exchange::count_sent(const Transmit& transmit) {
  const std::size_t bytes = transmit.size + transmit.omitted + transmit.to.header_bytes();
  counters_.bytes_sent += bytes;
  transmit.coded ? ++counters_.coded_sent : counters_.control_bytes += bytes;
  return bytes;
}

std::optional<tracking::Statement> Exchange::poll_statement(Instant now, const tracking::Sources& sources) {
  auto statement = books_.poll_statement(now, neighbors_.all(), sources, config_.relays ? kOriginPace : 1);
  if (!statement || !is_on(Rule::kLedger)) return std::nullopt;
  if (config_.relays) {
    statement->starving = std::min(count_starving(now, neighbors_.all()), UINT8_MAX);
    statement->least_reach = tracking::kFairReach * wire::kLanes / std::max(supplier_.booked(), wire::kLanes);
  }
  if (config_.conduct != nullptr && !config_.conduct->amend(now, *statement)) return std::nullopt;
  return statement;
}

bool Exchange::stream_moves(Instant now) const {
  return store_.flowing(now) || now - advanced_ < 2 * tuning::kIdleStatusPeriod + store_.interval();
}

bool Exchange::stream_stands(Instant now) const {
  if (store_.flowing(now - tuning::kStillLive)) return false;
  const auto held = store_.from(0);
  const SegmentId seen = held.empty() ? store_.holdings().newest : held.back().id;
  // The last few segments before an outage reach only some.
  const SegmentId ahead = seen + store_.segments_in(tuning::kStillLive);
  const auto is_ahead = [&](const Neighbor* each) { return each->holdings.newest > ahead; };
  return std::ranges::none_of(neighbors_.all(), is_ahead);
}

bool Exchange::stream_in_reach(Instant now) const {
  return store_.flowing(now) || std::ranges::any_of(neighbors_.all(), &Neighbor::has_stream);
}

void Exchange::read_windows(Instant now) {
  if (now - windows_read_ < 4ms) return;
  windows_read_ = now;
  const std::int64_t total = neighbors_.read_windows();
  if (measures_) uplink_.estimator().note_held_back(now, total);
  pusher_.unpark(now);
}

void Exchange::handle(Instant now, Instant arrived, const Neighbor& from, const wire::Message& message) {
  if (const auto* status = std::get_if<wire::Status>(&message)) {
    handle_status(now, arrived, from, *status);
  } else if (besieged_ && from.served_lanes == 0) {
    return;
  } else if (const auto* order = std::get_if<wire::RepairOrder>(&message)) {
    if (audit_.allows_extras(now, from)) pusher_.handle_repair(now, from, *order);
  } else if (const auto* missing = std::get_if<wire::Missing>(&message)) {
    if (audit_.allows_extras(now, from)) pusher_.handle_missing(now, from, *missing);
  } else if (const auto* wish = std::get_if<wire::Wish>(&message)) {
    if (neighbors_.grant_favor(now, from)) handle_wish(from, *wish);
  } else if (const auto* request = std::get_if<wire::Introduce>(&message)) {
    if (neighbors_.grant_favor(now, from)) handle_introduce(from, *request);
  } else if (const auto* introduction = std::get_if<wire::Introduction>(&message)) {
    if (neighbors_.grant_favor(now, from) && neighbors_.pay_for_punch(from, introduction->caller))
      neighbors_.punch(now, introduction->caller);
  } else if (const auto* probe = std::get_if<wire::Probe>(&message)) {
    prober_.handle_probe(from, *probe);
  } else if (const auto* report = std::get_if<wire::ProbeReport>(&message)) {
    uplink_.estimator().handle_report(now, from.id, *report);
  }
}

void Exchange::handle_status(Instant now, Instant arrived, const Neighbor& from, const wire::Status& status) {
  if (!from.status_heard) audit_.assess(now, from, neighbors_.contact(from).address);
  if (from.holdings.newest != 0 && status.holdings.newest > from.holdings.newest) advanced_ = now;
  wire::Offer offer = audit_.believed(now, from, status.offer);
  // An edge sees the same port as its tracker, so it has no proof. The claim buys only what the HTTP stream
  // gives.
  if (config_.is_edge) offer.captive = status.offer.captive;
  neighbors_.note_status_heard(arrived, from, status, offer);
  if (status.echo) {
    const Instant sent = arrived - wire::between(status.echo->sent, wire::stamp_of(arrived));
    uplink_.estimator().handle_feedback(
        now, {from.id, *status.echo, sent, neighbors_.next_counter(from), status.offer.full},
        neighbors_.size(), from.served_lanes != 0);
    const Guard::Report report{
        .overflowed = status.offer.overflowed,
        .has_room = status.offer.path_has_room,
        .round_trip = from.path.round_trip(),
        .queue = from.path.round_trip() - from.path.least_round_trip() - from.path.liveness().queued()};
    neighbors_.guards().note_report(now, from.id.link, status.echo->lost, report,
                                    from.bypass.out && !status.offer.full);
  }
  for (const wire::StandingOrder& order : supplier_.handle_orders(
           now, from, audit_.credits()[from].believed(status.orders, supplier_.lanes_of(from))))
    pusher_.push_backlog(now, from, order);
}

void Exchange::handle_wish(const Neighbor& from, const wire::Wish& wish) {
  std::vector<std::pair<Duration, wire::Lead>> leads;
  const auto in_reach = [&](const Neighbor& other) {
    if (!other.traits.far_end->connects) return true;
    return from.traits.far_end->connects && !from.offer.captive && !other.offer.captive;
  };
  // An edge knows every offer in its shard. It gives the best of a few, or all would flock to the same.
  const auto& all = neighbors_.all();
  const std::size_t first = config_.is_edge ? random_.below(all.size()) : 0;
  for (std::size_t i = 0; i < all.size(); ++i) {
    const Neighbor* other = all[(first + i) % all.size()];
    if (config_.is_edge && (leads.size() == 2 * kLeads || i == kEdgeSearch)) break;
    if ((config_.is_edge && other->offer.room == 0) || !in_reach(*other)) continue;
    // Whoever followed a lead to another edge would take it for a viewer, and pay no toll.
    if (neighbors_.is_edge(other->peer)) continue;
    if (!may_name(neighbors_.contact(*other).address, neighbors_.contact(from).address)) continue;
    const auto& offer = other->offer.lanes[wish.lane];
    const auto& age = offer.age;
    const bool affordable = offer.affordable(wish.bid) || (wish.urgent && other->offer.urgent_room > 0);
    if (other == &from || !age || !affordable || neighbors_.suspects(*other, Cadence::kStatus)) continue;
    // A crowd's lane leaves its line only at a toll.
    const Duration late = *age + other->path.penalty() + Lan::toll_to_leave(*other);
    const Duration merit = late + std::max(other->path.one_way(), from.path.one_way()) +
                           neighbors_.lan().toll(other->is_mate == from.is_mate);
    leads.emplace_back(merit,
                       wire::Lead{wish.lane, neighbors_.contact(*other), late, other->path.round_trip()});
  }
  std::ranges::stable_sort(leads, {}, [](const auto& lead) { return lead.first; });
  leads.resize(std::min(leads.size(), kLeads));
  for (const auto& lead : leads) neighbors_.post(from, lead.second);
}

void Exchange::handle_introduce(const Neighbor& from, const wire::Introduce& request) {
  const Neighbor* callee = neighbors_.find(request.callee);
  if (callee != nullptr && may_name(neighbors_.contact(from).address, neighbors_.contact(*callee).address))
    neighbors_.post(*callee, wire::Introduction{neighbors_.contact(from)});
}

std::optional<Transmit> Exchange::compose(Instant now, ByteSpan buffer) {
  if (const auto transmit = neighbors_.poll_transmit(now, buffer)) return transmit;
  if (const auto transmit = poll_greeting(now, buffer)) return transmit;
  if (const auto transmit = poll_control(now, buffer)) return transmit;
  if (const auto transmit = measures_ ? prober_.poll_ping(now, buffer) : std::nullopt) return transmit;
  return poll_push(now, buffer);
}

// A status on the heels of the welcome lets the caller order in its first message.
std::optional<Transmit> Exchange::poll_greeting(Instant now, ByteSpan buffer) {
  while (const auto welcomed = neighbors_.next_to_greet()) {
    const Neighbor stranger{.id = {static_cast<std::uint16_t>(welcomed->route.slot)},
                            .peer = welcomed->caller.id};
    Writer out = Neighborhood::begin(now, buffer);
    write_status(now, stranger, out, wire::kMaxStatusBytes);
    passes_.write(out);
    if (const auto transmit = neighbors_.finish(*welcomed, buffer, out)) return transmit;
  }
  return std::nullopt;
}

std::optional<Transmit> Exchange::poll_control(Instant now, ByteSpan buffer) {
  const Neighbor* to = neighbors_.next_to_tell(now, uplink_.capacity());
  if (to == nullptr) return std::nullopt;
  Writer out = Neighborhood::begin(now, buffer);
  add_status(now, *to, out, wire::kMaxStatusBytes);
  passes_.write(*to, out);
  Bytes notes = neighbors_.take_notes(*to, kControlBytes - std::min(out.size(), kControlBytes));
  if (config_.conduct != nullptr) config_.conduct->amend(now, notes);
  out.bytes(notes);
  return neighbors_.finish(now, *to, buffer, out);
}

std::optional<Transmit> Exchange::poll_push(Instant now, ByteSpan buffer) {
  while (uplink_.may_send(now)) {
    const auto push = pusher_.take(now);
    if (!push) break;
    if (auto transmit = send_push(now, *push, buffer)) return transmit;
  }
  return std::nullopt;
}

std::optional<Transmit> Exchange::send_push(Instant now, const Push& push, ByteSpan buffer) {
  const Neighbor* to = neighbors_.find(push.neighbor);
  const HeldSegment* segment = store_.find(push.segment);
  if (segment == nullptr) return std::nullopt;

  wire::Coded packet{.header = segment->header(), .lane = push.lane, .holdup = push.holdup};
  std::array<std::uint8_t, kMaxRowBytes> row;
  const bool as_it_came = push.sealed && segment->sealed(*push.lane, push.index, packet);
  // Whoever takes all lanes from an edge has nobody else's packets that these must differ from.
  const bool as_dealt =
      !as_it_came && config_.is_edge && push.lane && to->served_lanes == kAllLanes && segment->body();
  if (as_dealt) segment->dealt(*push.lane, push.index, row, packet);
  if (!as_it_came && !as_dealt && !segment->mix(random_, row, packet)) return std::nullopt;
  if (config_.conduct != nullptr) {
    if (as_it_came) std::ranges::copy(packet.row, row.begin());
    packet.row = ByteView{row}.first(packet.row.size());
    if (!config_.conduct->amend(now, packet, ByteSpan{row}.first(packet.row.size()))) return std::nullopt;
  }

  if (!packet.seal.empty()) packet.row = packet.row.subspan(segment->blocks());

  Writer out = Neighborhood::begin(now, buffer);
  const std::size_t bytes =
      wire::kCodedOverhead + packet.seal.size() + packet.row.size() + segment->omitted_bytes();
  const std::size_t room = out.room() - (kMaxDatagram - to->traits.largest_datagram);
  add_status(now, *to, out, room - std::min(room, bytes));
  wire::write(out, packet);
  pusher_.note_sent(*to, push, neighbors_.next_counter(*to));

  Transmit transmit = neighbors_.finish_bulk(now, *to, buffer, out);
  transmit.omitted = segment->omitted_bytes();
  transmit.coded = true;
  neighbors_.guards().note_sent(to->id.link, transmit.size + transmit.omitted + to->traits.header_bytes);
  if (to->windowed_out)
    neighbors_.note_held_back(*to, to->held_back + static_cast<int>(transmit.size + transmit.omitted));
  charge(now, *to, transmit);
  return transmit;
}

void Exchange::charge(Instant now, const Neighbor& to, const Transmit& transmit) {
  if (store_.stream_rate() == Rate{}) return;
  const Rate stream = lane_rate(store_.stream_rate(), store_.interval()) * wire::kLanes;
  const Duration share = stream.time_for(transmit.size + transmit.omitted + to.traits.header_bytes);
  audit_.note_pushed(now, to, share);
}

// A status that is due soon rides along if there is room, which saves it a datagram of its own.
void Exchange::add_status(Instant now, const Neighbor& to, Writer& out, std::size_t room) {
  if (!neighbors_.status_due(now, to) || room < wire::kMinStatusBytes) return;
  if (const auto status = write_status(now, to, out, room)) neighbors_.note_status_sent(now, to, *status);
}

std::optional<wire::Status> Exchange::write_status(Instant now, const Neighbor& to, Writer& out,
                                                   std::size_t room) {
  wire::Message message{std::in_place_type<wire::Status>};
  auto& status = std::get<wire::Status>(message);
  status.echo = to.path.echo();
  status.holdings = store_.holdings();
  supplier_.describe(now, to, status);
  if (audit_.allows_extras(now, to)) pusher_.describe(now, to, status.offer);
  if (status.echo) {
    const OverflowDetector& detector = neighbors_.guards().detector(to.id.link);
    const bool is_our_own = all_queue(neighbors_, to);
    status.offer.overflowed = detector.overflowed() && !is_our_own;
    status.offer.path_has_room = detector.has_room(rate_beside(neighbors_, to)) || is_our_own;
  }
  status.offer.cheated = audit_.cheated(now);
  if (config_.add_orders) config_.add_orders(now, to.id, status);
  const bool withheld = config_.conduct != nullptr && !config_.conduct->amend(now, to.peer, status);

  std::array<std::uint8_t, wire::kMaxStatusBytes> encoded;
  Writer draft{encoded};
  wire::write(draft, message);
  if (draft.size() > room) return std::nullopt;
  if (!withheld) out.bytes(draft.written());
  return status;
}

}  // namespace mixcast
