#include "mesh/assembler.h"

namespace mixcast {
namespace {

// Time for a renewed order to take effect.
constexpr Duration kChangeOver = 500ms;
// More than the longest delay holds at 30 frames a second.
constexpr std::ptrdiff_t kMaxUnproven = 192;

// Births rise with numbers, so a header that runs against a true one is made up.
bool contradicts(const wire::SegmentHeader& header, const wire::SegmentHeader& truth) {
  constexpr int kSlackMs = 100;
  const int later_ms = static_cast<std::int16_t>(header.born_ms - truth.born_ms);
  return header.id > truth.id ? later_ms < -kSlackMs : later_ms > kSlackMs;
}

}  // namespace

Assembler::Outcome Assembler::take(Instant now, const wire::Coded& packet, const Arrival& arrival) {
  if (packet.row.size() != channel_.stored_shape(packet.header).row_bytes()) return {};
  HeldSegment* held = store_.find(packet.header.id);
  const bool known = held != nullptr && held->header() == packet.header;
  const bool sealed = !packet.seal.empty();
  // A signature costs more than all else in a packet. One that only we rely on can wait until a segment
  // fails.
  const bool check_seal = sealed && (arrival.passed_on || !known);
  Outcome outcome;
  if (check_seal && !channel_.seal_holds(packet)) {
    convicted_.push_back(arrival.sender);
    meet_poison(now, outcome);
    return outcome;
  }

  const bool proven = check_seal || arrival.from_origin;
  const bool trusted = packet.verified ? !suspects(packet.header.id, arrival.sender) : takes_mixes(now);
  if (!proven && !sealed && !trusted) return {};
  if (!known) {
    const bool welcome = held != nullptr ? may_replace(now, *held, packet, arrival.sender, proven, outcome)
                                         : proven || may_open(now, packet, arrival.sender, outcome);
    held = welcome ? store_.add(now, channel_, packet.header, arrival.born) : nullptr;
    if (held == nullptr) return outcome;
  }
  outcome.segment = held;
  outcome.first = !known;
  outcome.useful = held->add(packet, arrival.sender, check_seal);
  if (outcome.useful && held->deficit() == 0) check(now, *held, outcome);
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
    if (packet.verified) convicted_.push_back(sender);
    meet_poison(now, outcome);
    return false;
  }
  const auto all = store_.from(0);
  const auto unproven = [](const Store::Entry& entry) { return !entry.segment->proven(); };
  if (std::ssize(all) < kMaxUnproven || std::ranges::count_if(all, unproven) < kMaxUnproven) return true;
  meet_poison(now, outcome);  // From now on true segments come sealed, and need no room here.
  return false;
}

// Two headers for one number: at least one of them is made up.
bool Assembler::may_replace(Instant now, HeldSegment& held, const wire::Coded& packet, PeerId sender,
                            bool proven, Outcome& outcome) {
  meet_poison(now, outcome);
  if (held.proven()) {
    if (packet.verified) convicted_.push_back(sender);
    return false;
  }
  ++poisoned_;
  outcome.purged = true;
  disputes_.file(packet.header.id, purge(held), true);
  return !held.proven() && (proven || packet.verified);
}

void Assembler::check(Instant now, HeldSegment& segment, Outcome& outcome) {
  outcome.verified = segment.verify(channel_);
  if (outcome.verified) {
    store_.note_verified(now, segment);
    for (const PeerId liar : disputes_.settle(segment)) convicted_.push_back(liar);
    return drop_made_up(now, segment, outcome);
  }
  ++poisoned_;
  outcome.purged = true;
  const bool mixed = segment.holds_mixes();
  const std::size_t convicted = convicted_.size();
  std::vector<HeldSegment::Claim> claims = purge(segment);
  // With no early mix and no false seal to explain the failure, one of the claims is false.
  const bool blame = !mixed && convicted_.size() == convicted && !claims.empty();
  const auto by_first = [&](const HeldSegment::Claim& claim) { return claim.sender == claims[0].sender; };
  if (blame && std::ranges::all_of(claims, by_first)) convicted_.push_back(claims[0].sender);
  disputes_.file(segment.header().id, std::move(claims), blame);
  outcome.start_over = mixed;
  meet_poison(now, outcome);
}

void Assembler::drop_made_up(Instant now, const HeldSegment& truth, Outcome& outcome) {
  const auto made_up = [&](const Store::Entry& entry) {
    return !entry.segment->proven() && contradicts(entry.segment->header(), truth.header());
  };
  for (;;) {
    const auto later = store_.from(truth.header().id + 1);
    const auto entry = std::ranges::find_if(later, made_up);
    if (entry == later.end()) return;
    for (const HeldSegment::Claim& claim : entry->segment->purge()) convicted_.push_back(claim.sender);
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
    if (segment->holds_mixes()) disputes_.file(id, purge(*segment), false);
  }
}

// Leaves the segment with the rows whose seals hold, and returns the claims that have no seal.
std::vector<HeldSegment::Claim> Assembler::purge(HeldSegment& segment) {
  std::vector<HeldSegment::Claim> claims = segment.purge();
  std::erase_if(claims, [&](const HeldSegment::Claim& claim) {
    if (!claim.seal) return false;
    const wire::Coded packet{
        .header = claim.header, .lane = claim.lane, .seal = *claim.seal, .row = claim.row};
    channel_.seal_holds(packet) ? void(segment.add(packet, claim.sender, true))
                                : convicted_.push_back(claim.sender);
    return true;
  });
  return claims;
}

}  // namespace mixcast
