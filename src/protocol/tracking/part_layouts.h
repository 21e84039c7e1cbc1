// A part of messages.cpp: the layouts of the parts that several messages share.
#pragma once

#include "protocol/tracking/fields.h"

namespace mixcast::tracking {

template <typename Io>
void layout(Io& io, Field<Io, Cookie>& cookie) {
  io.u32(cookie.issued_ms);
  io.u64(cookie.mac);
}

template <typename Io>
void layout(Io& io, Field<Io, Contact>& contact) {
  io.address(contact.address);
  io.u64(contact.id);
}

template <typename Io>
void layout(Io& io, Field<Io, SignedBeacon>& held) {
  io.beacon(held.beacon);
  io.bytes(held.signature);
}

template <typename Io>
void layout(Io& io, Field<Io, Receipt>& receipt) {
  io.u48(receipt.number);
  io.time(receipt.born);
  io.bytes(receipt.content);
  io.bytes(receipt.signature);
}

template <typename Io>
void layout(Io& io, Field<Io, ticket::Envelope>& envelope) {
  io.bytes(envelope.sender);
  io.sized(envelope.box, ticket::kMaxShownBytes + sizeof(Tag));
}

template <typename Io>
void layout(Io& io, Field<Io, ticket::Generation>& generation) {
  io.time(generation.since);
  io.time(generation.follows);
  io.u64(generation.check);
}

template <typename Io>
void layout(Io& io, Field<Io, EdgeCertificate>& certificate) {
  io.sized(certificate.name, kMaxEdgeNameBytes);
  io.bytes(certificate.key);
  io.time(certificate.expires);
  io.bytes(certificate.signature);
}

template <typename Io>
void layout(Io& io, Field<Io, Level>& level) {
  io.count(level.ladder, kMaxRungs);
  if constexpr (!Io::kWrites) level.rungs.resize(level.ladder.size());
  for (auto& rung : level.ladder) io.rung(rung);
  for (auto& terms : level.rungs) {
    io.kbps(terms.rate);
    io.kbps(terms.price);
    io.share(terms.carriers);
    io.share(terms.admitted);
    io.flags(terms.live);
  }
}

template <typename Io>
void layout(Io& io, Field<Io, LadderCensus>& census) {
  io.count(census.rungs, kMaxRungs);
  for (auto& rung : census.rungs) {
    for (auto* count :
         {&rung.viewers, &rung.carriers, &rung.lacking, &rung.climbing, &rung.limited, &rung.measured})
      io.u32(*count);
    io.kbps(rung.upload);
    io.kbps(rung.carried);
  }
  for (auto& uplink : census.uplinks) io.kbps(uplink);
}

template <typename Io>
void layout(Io& io, Field<Io, DocumentPlace>& place) {
  io.u64(place.tag);
  io.u32(place.offset);
}

template <typename Io>
void layout(Io& io, Field<Io, Viewing>& viewing) {
  io.tenths(viewing.played);
  io.tenths(viewing.stalled);
  for (auto* count : {&viewing.stalls, &viewing.played_kb, &viewing.server_kb, &viewing.peer_kb})
    io.short_counter(*count);
}

}  // namespace mixcast::tracking
