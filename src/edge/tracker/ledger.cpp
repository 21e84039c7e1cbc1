#include "edge/tracker/ledger.h"

#include <algorithm>
#include <cmath>

namespace mixcast::tracking {
namespace {

// Of the stream, beside the period's worth that statements bring at once: a joiner's backlog.
constexpr Duration kBurst = 1500ms;
// For how long an account's best and worst count.
constexpr Duration kMemory = 1min;
// An overdrawn viewer that could change suppliers at will would name each just when it asks. The limit is for
// each lane, or a search in one would keep another's supplier unnamed, who would take the viewer for a cheat.
constexpr double kRenamingsPerSecond = 1;
// In sites: more than a root's vote for itself.
constexpr double kLeastReach = 2;
// For how many more each of the origin's starving neighbors speaks. Few of a starving audience find the
// origin.
constexpr double kSitesPerWitness = 10;

// A lane fails if it reaches less than this share of the audience's sites, while so many starve at the
// origin.
constexpr double kLeastCoverage = 0.7;
constexpr double kFamine = 3;
constexpr double kLeastGrowth = 0.1;  // Of those who have the stream, in a period.

constexpr std::size_t kSurveyedPerStatement = 512;

// The accounts that a site may open. Its members need one each, and a few for neighbors that never state.
int quota(int site_members) { return 64 + 2 * site_members; }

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
  take_word(now, viewer, statement.sources);
  take_votes(now, viewer, statement, period);
  take_dealings(now, viewer, statement, period);
  Verdicts verdicts{statement.token, statement.serial, period, verdict(now, asker, asker, period), {},
                    statement.rung};
  for (const Dealing& dealing : statement.dealings)
    verdicts.peers.push_back(verdict(now, dealing.peer, asker, period));
  return verdicts;
}

Verdicts Ledger::hear_origin(Instant now, const Address& from, const Statement& statement, Duration period) {
  Voter trusted;
  for (const Dealing& dealing : statement.dealings) {
    debit(now, {{from}, trusted}, dealing, period);
    Reach& reach = reach_[path_tag(dealing.peer)];
    if (dealing.lanes != 0) reach.rooted = std::min(reach.rooted, now);
    reach.served = (reach.asked == now ? reach.served : 0) | dealing.lanes;  // Two may share a tag.
    reach.asked = now;
  }
  update_survey(now, period);
  const double least = least_reach(now, statement, period);
  watch_for_famine(now, statement, period);
  Verdicts verdicts{statement.token, statement.serial, period, {}, {}, statement.rung};
  for (const Dealing& dealing : statement.dealings) {
    Verdict& root = verdicts.peers.emplace_back(verdict(now, dealing.peer, {}, period));
    root.lanes = 0;
    const Reach& reach = reach_[path_tag(dealing.peer)];
    const auto account = accounts_.find(dealing.peer);
    const bool was_fed =
        std::min(reach.rooted, account != accounts_.end() ? account->second.fed : kNever) <= famine_began_;
    root.insider = was_fed && now - famine_seen_ < kMemory;
    root.outsider = !was_fed && now - famine_seen_ < period;
    for (int lane = 0; lane < kLanes; ++lane) {
      const double sites = reach.lanes[lane].value(now, period);
      const bool makes_way = root.insider && sites < least_reach_of_insider(now, lane, period);
      root.lanes |= (sites > least && !makes_way) << lane;
    }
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
  for (const PeerId peer : stale) {
    const Address site = accounts_.extract(peer).mapped().opened_by;
    if (--opened_[site] == 0) opened_.erase(site);
  }
  std::erase_if(reach_, [&](const auto& entry) { return now - entry.second.asked > kMemory; });
}

Ledger::Account* Ledger::open(Instant now, PeerId peer, const Witness& witness) {
  auto found = accounts_.find(peer);
  if (found == accounts_.end()) {
    if (accounts_.size() >= capacity_) return nullptr;
    const Address site = site_of(witness.contact.address);
    if (opened_[site] >= quota(witness.site_members)) return nullptr;
    ++opened_[site];
    found = accounts_.emplace(peer, Account{.opened_by = site}).first;
  }
  found->second.mentioned = now;
  return &found->second;
}

void Ledger::take_word(Instant now, const Witness& viewer, const Sources& sources) {
  Account* account = open(now, viewer.contact.id, viewer);
  if (account == nullptr) return;
  if (account->stated != kLongAgo && account->speaker != viewer.contact.address) account->contested = true;
  account->speaker = viewer.contact.address;
  account->stated = now;
  if (account->fed == kNever && std::ranges::count(sources, PeerId{}, &Source::supplier) == 0)
    account->fed = now;
  for (int lane = 0; lane < kLanes; ++lane) {
    const bool free = now >= account->overdrawn_until || sources[lane].supplier == account->suppliers[lane];
    if (free || account->renamings[lane].take(now, 1, kRenamingsPerSecond, 12s))
      account->suppliers[lane] = sources[lane].supplier;
  }
}

void Ledger::take_votes(Instant now, const Witness& viewer, const Statement& statement, Duration period) {
  // A vote weighs the time since the last, so voting often gains nothing.
  const Duration since = now - std::exchange(viewer.voter.stated, now);
  const double vote = since > kLapse * period ? 0 : std::min(to_seconds(since) / to_seconds(period), 1.0);
  const double site_vote = vote / viewer.site_members;
  audience_.add(now, period, site_vote);
  if (const auto own = accounts_.find(viewer.contact.id); own != accounts_.end() && own->second.fed <= now) {
    fed_.add(now, period, site_vote);
    if (own->second.fed == now) newly_fed_.add(now, period, 1.0 / viewer.site_members);
  }
  for (int lane = 0; lane < kLanes; ++lane) {
    const auto [supplier, root] = statement.sources[lane];
    if (root == 0 || supplier == viewer.contact.id) continue;
    if (const auto reach = reach_.find(root); reach != reach_.end())
      reach->second.lanes[lane].add(now, period, site_vote);
    Account* account = open(now, supplier, viewer);
    if (account == nullptr) continue;
    account->given.add(now, period, vote);
    if (account->given.sum > account->best.value(now, kMemory)) account->best = account->given;
  }
}

void Ledger::take_dealings(Instant now, const Witness& supplier, const Statement& statement,
                           Duration period) {
  const double streams = 1 + verdict(now, supplier.contact.id, {}, period).given / double{kLanes};
  for (const Dealing& dealing : statement.dealings) {
    if (supplier.voter.claims.take(now, to_seconds(dealing.taken), streams, 2 * period))
      debit(now, supplier, dealing, period);
  }
}

void Ledger::debit(Instant now, const Witness& supplier, const Dealing& dealing, Duration period) {
  Account* account = dealing.taken > 0ms ? open(now, dealing.peer, supplier) : nullptr;
  if (account == nullptr) return;
  const Instant full = now + period + kBurst;
  account->paid_off =
      std::min(std::max(account->paid_off, now) + from_ms(to_ms(dealing.taken) / kAllowance), full);
  if (account->paid_off == full) account->overdrawn_until = now + kMemory;
}

Verdict Ledger::verdict(Instant now, PeerId peer, PeerId asker, Duration period) const {
  const auto found = accounts_.find(peer);
  if (found == accounts_.end()) return {};
  const Account& account = found->second;
  Verdict verdict{.given = static_cast<int>(account.best.value(now, kMemory)),
                  .overdrawn = now < account.overdrawn_until,
                  .unheard = account.contested || now - account.stated > kLapse * period,
                  .port = account.speaker.port};
  for (int lane = 0; lane < kLanes; ++lane) verdict.lanes |= (account.suppliers[lane] == asker) << lane;
  return verdict;
}

// It looks at every host that the origin has asked about, and the origin's statements grow in number with
// those. So each statement pays for only a few.
void Ledger::update_survey(Instant now, Duration period) {
  if (++survey_.statements * kSurveyedPerStatement < reach_.size() && now - survey_.taken < period / 4)
    return;
  survey_ = {.taken = now};
  std::vector<double> reaching;
  for (const auto& [tag, reach] : reach_) {
    for (int lane = 0; lane < kLanes && now - reach.asked < period; ++lane) {
      if ((reach.served >> lane & 1) == 0) continue;
      const double sites = reach.lanes[lane].value(now, period);
      Survey::Lane& sums = survey_.lanes[lane];
      sums = {sums.roots + 1, sums.all + sites, std::max(sums.best, sites)};
      if (sites > kLeastReach) reaching.push_back(sites);
    }
  }
  if (reaching.empty()) return;
  const auto median = reaching.begin() + std::ssize(reaching) / 2;
  std::ranges::nth_element(reaching, median);
  survey_.median = *median;
}

// In an outage nobody has the stream, and of a crowd that is merely sudden some get in every second.
void Ledger::watch_for_famine(Instant now, const Statement& statement, Duration period) {
  // An origin that was away has left everybody out. Those whom it cut off are no gang.
  if (now - starving_.at > kLapse * period) famine_seen_ = kLongAgo;
  // A caller is sent away soon after it counts as starving, so one statement sees few of them.
  starving_.add(now, period, statement.starving);
  if (statement.starving > 0) starved_ = now;
  // The sum outlasts a large crowd by many periods, though all of it has long got in.
  if (starving_.sum < kFamine || now - starved_ > period) return;
  const auto [worst, best] = std::ranges::minmax(survey_.lanes, {}, &Survey::Lane::all);
  const double fed = fed_.value(now, period);
  const bool famine = worst.all < kLeastCoverage * audience_.value(now, period) &&
                      best.all >= kLeastCoverage * fed && newly_fed_.value(now, period) < kLeastGrowth * fed;
  if (famine && now - std::exchange(famine_seen_, now) >= period) famine_began_ = now;
}

double Ledger::least_reach_of_insider(Instant now, int lane, Duration period) const {
  const Survey::Lane& sums = survey_.lanes[lane];
  const double all = kLeastCoverage * audience_.value(now, period);
  return sums.roots < 2 ? all : std::min(all / sums.roots, sums.best);
}

// Made-up sites can swell the audience until no root serves its share, so a root that is near the median is
// enough. But a gang that holds half of the origin's places sets the median. The two look alike from here,
// and only the origin can tell them apart: a real crowd that is left out comes to it, and starves before its
// eyes.
double Ledger::least_reach(Instant now, const Statement& statement, Duration period) const {
  return std::min(statement.least_reach * audience_.value(now, period),
                  std::max(survey_.median * kFairReach, kLeastReach + kSitesPerWitness * statement.starving));
}

}  // namespace mixcast::tracking
