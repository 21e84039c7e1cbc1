#include "mesh/poison/disputes.h"

namespace mixcast {
namespace {

constexpr std::size_t kMaxDisputes = 64;
constexpr std::size_t kMaxClaims = 2 * coding::kMaxBlocks;
constexpr std::size_t kMaxSuspects = 8;

}  // namespace

void Disputes::file(SegmentId segment, std::vector<HeldSegment::Claim> claims, bool suspect) {
  if (claims.empty()) return;
  auto dispute = std::ranges::find(disputes_, segment, &Dispute::segment);
  if (dispute == disputes_.end()) {
    if (disputes_.size() == kMaxDisputes) disputes_.erase(disputes_.begin());
    dispute = disputes_.insert(disputes_.end(), Dispute{segment});
  }
  for (HeldSegment::Claim& claim : claims) {
    if (suspect && std::ranges::count(dispute->suspects, claim.sender) == 0) {
      if (dispute->suspects.size() == kMaxSuspects) dispute->suspects.erase(dispute->suspects.begin());
      dispute->suspects.push_back(claim.sender);
    }
    if (dispute->claims.size() < kMaxClaims) dispute->claims.push_back(std::move(claim));
  }
}

bool Disputes::suspects(SegmentId segment, PeerId peer) const {
  const auto dispute = std::ranges::find(disputes_, segment, &Dispute::segment);
  return dispute != disputes_.end() && std::ranges::count(dispute->suspects, peer) > 0;
}

std::vector<PeerId> Disputes::settle(const HeldSegment& truth) {
  std::vector<PeerId> liars;
  const auto dispute = std::ranges::find(disputes_, truth.header().id, &Dispute::segment);
  if (dispute == disputes_.end()) return liars;
  for (const HeldSegment::Claim& claim : dispute->claims) {
    if (claim.header != truth.header() || !truth.body()->source().explains(claim.row))
      liars.push_back(claim.sender);
  }
  disputes_.erase(dispute);
  return liars;
}

void Disputes::note_truthful(PeerId peer) {
  if (truthful(peer)) return;
  if (truthful_.size() == truthful_.capacity()) truthful_.erase(truthful_.begin());
  truthful_.push_back(peer);
}

void Disputes::drop_all_but(const Store& store) {
  std::erase_if(disputes_, [&](const Dispute& dispute) { return store.find(dispute.segment) == nullptr; });
}

}  // namespace mixcast
