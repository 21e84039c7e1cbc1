#include "mesh/assembler.h"

namespace mixcast {
namespace {

constexpr std::size_t kMaxClaims = 2 * coding::kMaxBlocks;
constexpr std::size_t kMaxSuspects = 8;
constexpr Duration kLongestWary = 1h;

}  // namespace

Assembler::Outcome Assembler::take(Instant now, const wire::Coded& packet, Instant born, PeerId sender,
                                   bool from_origin) {
  if (packet.row.size() != channel_.stored_shape(packet.header).row_bytes()) return {};
  const bool sealed = !packet.seal.empty();
  if (sealed && !channel_.seal_holds(packet)) {
    convicted_.push_back(sender);
    return {};
  }
  const bool proven = sealed || from_origin;
  if (!proven && wary(now) && (!packet.verified || suspects(packet.header.id, sender))) return {};

  Outcome outcome{.segment = store_.find(packet.header.id)};
  if (outcome.segment == nullptr) {
    outcome = {.segment = store_.add(now, channel_, packet.header, born), .first = true};
  } else if (outcome.segment->header() != packet.header) {
    outcome = resolve_conflict(now, *outcome.segment, packet, born, sender, proven);
  }
  if (outcome.segment == nullptr) return outcome;

  outcome.useful = outcome.segment->add(packet, sender);
  if (outcome.useful && outcome.segment->deficit() == 0) check(now, *outcome.segment, outcome);
  return outcome;
}

void Assembler::tick() {
  std::erase_if(disputes_, [&](const Dispute& dispute) { return store_.find(dispute.segment) == nullptr; });
}

bool Assembler::suspects(SegmentId segment, PeerId peer) const {
  const auto dispute = std::ranges::find(disputes_, segment, &Dispute::segment);
  return dispute != disputes_.end() && std::ranges::count(dispute->suspects, peer) > 0;
}

// Two headers for one number: at least one of them is made up.
Assembler::Outcome Assembler::resolve_conflict(Instant now, HeldSegment& held, const wire::Coded& packet,
                                               Instant born, PeerId sender, bool proven) {
  if (held.proven()) {
    if (packet.verified) convicted_.push_back(sender);
    return {};
  }
  const SegmentId id = packet.header.id;
  ++poisoned_;
  turn_wary(now);
  file(id, held.purge(), true);
  if (!proven && !packet.verified) return {.purged = true};
  return {.segment = store_.add(now, channel_, packet.header, born), .first = true, .purged = true};
}

void Assembler::check(Instant now, HeldSegment& segment, Outcome& outcome) {
  outcome.verified = segment.verify(channel_);
  if (outcome.verified) {
    store_.note_verified(now, segment);
    return judge(segment);
  }
  outcome.purged = true;
  handle_failure(now, segment);
}

void Assembler::handle_failure(Instant now, HeldSegment& segment) {
  ++poisoned_;
  // While wary, every row is sealed or claimed, so one of the claims is false.
  const bool claims_to_blame = wary(now);
  std::vector<HeldSegment::Claim> claims = segment.purge();
  const auto by_first = [&](const HeldSegment::Claim& claim) { return claim.sender == claims[0].sender; };
  if (claims_to_blame && !claims.empty() && std::ranges::all_of(claims, by_first)) {
    convicted_.push_back(claims[0].sender);
  }
  file(segment.header().id, std::move(claims), claims_to_blame);
  turn_wary(now);
}

void Assembler::turn_wary(Instant now) {
  if (!wary(now)) {
    // Whatever spoiled one segment is probably in the others that are under way.
    for (const auto& [id, segment] : store_.from(0)) {
      if (!segment->body()) file(id, segment->purge(), false);
    }
    wary_for_ = std::min(wary_for_ * 2, kLongestWary);
  }
  wary_until_ = now + wary_for_;
}

void Assembler::file(SegmentId segment, std::vector<HeldSegment::Claim> claims, bool suspect) {
  if (claims.empty()) return;
  auto dispute = std::ranges::find(disputes_, segment, &Dispute::segment);
  if (dispute == disputes_.end()) dispute = disputes_.insert(dispute, Dispute{segment});
  for (HeldSegment::Claim& claim : claims) {
    if (suspect && std::ranges::count(dispute->suspects, claim.sender) == 0) {
      if (dispute->suspects.size() == kMaxSuspects) dispute->suspects.erase(dispute->suspects.begin());
      dispute->suspects.push_back(claim.sender);
    }
    if (dispute->claims.size() < kMaxClaims) dispute->claims.push_back(std::move(claim));
  }
}

void Assembler::judge(const HeldSegment& truth) {
  const auto dispute = std::ranges::find(disputes_, truth.header().id, &Dispute::segment);
  if (dispute == disputes_.end()) return;
  for (const HeldSegment::Claim& claim : dispute->claims) {
    const bool honest = claim.header == truth.header() && truth.body()->source().explains(claim.row);
    if (!honest && std::ranges::count(convicted_, claim.sender) == 0) convicted_.push_back(claim.sender);
  }
  disputes_.erase(dispute);
}

}  // namespace mixcast
