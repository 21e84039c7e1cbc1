#include "standby/registrar.h"

#include <cinttypes>

#include "crypto/hex.h"
#include "os/system.h"

namespace mixcast::standby {
namespace {

constexpr Duration kPollPeriod = 250ms;
constexpr Duration kRetryRest = 50ms;
// Time to try each of three members, of which two hang.
constexpr Duration kOutage = 2s;
constexpr Duration kLeaseLife = 3s;

Etcd::Entry entry_of(const Record& record) {
  return {fmt::format("term {} holder {:x}", record.term, static_cast<std::int64_t>(record.holder)),
          record.revision};
}

Result<Record> record_in(const Etcd::Entry& entry) {
  if (entry.revision == 0) return Record{};
  Term term = 0;
  std::uint64_t holder = 0;
  if (std::sscanf(entry.value.c_str(), "term %7" SCNu32 " holder %16" SCNx64, &term, &holder) != 2 ||
      term >= kLastTerm)
    return fail("the event's key in etcd holds something else; delete it");
  return Record{term, static_cast<MemberId>(holder), entry.revision};
}

}  // namespace

Registrar::Registrar(Etcd etcd, const ChannelId& channel, MemberId self)
    : etcd_(std::move(etcd)),
      key_("/mixcast/" + to_hex(channel)),
      self_(self),
      thread_([this](const std::stop_token& stop) { run(stop); }) {}

void Registrar::propose(const std::optional<Record>& proposal) {
  const std::lock_guard lock{mutex_};
  proposal_ = proposal;
  if (proposal) proposed_.notify_one();
}

Registry Registrar::registry() const {
  const std::lock_guard lock{mutex_};
  Registry registry = registry_;
  if (host_now() - answered_ > kOutage) registry.up_since = kNever;
  return registry;
}

void Registrar::run(const std::stop_token& stop) {
  const auto pending = [&] { return proposal_ && proposal_->revision == registry_.record.revision; };
  for (std::unique_lock lock{mutex_}; !stop.stop_requested();) {
    const std::optional<Record> proposal = pending() ? proposal_ : std::nullopt;
    lock.unlock();
    const Result<bool> leased = exchange(proposal).and_then([&](const Record& record) {
      note_record(record);
      return stop.stop_requested() ? Result<bool>{true} : tend_leases(record);
    });
    if (!leased) std::this_thread::sleep_for(kRetryRest);
    lock.lock();
    registry_.holder_has_lease = leased.value_or(registry_.holder_has_lease);
    registry_.trouble = leased ? "it has stopped answering" : leased.error();
    if (leased) proposed_.wait_for(lock, stop, kPollPeriod, pending);
  }
}

Result<Record> Registrar::exchange(const std::optional<Record>& proposal) {
  return (proposal ? etcd_.compare_and_swap(key_, entry_of(*proposal)) : etcd_.get(key_)).and_then(record_in);
}

void Registrar::note_record(const Record& record) {
  const std::lock_guard lock{mutex_};
  const Instant now = host_now();
  if (now - std::exchange(answered_, now) > kOutage) registry_.up_since = now;
  if (record.holder != registry_.record.holder) registry_.holder_has_lease = true;  // Until we have asked.
  registry_.record = record;
}

// Whether the record's holder has its lease.
Result<bool> Registrar::tend_leases(const Record& record) {
  if (host_now() - renewed_ > kLeaseLife / 4) {
    if (auto kept = etcd_.keep_lease(static_cast<std::int64_t>(self_), kLeaseLife); !kept)
      return fail("{}", kept.error());
    renewed_ = host_now();
  }
  if (record.term == 0 || record.holder == self_) return record.term != 0;
  return etcd_.has_lease(static_cast<std::int64_t>(record.holder));
}

}  // namespace mixcast::standby
