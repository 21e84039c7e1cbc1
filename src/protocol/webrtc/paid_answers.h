#pragma once

#include <deque>
#include <map>
#include <memory>

#include "base/answer_budget.h"
#include "base/bytes.h"

namespace mixcast::rtc {

// Holds a gateway's answers to the server's AnswerBudget. What a site cannot pay for yet waits in a short
// queue of its own, so that a crowd behind one address is slowed down, and does not lose its handshakes.
class PaidAnswers {
 public:
  using Outbox = std::deque<std::pair<Address, Bytes>>;
  struct Payer {
    Instant now;
    Address address;
    bool proven = true;
  };

  explicit PaidAnswers(std::shared_ptr<AnswerBudget> budget) : budget_(std::move(budget)) {}

  // Puts it into `outbox` now or in a later release(), or drops it if its payer's queue is full.
  void send(const Payer& payer, const Address& to, ByteView datagram, Outbox& outbox);
  void release(Instant now, Outbox& outbox);
  [[nodiscard]] Instant next_release() const { return queues_.empty() ? kNever : next_release_; }

 private:
  using Account = std::pair<Address, bool>;  // A site, and whether it is proven.
  struct Queue {
    Outbox answers;
    std::size_t bytes = 0;
  };

  [[nodiscard]] bool pay(Instant now, const Account& account, const Address& to, std::size_t bytes);

  std::shared_ptr<AnswerBudget> budget_;
  std::map<Account, Queue> queues_;
  Instant next_release_ = kLongAgo;
};

}  // namespace mixcast::rtc
