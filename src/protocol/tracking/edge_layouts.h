// A part of messages.cpp: the layouts of an edge's seats, hosts, figures and summons.
#pragma once

#include "protocol/tracking/fields.h"

namespace mixcast::tracking {

template <typename Io>
void layout(Io& io, Field<Io, SeatClaims>& all) {
  io.u32(all.token);
  io.u64(all.door);
  io.flags(all.by_http);
  io.count(all.claims, kMaxSeatClaims);
  for (auto& claim : all.claims) {
    io.u64(claim.seat);
    io.u64(claim.holder);
    io.choice(claim.step, SeatClaim::Step::kLeave);
    io.u32(claim.site);
  }
  io.bytes(all.mac);
}

template <typename Io>
void layout(Io& io, Field<Io, SeatAnswer>& answer) {
  io.u32(answer.token);
  io.u64(answer.refused);
}

template <typename Io>
void layout(Io& io, Field<Io, EdgeHosts>& all) {
  io.u32(all.token);
  io.count(all.hosts, kMaxEdgeHosts);
  for (auto& host : all.hosts) io.u64(host);
}

template <typename Io>
void layout(Io& io, Field<Io, Subnet>& subnet) {
  io.address(subnet.first);
  io.u8(subnet.bits);
}

template <typename Io>
void layout(Io& io, Field<Io, EdgeContact>& edge) {
  io.address(edge.first_shard);
  io.u8(edge.shards);
  io.sized(edge.url, kMaxEdgeUrlBytes);
}

template <typename Io>
void layout(Io& io, Field<Io, InHouseEdges>& part) {
  io.u32(part.token);
  io.u32(part.total);
  io.count(part.edges, kMaxEdgeNeighbors);
  for (auto& each : part.edges) {
    layout(io, each.network);
    layout(io, each.edge);
    io.flags(each.only_gathers);
  }
}

template <typename Io>
void layout(Io& io, Field<Io, LanReports>& all) {
  io.u32(all.token);
  io.count(all.lans, kMaxLanReports);
  for (auto& lan : all.lans) {
    io.address(lan.site);
    io.u8(lan.shard);
    io.u32(lan.viewers);
  }
}

template <typename Io>
void layout(Io& io, Field<Io, Hail>& hail) {
  io.u64(hail.caller);
  io.u64(hail.callee);
  io.flags(hail.is_answer);
}

template <typename Io>
void layout(Io& io, Field<Io, Figures>& figures) {
  io.u32(figures.run);
  io.u32(figures.serial);
  io.sized(figures.region, kMaxRegionBytes);
  io.percent(figures.load);
  const auto count = [&](auto& value) { io.counter(value); };
  for_each_count(count, figures.experience.heads);
  for_each_count(count, figures.experience.totals);
}

template <typename Io>
void layout(Io& io, Field<Io, SentFigures>& sent) {
  layout(io, sent.figures);
  io.flags(sent.signature);
  if (sent.signature) io.bytes(*sent.signature);
  if (!sent.signature) io.u64(sent.secret);
}

template <typename Io>
void layout(Io& io, Field<Io, Summons>& summons) {
  io.u32(summons.token);
}

}  // namespace mixcast::tracking
