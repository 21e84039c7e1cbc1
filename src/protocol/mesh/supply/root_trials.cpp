#include "protocol/mesh/supply/root_trials.h"

namespace mixcast {
namespace {

// Time to win receivers, and for their statements to be made.
constexpr Duration kTrial = 3500ms;
// What is left of it for a root that loses its witnesses while viewers starve: they cannot wait for another.
constexpr Duration kNotice = 700ms;
constexpr Duration kFamine = 5s;  // From the last one seen to starve.
constexpr Duration kTrialRest = 2min;
// Too little to displace a strong root that is vouched for.
constexpr wire::Bid kTrialCeiling = 130;
constexpr std::size_t kMaxTrials = 1 << 16;

// Keys cost nothing, so those who have given nothing share their site's trial.
std::pair<Address, PeerId> defendant_of(const Contact& host, const Credit& credit) {
  return {site_of(host.address), credit.given > 0 ? host.id : PeerId{}};
}

}  // namespace

void RootTrials::renew(const Contact& host, const Credit& credit) {
  trials_.erase(defendant_of(host, credit));
}

void RootTrials::review(Instant now, const Contact& host, bool serving, Duration elapsed, Credit& credit) {
  const auto defendant = defendant_of(host, credit);
  auto trial = trials_.find(defendant);
  // A site's begins with its first link, or it could be saved up. Links are cheap, so they leave room for
  // roots.
  const bool begins = serving || (host.id == PeerId{} && trials_.size() < kMaxTrials / 2);
  if (trial == trials_.end() && begins && trials_.size() < kMaxTrials)
    trial = trials_.emplace(defendant, Trial{kTrial, now + kTrialRest}).first;
  bool believed = !serving;
  if (trial != trials_.end()) {
    Duration& left = trial->second.left;
    // A site's trial runs on between places, or a squatter could spend it in pieces for two minutes. Its
    // hosts that have no place count as one, so that a crowd behind one address does not hurry it.
    const bool runs_on = defendant.second == PeerId{} && std::exchange(trial->second.ran_on, now) != now;
    if (serving || runs_on) left -= elapsed;
    // One that has done its job may begin anew in another lane.
    if (credit.vouched != 0) {
      left = kTrial;
      trial->second.passed = true;
    } else if (serving && trial->second.passed && now - starved_ < kFamine) {
      left = std::min(left, kNotice);
    }
    believed = left > 0ms;
  }
  credit.ceiling = believed ? kTrialCeiling : tuning::kPlayingBid;
}

void RootTrials::forget_old(Instant now) {
  std::erase_if(trials_, [&](const auto& entry) { return now >= entry.second.forget_at; });
}

}  // namespace mixcast
