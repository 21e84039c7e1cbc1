#include "lab/hostile/liars.h"

#include "base/node.h"
#include "protocol/link/noise.h"
#include "protocol/wire/codec.h"

namespace mixcast::lab {
namespace {

template <typename Kind, typename Change>
void rewrite(Bytes& notes, Change change) {
  notes.insert(notes.begin(), wire::kStampBytes, 0);
  wire::Packet packet;
  std::ignore = wire::parse(notes, packet);
  notes.clear();
  for (wire::Message& message : packet.messages) {
    if (auto* kind = std::get_if<Kind>(&message)) change(*kind);
    append(notes, message);
  }
}

}  // namespace

void append(Bytes& notes, const wire::Message& message) {
  std::array<std::uint8_t, wire::kMaxNoteBytes> buffer;
  Writer out{buffer};
  wire::write(out, message);
  notes.insert(notes.end(), out.written().begin(), out.written().end());
}

bool Boaster::amend(Instant /*now*/, PeerId /*to*/, wire::Status& status) {
  for (wire::StandingOrder& order : status.orders) order.bid = UINT8_MAX;
  for (wire::Grant& grant : status.grants) grant.standing = wire::Standing::kGranted;
  status.offer.lanes.fill({.age = 8ms});
  status.offer.room = status.offer.urgent_room = wire::kLanes;
  status.offer.repair_room = UINT8_MAX;
  status.offer.packet_time = status.offer.decode_age = 0ms;
  return true;
}

bool Squatter::amend(Instant now, PeerId to, wire::Status& status) {
  constexpr Duration kRepeating = 500ms;  // Its order may be lost.
  if (status.orders.empty()) ordered_.erase(to);
  Boaster::amend(now, to, status);
  return status.orders.empty() || now - ordered_.try_emplace(to, now).first->second < kRepeating;
}

Seed Impostor::choose_key(const Crypto& crypto, const ChannelId& channel, const Seed& seed) {
  Seed tried = seed;
  while (static_cast<std::uint16_t>(linking::Noise{crypto, channel, tried}.self()) != 0)
    tried = crypto.derive(tried, "another key");
  return tried;
}

bool AdvertForger::amend(Instant /*now*/, PeerId /*to*/, wire::Status& status) {
  constexpr std::array<SegmentId, 4> kLeads{3, 20, 5000, SegmentId{1} << 44};
  status.holdings.newest += kLeads[random_.below(kLeads.size())];
  status.holdings.bits = UINT64_MAX;
  status.holdings.since_keyframe = 0;
  status.offer.stream_rate = Rate::kbps(random_.chance(0.5) ? 1 : 60'000);
  status.offer.repair_room = UINT8_MAX;
  return true;
}

void AdvertForger::amend(Instant /*now*/, Bytes& notes) {
  rewrite<wire::Lead>(notes, [&](wire::Lead& lead) {
    lead.age = lead.round_trip = 0ms;
    lead.contact.id = PeerId{random_.next()};
  });
}

bool FalseWitness::amend(Instant now, PeerId /*to*/, wire::Status& status) {
  // A queue that fills for two seconds, again and again.
  if (!status.echo) return true;
  status.echo->received += (now.time_since_epoch() % 2s) / 4 / wire::kStampStep;
  status.echo->lost += now.time_since_epoch() / 20ms;
  return true;
}

void FalseWitness::amend(Instant /*now*/, Bytes& notes) {
  rewrite<wire::ProbeReport>(notes, [&](wire::ProbeReport& report) {
    report.echo.received += random_.below(2'000);
    report.echo.lost += random_.below(8);
  });
  append(notes, wire::Missing{static_cast<std::uint16_t>(random_.below(8) * UINT8_MAX), UINT8_MAX});
}

}  // namespace mixcast::lab
