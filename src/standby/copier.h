#pragma once

#include <list>

#include "standby/channel.h"
#include "standby/library.h"

// Partners copy each other's segments. A borrower says which numbers it holds. The lender sends all else that
// it has, says that the borrower has caught up, and from then on sends each segment as it publishes it. So
// one that returns with an old or empty disk needs no procedure of its own.
namespace mixcast::standby {

// Serves every partner that calls, each on a thread.
class Lender {
 public:
  // `rate` limits catching up, which shares the uplink with the show.
  Lender(Fd listener, const Key& key, Library& library, Rate rate);

 private:
  struct Loan {
    std::atomic<bool> over = false;
    std::jthread thread;
  };

  void accept(const std::stop_token& stop);
  Result<> lend(Channel& channel, const std::stop_token& stop);
  Result<> send(Channel& channel, const Numbers& numbers, bool paced);

  Fd listener_;
  Key key_;
  Library& library_;
  Rate rate_;
  std::list<Loan> loans_;
  std::jthread thread_;
};

// Copies from one partner, on a thread, and calls again whenever the connection breaks.
class Borrower {
 public:
  enum class Progress { kCalling, kCatchingUp, kCaughtUp, kFailing };

  Borrower(const Address& lender, const Key& key, Library& library);

  [[nodiscard]] Progress progress() const { return progress_; }
  // Why it is failing.
  [[nodiscard]] std::string trouble() const;

 private:
  void run(const std::stop_token& stop);
  Result<> borrow(Channel& channel);

  Address lender_;
  Key key_;
  Library& library_;
  std::atomic<Progress> progress_ = Progress::kCalling;
  mutable std::mutex mutex_;
  std::string trouble_;
  std::jthread thread_;
};

}  // namespace mixcast::standby
