#include "tracker/ledger.h"

#include <cmath>

namespace mixcast::tracking {
namespace {

// Of the stream, beside the period's worth that statements bring at once: a joiner's backlog.
constexpr Duration kBurst = 4s;
// For how long an account's best and worst count.
constexpr Duration kMemory = 1min;
// An overdrawn viewer that could change suppliers at will would name each just when it asks.
constexpr double kRenamingsPerSecond = 1;
// Of the audience: more than a few liars can muster.
constexpr double kMany = 0.25;

std::uint32_t reach_key(int lane, std::uint16_t tag) { return lane << 16 | tag; }

}  // namespace

double Ledger::Tally::value(Instant now, Duration memory) const {
  return sum * std::exp(-to_seconds(now - at) / to_seconds(memory));
}

std::size_t Ledger::PeerHash::operator()(PeerId peer) const noexcept {
  return Random{key ^ static_cast<std::uint64_t>(peer)}.next();
}

// Accounts outlast their viewers, so there is room for twice as many.
Ledger::Ledger(Random random, int most_viewers)
    : capacity_(2 * static_cast<std::size_t>(most_viewers)),
      accounts_(most_viewers, PeerHash{random.next()}) {}

Verdicts Ledger::hear(Instant now, const Witness& viewer, const Statement& statement, Duration period) {
  const PeerId asker = viewer.contact.id;
  if (take_sources(now, viewer, statement, period)) take_dealings(now, asker, statement, period);
  Verdicts verdicts{statement.token, statement.serial, period, verdict(now, asker, asker),
                    cheated_.value(now, period) > kMany * audience_.value(now, period)};
  for (const Dealing& dealing : statement.dealings)
    verdicts.peers.push_back(verdict(now, dealing.peer, asker));
  return verdicts;
}

Verdicts Ledger::hear_origin(Instant now, const Statement& statement, Duration period) {
  for (const Dealing& dealing : statement.dealings) debit(now, dealing, period);
  Verdicts verdicts{statement.token, statement.serial, period};
  for (const Dealing& dealing : statement.dealings) {
    verdicts.peers.push_back({.given = verdict(now, dealing.peer, {}).given,
                              .lanes = lanes_reached(now, dealing.peer, statement.least_reach, period)});
  }
  return verdicts;
}

void Ledger::sweep(Instant now, double share) {
  std::vector<PeerId> stale;
  for (auto left = static_cast<std::size_t>(share * accounts_.bucket_count()); left > 0; --left) {
    sweep_cursor_ = (sweep_cursor_ + 1) % accounts_.bucket_count();
    for (auto entry = accounts_.begin(sweep_cursor_); entry != accounts_.end(sweep_cursor_); ++entry) {
      if (now - entry->second.mentioned > kMemory) stale.push_back(entry->first);
    }
  }
  for (const PeerId peer : stale) accounts_.erase(peer);
}

Ledger::Account* Ledger::open(Instant now, PeerId peer) {
  const auto found = accounts_.size() < capacity_ ? accounts_.try_emplace(peer).first : accounts_.find(peer);
  if (found == accounts_.end()) return nullptr;
  found->second.mentioned = now;
  return &found->second;
}

bool Ledger::take_sources(Instant now, const Witness& viewer, const Statement& statement, Duration period) {
  Account* account = open(now, viewer.contact.id);
  if (account == nullptr) return false;
  const bool lapsed = now - account->stated > 3 * period;
  if (!lapsed && account->owner != viewer.contact.address) return false;
  // A vote weighs the time since the last, so voting often gains nothing.
  const double vote = lapsed ? 0 : std::min(to_seconds(now - account->stated) / to_seconds(period), 1.0);
  account->owner = viewer.contact.address;
  account->stated = now;

  audience_.add(now, period, vote * viewer.weight);
  if (statement.cheated) cheated_.add(now, period, vote * viewer.weight);
  for (int lane = 0; lane < kLanes; ++lane) {
    const auto [supplier, root] = statement.sources[lane];
    const bool free = now >= account->overdrawn_until || supplier == account->suppliers[lane];
    if (!free && !account->renamings.take(now, 1, kRenamingsPerSecond, 2s * kLanes)) continue;
    account->suppliers[lane] = supplier;
    if (root == 0 || supplier == viewer.contact.id) continue;
    credit(now, supplier, vote, period);
    reach_[reach_key(lane, root)].add(now, period, vote * viewer.weight);
  }
  return true;
}

void Ledger::take_dealings(Instant now, PeerId supplier, const Statement& statement, Duration period) {
  Account& account = accounts_.at(supplier);
  const double streams = 1 + account.best.value(now, kMemory) / kLanes;
  for (const Dealing& dealing : statement.dealings) {
    if (account.claims.take(now, to_seconds(dealing.taken), streams, 2 * period)) debit(now, dealing, period);
  }
}

void Ledger::debit(Instant now, const Dealing& dealing, Duration period) {
  Account* account = dealing.taken > 0ms ? open(now, dealing.peer) : nullptr;
  if (account == nullptr) return;
  const Instant full = now + period + kBurst;
  account->paid_off =
      std::min(std::max(account->paid_off, now) + from_ms(to_ms(dealing.taken) / kAllowance), full);
  if (account->paid_off == full) account->overdrawn_until = now + kMemory;
}

void Ledger::credit(Instant now, PeerId supplier, double lanes, Duration period) {
  Account* account = open(now, supplier);
  if (account == nullptr) return;
  account->given.add(now, period, lanes);
  if (account->given.sum > account->best.value(now, kMemory)) account->best = account->given;
}

Verdict Ledger::verdict(Instant now, PeerId peer, PeerId asker) const {
  const auto found = accounts_.find(peer);
  if (found == accounts_.end()) return {};
  const Account& account = found->second;
  Verdict verdict{.given = static_cast<int>(account.best.value(now, kMemory)),
                  .overdrawn = now < account.overdrawn_until};
  for (int lane = 0; lane < kLanes; ++lane) verdict.lanes |= (account.suppliers[lane] == asker) << lane;
  return verdict;
}

int Ledger::lanes_reached(Instant now, PeerId root, double least, Duration period) const {
  int lanes = 0;
  for (int lane = 0; lane < kLanes; ++lane) {
    const auto found = reach_.find(reach_key(lane, path_tag(root)));
    if (found != reach_.end() && found->second.value(now, period) > least * audience_.value(now, period))
      lanes |= 1 << lane;
  }
  return lanes;
}

}  // namespace mixcast::tracking
