#include "protocol/webrtc/paid_answers.h"

namespace mixcast::rtc {
namespace {

constexpr std::size_t kMostQueues = 256;
constexpr std::size_t kMostQueuedBytes = 4096;  // A handshake's flight, and the checks around it.
// Left of a site's share for the tracker, which is asked as soon as a handshake is over and cannot wait.
constexpr std::size_t kTrackersBytes = 3000;
constexpr Duration kReleasePeriod = 10ms;

}  // namespace

void PaidAnswers::send(const Payer& payer, const Address& to, ByteView datagram, Outbox& outbox) {
  const Account account{site_of(payer.address), payer.proven};
  const bool waits = queues_.contains(account);
  if (!waits && pay(payer.now, account, to, datagram.size())) {
    outbox.emplace_back(to, Bytes{datagram.begin(), datagram.end()});
    return;
  }
  // Forged addresses must not take every queue.
  const bool is_real = payer.proven || budget_->has_visited(payer.address);
  if (!waits && queues_.size() >= (is_real ? kMostQueues : kMostQueues / 2)) return;
  Queue& queue = queues_[account];
  if (queue.bytes + datagram.size() > kMostQueuedBytes) return;
  queue.bytes += datagram.size();
  queue.answers.emplace_back(to, Bytes{datagram.begin(), datagram.end()});
}

void PaidAnswers::release(Instant now, Outbox& outbox) {
  next_release_ = now + kReleasePeriod;
  for (auto& [account, queue] : queues_) {
    while (!queue.answers.empty() &&
           pay(now, account, queue.answers.front().first, queue.answers.front().second.size())) {
      queue.bytes -= queue.answers.front().second.size();
      outbox.push_back(std::move(queue.answers.front()));
      queue.answers.pop_front();
    }
  }
  std::erase_if(queues_, [](const auto& entry) { return entry.second.answers.empty(); });
}

bool PaidAnswers::pay(Instant now, const Account& account, const Address& to, std::size_t bytes) {
  const auto& [site, proven] = account;
  if (budget_->allows(now, site, proven, proven ? kTrackersBytes : 0)) {
    budget_->charge(now, site, proven, bytes + to.header_bytes());
    return true;
  }
  if (proven || !budget_->has_visited(site) || !budget_->reserve_allows(now, site)) return false;
  budget_->charge_reserve(now, site, bytes + to.header_bytes());
  return true;
}

}  // namespace mixcast::rtc
