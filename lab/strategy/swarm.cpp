#include "lab/strategy/swarm.h"

#include <bit>

namespace mixcast::lab {
namespace {

constexpr std::size_t kSeats = 20;
constexpr Duration kStatusPeriod = 200ms;
constexpr std::size_t kMaxNoteBytes = 18;

void put_varint(Writer& out, std::uint64_t value) {
  for (; value >= 128; value >>= 7) out.u8(value | 128);
  out.u8(value);
}

std::uint64_t get_varint(Reader& in) {
  std::uint64_t value = 0;
  for (int shift = 0, byte = 128; byte >= 128 && shift < 64; shift += 7) {
    byte = in.u8();
    value |= std::uint64_t(byte & 127) << shift;
  }
  return value;
}

NeighborId id_of(const Mate& mate) {
  return {static_cast<std::uint16_t>(mate.link), path_tag(mate.contact.id)};
}

}  // namespace

Swarm::Swarm(const Channel& channel, const Strategy& strategy, std::optional<Rate> origin_uplink,
             const Seed& seed)
    : channel(channel),
      is_origin(origin_uplink.has_value()),
      random(derive_random(channel.crypto, seed, "choices")),
      links(channel.crypto, {channel.id, is_origin ? 4096 : 40}, channel.crypto.derive(seed, "links")),
      uplink(origin_uplink, std::nullopt),
      policy(strategy.make_policy(*this)) {}

// A datagram is some notes, a byte of 255, and then a wire::Packet of at most one message.
void Swarm::handle_datagram(Instant now, const Datagram& datagram, std::optional<EventTime> clock) {
  const auto message = links.handle_datagram(now, datagram);
  while (const auto opened = links.poll_opened()) open(now, *opened);
  const auto from = message ? std::ranges::find(mates, message->link, &Mate::link) : mates.end();
  if (from == mates.end()) return;

  Reader in{message->plaintext};
  wire::Few<Note, 128> notes;
  for (int kind = in.u8(); kind != 255 && in.ok() && notes.size() < notes.capacity(); kind = in.u8())
    notes.push_back({static_cast<Note::Kind>(kind), static_cast<SegmentId>(get_varint(in)), get_varint(in)});
  wire::Packet packet;
  if (!wire::parse(in.bytes(in.remaining()), packet)) return;
  // After a pause or a cut, what was missed is not worth the wait.
  if (cut_off(now) && !is_origin) floor = wire::kNoEnd;
  heard_ = now;
  from->heard = datagram.arrived;
  from->echo = {packet.stamp, wire::stamp_of(datagram.arrived)};
  if (now - datagram.arrived > 1s) return;
  for (const Note& note : notes) handle_note(now, datagram.arrived, *from, note);

  if (packet.messages.empty()) return;
  const auto* coded = std::get_if<wire::Coded>(&packet.messages.front());
  if (coded == nullptr) return handle_message(now, *from, packet.messages[0]);
  if (clock && !notes.empty()) handle_coded(now, *from, *coded, notes.front(), *clock);
}

void Swarm::tick(Instant now, Duration delay) {
  if (now >= links.next_wakeup()) links.handle_wakeup(now);
  store.drop_born_before(now - delay - 400ms);
  std::erase_if(cooling_, [&](Instant used) { return now - used > 1100ms; });
  for (auto next = mates.begin(); next != mates.end();) {
    Mate& mate = *next++;
    mate.worth *= 0.995;
    if (now - mate.heard > 1s) {
      if (lost.size() < kSeats) lost.push_back(mate.contact);
      forget(mate);
    } else if (now >= mate.status_due) {
      post_status(now, mate);
    }
  }
  policy->tick(now);
  uplink.tick(now);
}

void Swarm::note_complete(Instant now, const HeldSegment& segment) {
  store.note_verified(now, segment);
  held_.add(segment.header().id);
  newest_ = std::max(newest_, segment.header().id);
}

void Swarm::part(Instant now, Mate& mate) {
  send_now(now, mate, wire::Goodbye{});
  forget(mate);
}

std::optional<Transmit> Swarm::poll_transmit(Instant now, ByteSpan buffer) {
  if (const auto handshake = links.poll_transmit(now, buffer)) return handshake;
  if (!sealed_.empty()) {
    const Transmit transmit = sealed_.front().first;
    std::ranges::copy(sealed_.front().second, buffer.begin());
    sealed_.pop_front();
    return transmit;
  }
  if (const auto ping = poll_ping(now, buffer)) return ping;
  while (!jobs.empty() && uplink.may_send(now)) {
    const auto job = std::ranges::min_element(jobs, {}, &Job::turn);
    const auto transmit = push(now, *job, buffer);
    if (!transmit || job->slots == 0) jobs.erase(job);
    if (transmit) return transmit;
  }
  if (uplink.estimator().wants_load() && uplink.may_send(now)) return poll_padding(now, buffer);
  const auto due = std::ranges::find_if(mates, [&](const Mate& mate) { return mate.tell_by <= now; });
  return due == mates.end() ? std::nullopt : std::optional{seal(now, *due, buffer, nullptr, 0)};
}

void Swarm::note_sent(Instant now, const Transmit& transmit) {
  const std::size_t bytes = transmit.size + transmit.omitted + transmit.to.header_bytes();
  uplink.note_sent(now, bytes);
  stats.bytes_sent += bytes;
  transmit.coded ? ++stats.coded_sent : stats.control_bytes += bytes;
}

void Swarm::open(Instant now, const LinkOpened& link) {
  if (const auto old = std::ranges::find(mates, link.link, &Mate::link); old != mates.end()) {
    old->link = -1;
    forget(*old);
  }
  Mate& mate = mates.emplace_back(Mate{link.link, link.peer, now, now, link.round_trip, !is_origin});
  is_origin || mates.size() + cooling_.size() <= kSeats ? post_status(now, mate) : part(now, mate);
}

void Swarm::forget(Mate& mate) {
  if (mate.link >= 0) links.close(mate.link);
  // Once it has had a status, it may go on pushing until it misses us.
  if (mate.status_due != kLongAgo) cooling_.push_back(mate.heard + 600ms);
  policy->forget(mate);
  std::erase_if(jobs, [&](const Job& job) { return job.to == &mate; });
  mates.remove_if([&](const Mate& other) { return &other == &mate; });
}

void Swarm::handle_note(Instant now, Instant arrived, Mate& from, const Note& note) {
  if (note.kind == Note::kEcho) {
    const wire::Echo echo{static_cast<wire::Stamp>(note.value >> 16), static_cast<wire::Stamp>(note.value)};
    const Duration elapsed = static_cast<wire::Stamp>(wire::stamp_of(arrived) - echo.sent) * wire::kStampStep;
    uplink.estimator().handle_feedback(now, {id_of(from), echo, arrived - elapsed},
                                       static_cast<int>(mates.size()), true);
  } else if (note.kind == Note::kUplink) {
    from.uplink = Rate::kbps(static_cast<double>(note.value));
    from.floor = note.segment;
  } else if (note.kind == Note::kEdge && floor == wire::kNoEnd && !is_origin) {
    // A joiner begins at the live edge. One that is back from a fault may have taken a second to get here.
    floor = note.segment - (newest_ == 0 ? 0 : static_cast<SegmentId>(note.value));
  } else if (note.kind == Note::kRank && note.value >> 8 == (note.value & 255)) {
    from.held.add(note.segment);
  } else if (note.kind == Note::kHeld) {
    from.held.add_word(note.segment, note.value);
  }
  policy->handle_note(now, from, note);
}

void Swarm::handle_coded(Instant now, Mate& from, const wire::Coded& packet, const Note& tag,
                         EventTime clock) {
  const Duration age =
      static_cast<std::int16_t>(clock.time_since_epoch() / 1ms - packet.header.born_ms) * 1ms;
  HeldSegment* segment = store.find(packet.header.id);
  if (segment == nullptr) segment = store.add(now, channel, packet.header, now - age);
  if (segment == nullptr) return;
  const bool useful = segment->add(packet, from.contact.id);
  ++stats.coded_received;
  stats.coded_redundant += useful ? 0 : 1;
  stats.coded_repairs += tag.kind == Note::kOrdered ? 1 : 0;
  from.worth += useful ? 1 : 0;
  if (useful && segment->deficit() == 0 && segment->verify(channel)) {
    note_complete(now, *segment);
    completed.push_back(segment);
  }
  policy->handle_packet(now, from, *segment, tag, useful);
  if (useful) policy->handle_gain(now, *segment, 1, &from);
}

void Swarm::handle_message(Instant now, Mate& from, const wire::Message& message) {
  if (const auto* report = std::get_if<wire::ProbeReport>(&message)) {
    uplink.estimator().handle_report(now, id_of(from), *report);
  } else if (const auto* probe = std::get_if<wire::Probe>(&message)) {
    if (probe->ping) send_now(now, from, wire::ProbeReport{*probe->ping, from.echo});
  } else {
    forget(from);
  }
}

void Swarm::post_status(Instant now, Mate& to) {
  to.status_due = now + kStatusPeriod;
  to.post({Note::kUplink, floor, static_cast<std::uint64_t>(uplink.capacity().to_kbps())}, now);
  if (to.heard > to.opened)
    to.post({Note::kEcho, 0, std::uint64_t{to.echo.sent} << 16 | to.echo.received}, now);
  if (!to.seated) return;
  if (const HeldSegment* newest = store.find(newest_); newest != nullptr && to.floor == wire::kNoEnd)
    to.post({Note::kEdge, newest_ + store.segments_in(now - newest->born()),
             static_cast<std::uint64_t>(store.segments_in(1s))},
            now);
  for (SegmentId id = newest_ / 64 * 64; id >= std::min(to.floor, newest_) / 64 * 64 && held_.word(id) != 0;
       id -= 64)
    to.post({Note::kHeld, id, held_.word(id)}, now);
  policy->describe(now, to);
}

// The same probes as the product sends.
std::optional<Transmit> Swarm::poll_ping(Instant now, ByteSpan buffer) {
  if (uplink.estimator().probe_due(now) && !mates.empty()) {
    std::vector<NeighborId> witnesses;
    std::ranges::transform(mates, std::back_inserter(witnesses), id_of);
    uplink.estimator().start_probe(now, witnesses, {});
  }
  while (const auto ping = uplink.estimator().poll_ping(now)) {
    const wire::Message message = wire::Probe{ping->id};
    const auto to = std::ranges::find(mates, ping->to, id_of);
    if (to == mates.end()) continue;
    uplink.estimator().note_ping_sent(static_cast<std::uint16_t>(links.next_counter(to->link)));
    return seal(now, *to, buffer, &message, 16);
  }
  return std::nullopt;
}

std::optional<Transmit> Swarm::poll_padding(Instant now, ByteSpan buffer) {
  // Padding counts as a coded packet, so it goes only where those do.
  std::vector<Mate*> seated;
  for (Mate& mate : mates) {
    if (mate.seated && mate.heard > mate.opened) seated.push_back(&mate);
  }
  if (seated.empty()) {
    uplink.estimator().abandon_probe(now);
    return std::nullopt;
  }
  const wire::Message padding = wire::Probe{.padding = kMaxPlaintext - 6};
  return seal(now, *seated[random.below(seated.size())], buffer, &padding, kMaxPlaintext);
}

std::optional<Transmit> Swarm::push(Instant now, Job& job, ByteSpan buffer) {
  const HeldSegment* segment = store.find(job.segment);
  if (segment == nullptr || job.to->held.has(job.segment) || now > job.expires || !job.to->alive(now))
    return std::nullopt;
  const int slot = std::countr_zero(job.slots);
  job.slots &= job.slots - 1;
  if (job.tag == Note::kOrdered) job.turn = kLongAgo;  // An order that has been begun is finished.

  std::array<std::uint8_t, kMaxRowBytes> row;
  wire::Coded packet{.header = segment->header()};
  if (job.plain && slot < segment->blocks()) {
    const ByteSpan block = ByteSpan{row}.first(channel.stored_shape(packet.header).row_bytes());
    segment->body()->source().systematic(slot, block);
    packet.row = block;
  } else if (job.plain || !segment->mix(random, row, packet)) {
    return std::nullopt;
  }
  ++job.to->worth;
  job.to->notes.push_front({job.tag, 0, static_cast<std::uint64_t>(slot)});
  const wire::Message message{packet};
  Transmit transmit = seal(now, *job.to, buffer, &message,
                           wire::kCodedOverhead + packet.row.size() + segment->omitted_bytes());
  transmit.omitted = segment->omitted_bytes();
  transmit.coded = true;
  return transmit;
}

// As many notes ride along as fit beside the message's `bytes`.
Transmit Swarm::seal(Instant now, Mate& to, ByteSpan buffer, const wire::Message* message,
                     std::size_t bytes) {
  static_assert(1 + wire::kStampBytes + wire::kCodedOverhead + kMaxRowBytes + kMaxNoteBytes <= kMaxPlaintext);
  Writer out{buffer.subspan(kLinkHeaderBytes, kMaxPlaintext)};
  for (; !to.notes.empty() && out.size() < 300 && out.room() >= bytes + kMaxNoteBytes + 3;
       to.notes.pop_front()) {
    out.u8(to.notes.front().kind);
    put_varint(out, to.notes.front().segment);
    put_varint(out, to.notes.front().value);
  }
  if (to.notes.empty()) to.tell_by = kNever;
  out.u8(255);
  out.u16(wire::stamp_of(now));
  if (message != nullptr) wire::write(out, *message);
  return links.seal(to.link, buffer, out.size());
}

void Swarm::send_now(Instant now, Mate& to, const wire::Message& message, std::size_t bytes) {
  Bytes buffer(kMaxDatagram);
  const Transmit transmit = seal(now, to, buffer, &message, bytes);
  sealed_.emplace_back(transmit, std::move(buffer));
}

}  // namespace mixcast::lab
