#include "protocol/mesh/poison/assembler.h"

#include "base/term.h"

namespace mixcast {
namespace {

// Time for a renewed order to take effect.
constexpr Duration kChangeOver = 500ms;
// An honest viewer that lacks a lane holds unproven segments for this long. Their limit follows the frame
// rate, within bounds, since a neighbor may have lied about that.
constexpr Duration kLongestUnproven = 6400ms;
constexpr int kLeastUnprovenLimit = 192;
constexpr int kMostUnprovenLimit = 768;
// Half the time after which a header's birth repeats.
constexpr Duration kReplayed = 0x8000 * 1ms;

// Births rise with numbers, so a header that runs against a true one is made up. At a takeover two terms are
// on the air at once, so a header of the other term is given time to be proven.
bool contradicts(const wire::SegmentHeader& header, const wire::SegmentHeader& truth) {
  const int slack_ms = is_new_term(header.id, truth.id) || is_new_term(truth.id, header.id) ? 2000 : 100;
  const int later_ms = static_cast<std::int16_t>(header.born_ms - truth.born_ms);
  return header.id > truth.id ? later_ms < -slack_ms : later_ms > slack_ms;
}

// Each run numbers its segments one by one from the clock's milliseconds, so runs that began a second apart
// stay that far apart. Their numbers are not in each other's way.
bool is_near(const wire::SegmentHeader& a, const wire::SegmentHeader& b) {
  return std::abs(a.id - b.id) < 1s / 1ms;
}

// It stops short of full rank, like purge().
bool restore(HeldSegment& segment, const HeldSegment::Claim& claim) {
  return segment.deficit() > 1 &&
         segment.add({.header = claim.header, .lane = claim.lane, .verified = true, .row = claim.row},
                     claim.sender);
}

}  // namespace

Assembler::Outcome Assembler::take(Instant now, const wire::Coded& packet, const Arrival& arrival) {
  if (!packet.seal.empty()) return take_sealed(now, packet, arrival);
  if (packet.row.size() != channel_.stored_shape(packet.header).row_bytes()) return {};
  const bool trusted = packet.verified ? !suspects(packet.header.id, arrival.sender) : takes_mixes(now);
  return trusted || arrival.from_origin ? add(now, packet, arrival, std::nullopt) : Outcome{};
}

Assembler::Outcome Assembler::take_whole(Instant now, Body body, Instant born) {
  const wire::SegmentHeader header = body.header();
  HeldSegment* held = store_.find(header.id);
  if (held != nullptr && held->body()) return {};
  if (held == nullptr || held->header() != header) held = store_.add(now, channel_, header, born);
  if (held == nullptr) return {};
  held->set_body(std::move(body));
  Outcome outcome{.segment = held, .verified = true};
  settle(now, *held, outcome);
  return outcome;
}

Assembler::Outcome Assembler::take_sealed(Instant now, const wire::Coded& sealed, const Arrival& arrival) {
  std::array<std::uint8_t, kMaxRowBytes> row;
  const auto packet = with_coefficients(channel_, sealed, row);
  if (!packet) return {};
  const SignedRoot root =
      root_of(channel_.crypto, *packet, static_cast<int>(packet->row.size() - sealed.row.size()));
  const HeldSegment* held = store_.find(packet->header.id);
  const bool familiar = held != nullptr && held->header() == packet->header && held->has_root(root);
  if (familiar || is_authentic(channel_, packet->header, root)) return add(now, *packet, arrival, root);

  Outcome outcome;
  convict(arrival.sender, outcome);
  meet_poison(now, outcome);
  return outcome;
}

Assembler::Outcome Assembler::add(Instant now, const wire::Coded& packet, const Arrival& arrival,
                                  const std::optional<SignedRoot>& root) {
  Outcome outcome;
  HeldSegment* held = store_.find(packet.header.id);
  const bool known = held != nullptr && held->header() == packet.header;
  if (!known) {
    const bool proven = root || arrival.from_origin;
    const bool welcome = held != nullptr ? may_replace(now, *held, packet, arrival.sender, proven, outcome)
                                         : proven || may_open(now, packet, arrival.sender, outcome);
    held = welcome ? store_.add(now, channel_, packet.header, arrival.born) : nullptr;
    if (held == nullptr) return outcome;
  }
  if (root) held->set_signed_root(*root);
  outcome.segment = held;
  outcome.first = !known;
  outcome.useful = held->add(packet, arrival.sender);
  if (outcome.useful && held->deficit() == 0) check(now, *held, arrival, outcome);
  return outcome;
}

std::vector<PeerId> Assembler::take_convicted() {
  std::ranges::sort(convicted_);
  convicted_.erase(std::ranges::unique(convicted_).begin(), convicted_.end());
  return std::exchange(convicted_, {});
}

void Assembler::hear_alarm(Instant now, Duration left) {
  if (!alarm_.on(now)) mixes_until_ = store_.flowing(now) ? now + kChangeOver : kLongAgo;
  alarm_.hear(now, left);
}

bool Assembler::may_open(Instant now, const wire::Coded& packet, PeerId sender, Outcome& outcome) {
  const HeldSegment* newest = store_.find(store_.holdings().newest);
  if (newest != nullptr && newest->body() && contradicts(packet.header, newest->header())) {
    if (packet.verified && is_near(packet.header, newest->header())) disputes_.doubt(now, sender);
    meet_poison(now, outcome);
    return false;
  }
  const auto all = store_.from(0);
  const auto unproven = [](const Store::Entry& entry) { return !entry.segment->proven(); };
  const int limit =
      std::clamp<int>(store_.segments_in(kLongestUnproven), kLeastUnprovenLimit, kMostUnprovenLimit);
  if (std::ssize(all) < limit || std::ranges::count_if(all, unproven) < limit) return true;
  meet_poison(now, outcome);  // From now on true segments come sealed, and need no room here.
  return false;
}

// Two headers for one number: at least one of them is made up.
bool Assembler::may_replace(Instant now, HeldSegment& held, const wire::Coded& packet, PeerId sender,
                            bool proven, Outcome& outcome) {
  meet_poison(now, outcome);
  if (held.proven()) {
    if (packet.verified)
      weigh(now, held, {sender, packet.lane, packet.header, {packet.row.begin(), packet.row.end()}}, outcome);
    return false;
  }
  ++poisoned_;
  outcome.purged = true;
  disputes_.file(packet.header.id, held.purge(), true);
  return proven || packet.verified;
}

void Assembler::check(Instant now, HeldSegment& segment, const Arrival& arrival, Outcome& outcome) {
  const std::vector<PeerId> claimers = alarm_.on(now) ? segment.claimers() : std::vector<PeerId>{};
  outcome.verified = segment.verify(channel_);
  if (!outcome.verified) return handle_failure(now, segment, outcome);
  // The 16 bits of a header's birth come round again every 65.5 s. Only the signed birth shows a replay.
  if (arrival.dated && *arrival.dated - segment.body()->born() > kReplayed) {
    store_.drop(segment.header().id);
    outcome = {};
    return;
  }
  for (const PeerId peer : claimers) disputes_.note_truthful(peer);
  settle(now, segment, outcome);
}

void Assembler::settle(Instant now, const HeldSegment& segment, Outcome& outcome) {
  store_.note_verified(now, segment);
  for (const HeldSegment::Claim& claim : disputes_.close(segment.header().id))
    weigh(now, segment, claim, outcome);
  drop_made_up(now, segment, outcome);
}

// A true header over a false row is a lie, and so is a false header over a true row. If neither is this
// segment's, both may be another origin's.
void Assembler::weigh(Instant now, const HeldSegment& truth, const HeldSegment::Claim& claim,
                      Outcome& outcome) {
  const bool true_header = claim.header == truth.header();
  const bool true_row = truth.body() &&
                        claim.row.size() == channel_.stored_shape(truth.header()).row_bytes() &&
                        truth.body()->source().explains(claim.row);
  if (true_header != true_row) {
    convict(claim.sender, outcome);
  } else if (!true_header) {
    disputes_.doubt(now, claim.sender);
  }
}

void Assembler::handle_failure(Instant now, HeldSegment& segment, Outcome& outcome) {
  ++poisoned_;
  outcome.purged = true;
  outcome.start_over = segment.holds_mixes();
  Claims claims = segment.purge();
  // With no early mix to explain the failure, one of the claims is false.
  const bool blame = !outcome.start_over && !claims.empty();
  const PeerId first = blame ? claims[0].sender : PeerId{};
  const bool alone =
      blame && std::ranges::count(claims, first, &HeldSegment::Claim::sender) == std::ssize(claims);
  // Those who have been truthful so far are doubted only when nobody else is left.
  const auto truthful = [&](const HeldSegment::Claim& claim) { return disputes_.truthful(claim.sender); };
  if (!std::ranges::all_of(claims, truthful))
    std::erase_if(claims, [&](const auto& claim) { return truthful(claim) && restore(segment, claim); });
  disputes_.file(segment.header().id, std::move(claims), blame);
  if (alone) convict(first, outcome);
  meet_poison(now, outcome);
}

// Its rows in other segments go at once, so that those need not fail first.
void Assembler::convict(PeerId culprit, Outcome& outcome) {
  if (std::ranges::count(convicted_, culprit) > 0) return;
  convicted_.push_back(culprit);
  for (const auto& [id, segment] : store_.from(0)) {
    if (segment->holds_mixes() || std::ranges::count(segment->claimers(), culprit) == 0) continue;
    outcome.purged = true;
    for (const HeldSegment::Claim& claim : segment->purge()) {
      if (claim.sender != culprit) restore(*segment, claim);
    }
  }
}

void Assembler::drop_made_up(Instant now, const HeldSegment& truth, Outcome& outcome) {
  const auto made_up = [&](const Store::Entry& entry) {
    return !entry.segment->proven() && contradicts(entry.segment->header(), truth.header());
  };
  for (;;) {
    const auto later = store_.from(truth.header().id + 1);
    const auto entry = std::ranges::find_if(later, made_up);
    if (entry == later.end()) return;
    for (const HeldSegment::Claim& claim : entry->segment->purge()) {
      if (is_near(claim.header, truth.header())) disputes_.doubt(now, claim.sender);
    }
    store_.drop(entry->id);
    meet_poison(now, outcome);
  }
}

void Assembler::meet_poison(Instant now, Outcome& outcome) {
  outcome.start_over = outcome.start_over || takes_mixes(now);
  alarm_.raise(now);
  mixes_until_ = kLongAgo;
  if (!outcome.start_over) return;
  // Whatever spoiled one segment is probably in the others that are under way.
  outcome.purged = true;
  for (const auto& [id, segment] : store_.from(0)) {
    if (segment->holds_mixes()) disputes_.file(id, segment->purge(), false);
  }
}

}  // namespace mixcast
