#include "protocol/mesh/neighbors/neighborhood.h"

#include "protocol/mesh/tuning.h"

namespace mixcast {
namespace {

constexpr std::size_t kMaxLost = 24;
constexpr std::size_t kMaxDialed = 48;
// For this long, datagrams may still come that were sent before a link was opened, or left a rung.
constexpr Duration kCrossing = 1s;

// An order holds a seat for a round trip and this long. What has not left by then is not sent.
constexpr Duration kOrderLife = 500ms;
// Packets may still come for this long after we withdraw a standing order, if our word is lost.
constexpr Duration kWithdrawal = tuning::kStatusPeriod + 50ms;
// A supplier sends nothing later than this after it has had an order, or an order's withdrawal.
constexpr Duration kLongestPush = tuning::kTwoTries + tuning::kLiveAge;
// By then an order and its answer have each outlasted a hiccup. What comes later, nobody has ordered.
constexpr Duration kLatestAnswer = 2 * tuning::kLongestHiccup + kLongestPush;
// Of the slack: for late lanes, and for silent neighbors.
constexpr int kLivePercent = 40;
constexpr int kTrustPercent = 20;

bool is_bulk(const wire::Message& message) {
  const auto* probe = std::get_if<wire::Probe>(&message);
  return std::holds_alternative<wire::Coded>(message) || (probe != nullptr && !probe->ping);
}

wire::LaneSet granted_in(const wire::Status& status) {
  wire::LaneSet lanes = 0;
  for (const wire::Grant& grant : status.grants)
    lanes |= grant.standing != wire::Standing::kRefused ? wire::only(grant.lane) : 0;
  return lanes;
}

// A datagram that was overtaken may hold an older status than one that we have acted on.
void drop_stale_status(std::uint64_t& newest, std::uint64_t counter, wire::Packet& packet) {
  auto& messages = packet.messages;
  const auto stale = [&](const wire::Message& message) {
    if (!std::holds_alternative<wire::Status>(message)) return false;
    newest = std::max(newest, counter);
    return counter < newest;
  };
  messages.erase(std::remove_if(messages.begin(), messages.end(), stale), messages.end());
}

bool is_goodbye(const wire::Packet& packet) {
  return !packet.messages.empty() && std::holds_alternative<wire::Goodbye>(packet.messages.front());
}

// After a goodbye in the rung of that message, whoever said it. A host that has spoken in no other has then
// closed the link, and we would wait for it there until the link timed out.
void part_if_unanswered(const LinkTable& table, const LinkMessage& left) {
  wire::Few<std::pair<Neighborhood*, const Neighbor*>, kMaxRungs + 1> others;
  for (Neighborhood* each : table.rungs) {
    const auto found =
        std::ranges::find_if(each->all(), [&](const Neighbor* one) { return one->id.link == left.link; });
    if (each->rung() == left.rung || found == each->all().end()) continue;
    if ((*found)->status_heard) return;
    others.emplace_back(each, *found);
  }
  for (const auto& [rung, neighbor] : others) rung->part(*neighbor);
}

std::uint16_t tag_of(const Neighbor* neighbor) { return path_tag(neighbor->peer); }

}  // namespace

Neighborhood::Neighborhood(const Crypto& crypto, const LinkConfig& config, int seats, const Seed& seed)
    : Neighborhood(std::make_shared<LinkTable>(crypto, config, seats, seed), kWholeStream) {}

Neighborhood::Neighborhood(std::shared_ptr<LinkTable> table, Rung rung)
    : table_(std::move(table)),
      links_(table_->links),
      seats_(table_->seats),
      rung_(rung),
      outbox_(links_.slots()),
      by_link_(links_.slots()),
      left_(links_.slots(), kLongAgo) {
  table_->rungs.push_back(this);
}

Neighborhood::~Neighborhood() { std::erase(table_->rungs, this); }

const Neighbor* Neighborhood::find(NeighborId id) const {
  const Entry* entry = by_link_[id.link].get();
  return entry != nullptr && entry->neighbor.id == id ? &entry->neighbor : nullptr;
}

const Neighbor* Neighborhood::find(PeerId peer) const {
  const auto alike = tagged(path_tag(peer));
  const auto found = std::ranges::find(alike, peer, &Neighbor::peer);
  return found == alike.end() ? nullptr : *found;
}

std::span<const Neighbor* const> Neighborhood::tagged(std::uint16_t tag) const {
  return std::ranges::equal_range(by_tag_, tag, {}, tag_of);
}

bool Neighborhood::take_seat(Instant now, const Neighbor& neighbor, SeatUse use) {
  const Duration span = neighbor.path.round_trip() + kOrderLife;
  if (!seats_.take(now, neighbor.id, use, span)) return false;
  by_link_[neighbor.id.link]->dealt = now;
  by_link_[neighbor.id.link]->dealing_until = now + span;
  return true;
}

void Neighborhood::note_order(Instant now, const Neighbor& supplier) {
  by_link_[supplier.id.link]->ordered = now;
}

void Neighborhood::note_held_back(const Neighbor& neighbor, int bytes) {
  own(neighbor).windowed = neighbor.traits.window > 0 && !neighbor.bypass.in;
  own(neighbor).windowed_out = neighbor.traits.window > 0 && !neighbor.bypass.out;
  own(neighbor).held_back = bytes;
  // A coded packet may be among them.
  if (bytes > 0 && seats_.held_by(ticked_, neighbor.id))
    seats_.extend(ticked_, neighbor.id, ticked_ + kSeatCooling);
}

std::int64_t Neighborhood::read_windows() {
  std::int64_t total = 0;
  for (const Neighbor* neighbor : open_) {
    const auto held = std::ranges::find(table_->held_back, contact(*neighbor).address, &HeldBack::to);
    const HeldBack state = held != table_->held_back.end() ? *held : HeldBack{};
    own(*neighbor).bypass = state.bypass;
    note_held_back(*neighbor, static_cast<int>(state.bytes));
    total += neighbor->held_back;
  }
  return total;
}

Duration Neighborhood::live_age() const { return tuning::kLiveAge + slack() * kLivePercent / 100; }

// A full window is silent until it is acknowledged. An edge's silence is a whole shard's, and cannot wait.
bool Neighborhood::suspects(const Neighbor& neighbor, Cadence cadence) const {
  const Duration window = neighbor.windowed ? neighbor.path.round_trip() * 3 / 2 : 0ms;
  const Duration trust = is_edge(neighbor.peer) ? 0ms : slack() * kTrustPercent / 100;
  return neighbor.path.liveness().suspect(table_->clock.now() - window - trust, cadence);
}

bool Neighborhood::grant_favor(Instant now, const Neighbor& neighbor) {
  Instant& from = by_link_[neighbor.id.link]->favors_from;
  if (from > now + 500ms) return false;
  from = std::max(from, now) + 50ms;
  return true;
}

void Neighborhood::dial(Instant now, const Contact& peer) {
  if (peer.id == self() || table_->avoids(now, peer)) return;
  for (const Neighborhood* other : table_->rungs) {
    const Neighbor* linked = other != this ? other->find(peer.id) : nullptr;
    if (linked != nullptr) return adopt(now, *linked);
  }
  std::erase(dialed_, peer.id);
  if (dialed_.size() == kMaxDialed) dialed_.erase(dialed_.begin());
  dialed_.push_back(peer.id);
  links_.dial(now, peer);
}

void Neighborhood::part(const Neighbor& neighbor) {
  // If our goodbye is lost, it pushes on until its lease ends.
  if (neighbor.ordered_lanes != 0)
    seats_.extend(ticked_, neighbor.id, ticked_ + tuning::kLease + kSeatCooling);
  say(wire::Goodbye{}, neighbor.id.link, neighbor.path.heard(), rung_);
  close(neighbor);
}

// A goodbye would close the link if it came before our first word in this rung. So turn_away() says that
// later.
void Neighborhood::take_servers(Instant now, Neighborhood& old) {
  for (std::size_t i = old.open_.size(); i-- > 0;) {
    const Neighbor& server = *old.open_[i];
    if (!is_edge(server.peer) && server.peer != table_->origin) continue;
    adopt(now, server);
    if (!by_link_[server.id.link]) continue;
    say(wire::Status{}, server.id.link, now, old.rung_);
    old.forget(server);
  }
}

void Neighborhood::say(const wire::Message& message, LinkId link, Instant stamp, Rung rung) {
  std::array<std::uint8_t, kMaxDatagram> buffer{};
  Writer out = begin(stamp, buffer);
  wire::write(out, message);
  const Transmit sealed = links_.seal(link, buffer, out.size(), rung);
  table_->goodbyes.emplace_back(sealed.to, Bytes(buffer.data(), buffer.data() + sealed.size));
}

void Neighborhood::close(const Neighbor& neighbor) {
  if (in_other_rung(neighbor.id.link) == nullptr) links_.close(neighbor.id.link);
  forget(neighbor);
}

void Neighborhood::avoid(Instant now, PeerId peer, Duration span) {
  MIXCAST_TRACE("neighbor.avoided", {"peer", peer}, {"for_ms", span});
  const Neighbor* culprit = find(peer);
  table_->avoid(now, peer, culprit != nullptr ? std::optional{contact(*culprit).address} : std::nullopt,
                span);
  for (Neighborhood* each : table_->rungs) {
    if (const Neighbor* neighbor = each->find(peer)) each->part(*neighbor);
  }
}

const Neighbor* Neighborhood::receive(Instant now, const Datagram& datagram, wire::Packet& packet) {
  for (Neighborhood* each : table_->rungs) each->wake_up(now);
  const auto message = links_.handle_datagram(now, datagram);
  const bool opened = follow_links(now, message);
  if (!message || (!opened && !by_link_[message->link] && in_other_rung(message->link) == nullptr))
    return nullptr;
  const bool well_formed = wire::parse(message->plaintext, packet);
  if (!well_formed) packet.messages.clear();
  if (message->rung != rung_) turn_away(now, *message, packet);
  if (is_goodbye(packet)) part_if_unanswered(*table_, *message);
  if (!well_formed) {
    ++table_->malformed;
    return nullptr;
  }
  if (message->rung == rung_ && !by_link_[message->link] && !is_goodbye(packet)) {
    if (const Neighbor* linked = in_other_rung(message->link)) adopt(now, *linked);
  }
  note_datagram(now, datagram.arrived, *message, packet);
  Entry* entry = message->rung == rung_ ? by_link_[message->link].get() : nullptr;
  if (entry == nullptr) return nullptr;
  entry->heard = entry->neighbor.path.heard();
  if (std::ranges::any_of(packet.messages, is_bulk)) seat_sender(now, *entry, packet);
  report_losses(now, entry->neighbor);
  drop_stale_status(entry->status_counter, message->counter, packet);
  return &entry->neighbor;
}

bool Neighborhood::follow_links(Instant now, const std::optional<LinkMessage>& message) {
  const auto opened = links_.poll_opened();
  if (opened) open(now, *opened, message ? std::optional{message->rung} : std::nullopt);
  if (const auto welcomed = links_.poll_welcomed(); welcomed && !table_->avoids(now, welcomed->caller)) {
    for (Neighborhood* each : table_->rungs) each->to_greet_.push_back(*welcomed);
  }
  while (const auto link = links_.poll_displaced()) {
    for (Neighborhood* each : table_->rungs) {
      if (each->by_link_[*link]) each->part(each->by_link_[*link]->neighbor);
    }
  }
  return opened.has_value();
}

// A host greets a caller in all of its rungs, and a goodbye in one of those could close the new link.
void Neighborhood::turn_away(Instant now, const LinkMessage& message, const wire::Packet& packet) {
  const Entry* entry = by_link_[message.link].get();
  const Neighbor* known = entry != nullptr ? &entry->neighbor : in_other_rung(message.link);
  if (!is_goodbye(packet) && (known == nullptr || table_->clock.now() - known->opened > kCrossing)) {
    say(wire::Goodbye{}, message.link, now, message.rung);
    part_if_unanswered(*table_, message);
  } else if (std::ranges::any_of(packet.messages, is_bulk)) {
    say(wire::Status{}, message.link, now, message.rung);
  }
  if (known == nullptr) links_.close(message.link);
}

// All rungs of a link share its counter, so each sees every datagram, or it would take the others' for lost.
void Neighborhood::note_datagram(Instant now, Instant arrived, const LinkMessage& message,
                                 const wire::Packet& packet) {
  bool counted = false;
  for (const Neighborhood* each : table_->rungs) {
    if (!each->by_link_[message.link]) continue;
    Neighbor& from = each->by_link_[message.link]->neighbor;
    const std::uint64_t missing = from.path.missing();
    const auto arrival = from.path.note_datagram(arrived, message.counter, packet.stamp);
    if (std::exchange(counted, true)) continue;
    // A goodbye bears an old stamp. From a neighbor that was paused, it would make our cut look like a
    // hiccup.
    if (!is_goodbye(packet)) table_->note_arrival(now, from, arrival);
    table_->guards.detector(message.link)
        .note_arrival(arrived, arrival.queued, std::ranges::any_of(packet.messages, is_bulk),
                      from.path.missing() > missing);
    table_->note_losses(static_cast<std::int64_t>(from.path.missing() - missing));
  }
}

void Neighborhood::note_status_heard(Instant arrived, const Neighbor& from, const wire::Status& status,
                                     const wire::Offer& offer) {
  Neighbor& neighbor = own(from);
  neighbor.status_heard = arrived;
  neighbor.holdings = status.holdings;
  neighbor.offer = offer;
  neighbor.claims_captive = status.offer.captive;
  neighbor.alarm = status.alarm;
  neighbor.granted_lanes = granted_in(status);
  if (!status.echo) return;
  neighbor.path.note_echo(arrived, *status.echo);
  Entry& entry = *by_link_[from.id.link];
  const Instant echoed = arrived - wire::between(status.echo->sent, wire::stamp_of(arrived));
  if (echoed + 1ms < entry.ordered || neighbor.granted_lanes != 0) return;
  entry.ordered = kNever;
  entry.dealing_until = std::max(entry.dealing_until, arrived + kLongestPush);
}

void Neighborhood::note_status_sent(Instant now, const Neighbor& to, const wire::Status& status) {
  Neighbor& neighbor = own(to);
  neighbor.served_lanes = granted_in(status);
  if (neighbor.ordered_lanes != 0 || !status.orders.empty()) note_order(now, to);
  neighbor.ordered_lanes = 0;
  for (const wire::StandingOrder& order : status.orders) neighbor.ordered_lanes |= wire::only(order.lane);
  // In a tiny mesh, every reading of a neighbor's queue waits for our echo.
  const bool busy = !status.orders.empty() || !status.grants.empty() || size() <= 3;
  outbox_.note_status(to, now + (busy ? tuning::kStatusPeriod : tuning::kIdleStatusPeriod));
}

void Neighborhood::tick(Instant now) {
  if (now >= links_.next_wakeup()) links_.handle_wakeup(now);
  wake_up(now);
  ticked_ = now;
  if (table_->rungs.front() == this) table_->clock.tick();
  for (std::size_t i = open_.size(); i-- > 0;) {
    Neighbor& neighbor = own(*open_[i]);
    // Not by the receive clock: the other end gives the link up too, and does not know whose fault it was.
    if (now - by_link_[neighbor.id.link]->heard > tuning::kLinkTimeout) {
      note_lost(neighbor);
      part(neighbor);
      continue;
    }
    neighbor.path.tick();
    hold_seat(now, neighbor);
    links_.set_idle_from(neighbor.id.link, std::max(neighbor.opened, seats_.until(neighbor.id)));
    report_losses(now, neighbor);
    outbox_.tick(now, neighbor);
    if (neighbor.served_lanes != 0) outbox_.keep_alive(now, neighbor);
  }
  find_mates(now);
}

const Neighbor* Neighborhood::next_to_tell(Instant now, Rate uplink) {
  while (const auto next = outbox_.poll()) {
    const Neighbor* neighbor = find(*next);
    if (neighbor != nullptr && outbox_.take_turn(now, *neighbor, uplink)) return neighbor;
  }
  return nullptr;
}

std::optional<Welcomed> Neighborhood::next_to_greet() {
  if (to_greet_.empty()) return std::nullopt;
  const Welcomed next = to_greet_.back();
  to_greet_.pop_back();
  return next;
}

Writer Neighborhood::begin(Instant now, ByteSpan buffer) {
  Writer out{buffer.subspan(kLinkHeaderBytes,
                            std::min(buffer.size(), kMaxDatagram) - kLinkHeaderBytes - kLinkTagBytes)};
  out.u16(wire::stamp_of(now));
  return out;
}

Transmit Neighborhood::finish(Instant now, const Neighbor& to, ByteSpan buffer, const Writer& plaintext) {
  outbox_.note_sent(now, to);
  return links_.seal(to.id.link, buffer, plaintext.size(), rung_);
}

Transmit Neighborhood::finish_bulk(Instant now, const Neighbor& to, ByteSpan buffer,
                                   const Writer& plaintext) {
  MIXCAST_CHECK(seats_.held_by(now, to.id));
  seats_.extend(now, to.id, now + kSeatCooling);
  return finish(now, to, buffer, plaintext);
}

std::optional<Transmit> Neighborhood::poll_transmit(Instant now, ByteSpan buffer) {
  if (table_->goodbyes.empty()) return links_.poll_transmit(now, buffer);
  const auto [to, bytes] = std::move(table_->goodbyes.back());
  table_->goodbyes.pop_back();
  std::ranges::copy(bytes, buffer.begin());
  return Transmit{.to = to, .size = bytes.size()};
}

std::uint16_t Neighborhood::next_counter(const Neighbor& neighbor) const {
  return static_cast<std::uint16_t>(links_.next_counter(neighbor.id.link));
}

// A new link belongs to the rungs that have dialed it, and to the rung of its first message.
void Neighborhood::open(Instant now, const LinkOpened& link, std::optional<Rung> called) {
  for (Neighborhood* each : table_->rungs) {
    if (each->by_link_[link.link]) each->forget(each->by_link_[link.link]->neighbor);
    each->left_[link.link] = kLongAgo;
  }
  table_->guards.reset(link.link);
  const NeighborId id{static_cast<std::uint16_t>(link.link), ++table_->epoch};
  wire::Few<Neighborhood*, kMaxRungs + 1> owners;
  for (Neighborhood* each : table_->rungs) {
    if (std::erase(each->dialed_, link.peer.id) > 0 || each->rung_ == called) owners.push_back(each);
  }
  if (owners.empty() && !called) owners.push_back(this);
  for (Neighborhood* each : owners) each->enter(now, id, {now, link.round_trip, table_->jitter});
  if (!table_->avoids(now, link.peer)) return;
  for (Neighborhood* each : owners) each->part(*each->find(id));
}

void Neighborhood::adopt(Instant now, const Neighbor& linked) {
  if (!by_link_[linked.id.link] && now - left_[linked.id.link] > kCrossing)
    enter(now, linked.id, linked.path);
}

void Neighborhood::enter(Instant now, NeighborId id, const PathHealth& path) {
  const Contact& peer = links_.peer(id.link);
  auto& entry = by_link_[id.link];
  entry = std::make_unique<Entry>(Entry{
      {.id = id, .peer = peer.id, .opened = now, .path = path, .traits = transport().path_to(peer.address)},
      now});
  const Neighbor& neighbor = *open_.emplace_back(&entry->neighbor);
  by_tag_.insert(std::ranges::upper_bound(by_tag_, tag_of(&neighbor), {}, tag_of), &neighbor);
  MIXCAST_TRACE("neighbor.met", {"peer", peer.id}, {"address", peer.address},
                {"round_trip_ms", path.round_trip()});
  // An order that failed in another rung says nothing of this one.
  entry->neighbor.path.end_back_off();
  back_off(neighbor, table_->suspect_until(peer));
  send_status(neighbor);
}

const Neighbor* Neighborhood::in_other_rung(LinkId link) const {
  for (const Neighborhood* other : table_->rungs) {
    if (other != this && other->by_link_[link]) return &other->by_link_[link]->neighbor;
  }
  return nullptr;
}

void Neighborhood::forget(const Neighbor& neighbor) {
  MIXCAST_TRACE("neighbor.gone", {"peer", neighbor.peer},
                {"silent_ms", std::max<Duration>(ticked_ - neighbor.path.heard(), 0ms)});
  if (in_other_rung(neighbor.id.link) == nullptr) seats_.vacate(ticked_, neighbor.id);
  left_[neighbor.id.link] = ticked_;
  std::erase(open_, &neighbor);
  std::erase(by_tag_, &neighbor);
  by_link_[neighbor.id.link].reset();
}

// Nobody can keep packets from arriving. But those of a host that has no seat are not taken.
void Neighborhood::seat_sender(Instant now, const Entry& entry, wire::Packet& packet) {
  if (now < entry.dealt + kLatestAnswer) seats_.extend(now, entry.neighbor.id, now + kSeatCooling);
  if (seats_.held_by(now, entry.neighbor.id)) return;
  auto& messages = packet.messages;
  const auto coded = [](const wire::Message& each) { return std::holds_alternative<wire::Coded>(each); };
  messages.erase(std::remove_if(messages.begin(), messages.end(), coded), messages.end());
}

// A path keeps its order. So the last packet has come only once we have a datagram that was sent after it;
// until then it may lie in a buffer, for as long as a hiccup lasts.
void Neighborhood::hold_seat(Instant now, const Neighbor& neighbor) {
  Entry& entry = *by_link_[neighbor.id.link];
  Instant& until = entry.dealing_until;
  if ((neighbor.ordered_lanes | neighbor.served_lanes) != 0) {
    entry.dealt = now;
    until = std::max(until, now + neighbor.path.round_trip() + kWithdrawal);
  }
  if (now >= entry.dealt + kLatestAnswer) return;
  const Instant fresh = neighbor.path.liveness().fresh();
  const bool held_up =
      (fresh < until || entry.ordered != kNever) &&
      now < fresh + tuning::kLongestHiccup + (neighbor.supplies() ? 0ms : tuning::kIdleStatusPeriod);
  seats_.extend(now, neighbor.id, held_up ? std::max(until, now + 2 * tuning::kTick) : until);
}

// After a long pause, all that waits in the socket is stale, and its senders may have closed their links
// since.
void Neighborhood::wake_up(Instant now) {
  table_->note_running(now);
  if (ticked_ == kLongAgo || now - ticked_ < tuning::kLease) return;
  while (!open_.empty()) {
    const Neighbor& neighbor = *open_.back();
    note_lost(neighbor);
    part(neighbor);
  }
  ticked_ = now;
}

void Neighborhood::note_lost(const Neighbor& neighbor) {
  if (lost_.size() < kMaxLost) lost_.push_back(contact(neighbor));
}

void Neighborhood::report_losses(Instant now, Neighbor& neighbor) {
  while (const auto missing = neighbor.path.poll_lost(now)) {
    if (seats_.held_by(now, neighbor.id) && post(neighbor, *missing) && neighbor.path.has_delivered())
      note_order(now, neighbor);
  }
}

}  // namespace mixcast
