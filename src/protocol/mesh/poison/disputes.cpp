#include "protocol/mesh/poison/disputes.h"

namespace mixcast {
namespace {

constexpr std::size_t kMaxDisputes = 64;
constexpr std::size_t kMaxClaims = 2 * coding::kMaxBlocks;
constexpr std::size_t kMaxSuspects = 8;
constexpr std::size_t kMaxDoubts = 64;
// Long enough for a forger's lanes to go to others. An honest host's sealed rows count all the while.
constexpr Duration kDoubt = 5s;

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

void Disputes::doubt(Instant now, PeerId peer) {
  if (std::ranges::count(doubts_, peer, &Doubt::peer) > 0) return;
  if (doubts_.size() == kMaxDoubts) doubts_.erase(doubts_.begin());
  doubts_.push_back({peer, now + kDoubt});
}

bool Disputes::suspects(SegmentId segment, PeerId peer) const {
  if (std::ranges::count(doubts_, peer, &Doubt::peer) > 0) return true;
  const auto dispute = std::ranges::find(disputes_, segment, &Dispute::segment);
  return dispute != disputes_.end() && std::ranges::count(dispute->suspects, peer) > 0;
}

std::vector<HeldSegment::Claim> Disputes::close(SegmentId segment) {
  const auto dispute = std::ranges::find(disputes_, segment, &Dispute::segment);
  if (dispute == disputes_.end()) return {};
  std::vector<HeldSegment::Claim> claims = std::move(dispute->claims);
  disputes_.erase(dispute);
  return claims;
}

void Disputes::note_truthful(PeerId peer) {
  if (truthful(peer)) return;
  if (truthful_.size() == truthful_.capacity()) truthful_.erase(truthful_.begin());
  truthful_.push_back(peer);
}

void Disputes::expire(Instant now, const Store& store) {
  std::erase_if(doubts_, [&](const Doubt& each) { return each.until <= now; });
  std::erase_if(disputes_, [&](const Dispute& dispute) { return store.find(dispute.segment) == nullptr; });
}

}  // namespace mixcast
