#include "origin/failover/registrar.h"

#include <utility>

namespace mixcast::standby {
namespace {

constexpr Duration kReadPeriod = kRenewalPeriod / 2;
constexpr Duration kRetryRest = 50ms;
// Time to try each of three members, of which two hang.
constexpr Duration kOutage = 2s;

}  // namespace

std::optional<EtcdCall> Registrar::poll_call(Instant now, const std::optional<Record>& proposal) {
  const bool swaps = proposal && proposal->revision == record_.revision;
  if (calling_since_ || (now < next_read_ && (failing_ || !swaps))) return std::nullopt;
  calling_since_ = now;
  // To read, we ask for a write that must fail. An etcd that would refuse our candidacy refuses that too.
  return EtcdCall{swaps ? *proposal : Record{.revision = -1}, record_};
}

void Registrar::handle_answer(Instant now, const Result<Record>& answer) {
  const Instant asked = std::exchange(calling_since_, std::nullopt).value();
  const bool had_failed = std::exchange(failing_, !answer);
  next_read_ = now + (answer ? kReadPeriod : kRetryRest);
  trouble_ = answer ? "it has stopped answering" : answer.error();
  if (!answer) return;
  const Duration gap = asked - std::exchange(asked_, asked);
  if (gap > kOutage) up_since_ = now;
  // An outage, also one that we slept through, has kept the holder from renewing too.
  if (*answer != record_ || had_failed || gap > kOutage / 2) unchanged_since_ = now;
  if (answer->revision > record_.revision && answer->holder == record_.holder) renewed_ = asked - gap;
  record_ = *answer;
}

bool Registrar::is_renewed(Instant now) const { return renewed_ > now - kOutage; }

bool Registrar::lapsed() const { return asked_ - unchanged_since_ >= kOutage; }

Instant Registrar::up_since(Instant now) const { return now - asked_ > kOutage ? kNever : up_since_; }

}  // namespace mixcast::standby
