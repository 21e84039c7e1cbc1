#include "protocol/mesh/segments/held_segment.h"

namespace mixcast {

HeldSegment::HeldSegment(const Channel& channel, const wire::SegmentHeader& header, Instant born,
                         wire::LaneSet lean)
    : header_(header),
      born_(born),
      shape_(channel.stored_shape(header)),
      omitted_bytes_(shape_of(header).block_bytes - shape_.block_bytes) {
  for (int turn = 0; turn < wire::kLanes; ++turn) {
    const wire::Lane lane = (header.first_lane + turn) % wire::kLanes;
    const int dealt = shape_.blocks + (wire::contains(lean, lane) ? 0 : header.spares);
    quota_[lane] = (dealt - turn + wire::kLanes - 1) / wire::kLanes;
  }
}

bool HeldSegment::add(const wire::Coded& packet, PeerId sender) {
  if (packet.lane && owed(*packet.lane) > 0) ++arrived_[*packet.lane];
  if (packet.lane) holdups_[*packet.lane] = packet.holdup;
  if (!packet.seal.empty()) keep_sealed(packet);
  if (body_ || !partial().rows.add(packet.row)) return false;
  if (!packet.seal.empty()) return true;
  if (!packet.verified) return partial_->mixed = true;
  partial_->claims.push_back({partial_->rows.rank() - 1, sender, packet.lane});
  return true;
}

void HeldSegment::set_signed_root(const SignedRoot& root) {
  if (!seals_) seals_ = std::make_unique<Seals>();
  seals_->root = root;
}

bool HeldSegment::verify(const Channel& channel) {
  auto body = Body::verify(channel, header_, partial().rows);
  if (body) set_body(std::move(*body));
  return body_.has_value();
}

void HeldSegment::set_body(Body body) {
  body_ = std::move(body);
  partial_.reset();
}

void HeldSegment::set_seals(Seals seals) {
  seals_ = std::make_unique<Seals>(std::move(seals));
  arrived_ = sealed_count_ = quota_;
}

void HeldSegment::complete_seals(const Channel& channel, wire::Lane lane) {
  if (!body_ || !seals_ || sealed_count_[lane] >= quota_[lane]) return;
  for (const SealedRow& made : seal_rows(channel, seals_->root.signature, *body_).rows)
    keep_sealed({.lane = made.lane, .seal = made.seal, .row = made.row});
}

std::vector<HeldSegment::Claim> HeldSegment::purge() {
  std::vector<Claim> claims;
  for (const auto& [index, sender, lane] : partial().claims) {
    const ByteView row = partial_->rows.row(index);
    claims.push_back({sender, lane, header_, Bytes(row.begin(), row.end())});
  }
  partial_.reset();
  // Only a packet that arrives may complete the rank, since only then is the segment checked.
  for (const SealedRow& kept : sealed_rows()) {
    if (deficit() > 1) partial().rows.add(kept.row);
  }
  arrived_ = sealed_count_;
  return claims;
}

std::vector<PeerId> HeldSegment::claimers() const {
  std::vector<PeerId> senders;
  if (partial_) std::ranges::transform(partial_->claims, std::back_inserter(senders), &Vouched::sender);
  return senders;
}

bool HeldSegment::mix(Random& random, ByteSpan buffer, wire::Coded& packet) const {
  if (deficit() == blocks()) return false;
  const ByteSpan row = buffer.first(shape_.row_bytes());
  body_ ? body_->source().mix(random, row) : partial_->rows.mix(random, row);
  packet.verified = body_.has_value();
  packet.row = row;
  return true;
}

void HeldSegment::dealt(wire::Lane lane, int index, ByteSpan buffer, wire::Coded& packet) const {
  const int turn = (lane + wire::kLanes - header_.first_lane) % wire::kLanes + index * wire::kLanes;
  const ByteSpan row = buffer.first(shape_.row_bytes());
  body_.value().source().systematic(turn, row);
  packet.verified = true;
  packet.row = row;
}

bool HeldSegment::sealed(wire::Lane lane, int index, wire::Coded& packet) const {
  for (const SealedRow& kept : sealed_rows()) {
    if (kept.lane != lane || index-- > 0) continue;
    packet.seal = kept.seal;
    packet.row = kept.row;
    return true;
  }
  return false;
}

int HeldSegment::gate(wire::Lane lane, bool sealed) const {
  if (body_) return quota_[lane];
  if (sealed) return sealed_count_[lane];
  const int rank = blocks() - deficit();
  if (rank < 2 || !wire::contains(bridged_, lane)) return arrived_[lane];
  // Rounded so that a lane's only packet leaves at three fifths of the rank.
  return std::max<int>(arrived_[lane], (5 * quota_[lane] * rank + 2 * blocks()) / (5 * blocks()));
}

int HeldSegment::arrived_in(unsigned lanes) const {
  int packets = 0;
  for (wire::Lane lane = 0; lane < wire::kLanes; ++lane)
    packets += (lanes >> lane & 1) != 0 ? arrived_[lane] : 0;
  return packets;
}

int HeldSegment::deficit() const {
  if (body_) return 0;
  return partial_ ? partial_->rows.deficit() : shape_.blocks;
}

HeldSegment::Partial& HeldSegment::partial() {
  if (!partial_) partial_ = std::make_unique<Partial>(Partial{coding::Generation{shape_}});
  return *partial_;
}

std::span<const SealedRow> HeldSegment::sealed_rows() const {
  return seals_ ? seals_->rows : std::span<const SealedRow>{};
}

void HeldSegment::keep_sealed(const wire::Coded& packet) {
  MIXCAST_CHECK(seals_ != nullptr);
  const auto same = [&](const SealedRow& kept) { return kept.seal.front() == packet.seal.front(); };
  if (std::ranges::any_of(seals_->rows, same)) return;
  seals_->rows.push_back({*packet.lane, Bytes(packet.seal.begin(), packet.seal.end()),
                          Bytes(packet.row.begin(), packet.row.end())});
  ++sealed_count_[*packet.lane];
}

}  // namespace mixcast
