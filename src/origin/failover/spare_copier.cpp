#include "origin/failover/spare_copier.h"

#include <algorithm>

namespace mixcast::standby {
namespace {

using Phase = SpareCopier::Phase;

// Tells the links that it dials from the member's.
constexpr std::uint64_t kOurs = 1ULL << 62;
// Live input is always a little ahead of its copy.
constexpr Duration kLongestLag = 2s;
// A partner that has not heard of the end by then has no part in it, and reads the next event's input.
constexpr Duration kNewsOfEnd = 2s;
// For our last holdings to reach the partner.
constexpr Duration kLinger = kHoldingsPeriod + 50ms;

LinkId flip(LinkId link) { return is_dialed(link) ? LinkId{static_cast<std::uint64_t>(link) ^ kOurs} : link; }
bool is_ours(LinkId link) { return (static_cast<std::uint64_t>(link) & kOurs) != 0; }

std::optional<Phase> phase_in(ByteView message) {
  const Phase phase{Reader{message}.u8()};
  const bool is_known = phase == Phase::kReading || phase == Phase::kEnding || phase == Phase::kSealed;
  return is_known ? std::optional{phase} : std::nullopt;
}

}  // namespace

SpareCopier::SpareCopier(const std::vector<Address>& partners)
    : copier_(partners, {}, {}, 0, Stream::kSpares) {}

bool SpareCopier::takes(Instant now, const Input& input) {
  if (const auto* hang_up = std::get_if<HangUp>(&input)) {
    const auto link = links_.find(hang_up->link);
    if (link != links_.end()) link->second.is_open = false;
    const bool was_ours = link != links_.end() || is_ours(hang_up->link);
    if (was_ours) copier_.handle(now, HangUp{flip(hang_up->link), hang_up->why});
    return was_ours;
  }
  const auto* message = std::get_if<LinkMessage>(&input);
  const auto phase = message != nullptr ? phase_in(message->bytes) : std::nullopt;
  if (!phase) return false;

  std::erase_if(links_, [&](const auto& each) { return each.second.heard < now - kPatience; });
  links_.try_emplace(message->link, Link{now}).first->second.heard = now;
  const LinkMessage inner{flip(message->link), {message->bytes.begin() + 1, message->bytes.end()}};
  const auto decoded = decode_copy_message(inner.bytes, Stream::kSpares).value_or(Notes{});
  if (const auto* numbers = std::get_if<Numbers>(&decoded))
    note_holdings(now, message->link, *phase, *numbers);
  if (is_copy(inner.bytes)) last_copy_ = now;
  copier_.handle(now, inner);
  return true;
}

void SpareCopier::handle(Instant now, Input input) {
  const auto pass_on = [&](auto& each) {
    if constexpr (requires { copier_.handle(now, each); }) copier_.handle(now, std::move(each));
  };
  std::visit(pass_on, input);
  std::ignore = copier_.take_arrivals();
  for (auto& [id, link] : links_) {
    if (is_dialed(id)) check(now, link, copier_.shelf().held());
  }
}

void SpareCopier::set_phase(Instant now, Phase phase) {
  phase_ = phase;
  if (phase != Phase::kReading) ending_since_ = std::min(ending_since_, now);
}

std::optional<Output> SpareCopier::poll(Instant now, std::optional<Rate> rate) {
  auto output = copier_.poll(now, rate);
  if (!output) return scrubber_.poll(now, copier_.shelf().offered());
  if (auto* dial = std::get_if<Dial>(&*output)) dial->link = flip(dial->link);
  if (auto* hang_up = std::get_if<HangUp>(&*output)) {
    hang_up->link = flip(hang_up->link);
    if (links_.contains(hang_up->link)) links_.at(hang_up->link).is_open = false;
  }
  if (auto* message = std::get_if<LinkMessage>(&*output)) {
    if (is_copy(message->bytes)) last_copy_ = now;
    message->link = flip(message->link);
    message->bytes.insert(message->bytes.begin(), static_cast<std::uint8_t>(phase_));
  }
  return output;
}

void SpareCopier::note_holdings(Instant now, LinkId id, Phase theirs, const Numbers& numbers) {
  Link& link = links_.at(id);
  const Numbers& offered = is_dialed(id) ? numbers : copier_.shelf().offered();
  const Numbers& borrowers = is_dialed(id) ? copier_.shelf().held() : numbers;
  if (link.awaited) link.awaited->numbers &= offered;
  check(now, link, borrowers);
  if (!link.awaited) link.awaited = {offered, now, is_dialed(id) ? theirs : phase_};
  check(now, link, borrowers);
}

void SpareCopier::check(Instant now, Link& link, const Numbers& borrowers) const {
  if (!link.awaited || !contains(borrowers, link.awaited->numbers)) return;
  const Link::Offer offer = *std::exchange(link.awaited, std::nullopt);
  link.level_at = offer.at;
  const bool is_all =
      offer.phase == Phase::kSealed ||
      (offer.phase == Phase::kReading && std::max(ending_since_, link.opened) < offer.at - kNewsOfEnd);
  link.done_at = is_all ? std::min(link.done_at, now) : kNever;
}

bool SpareCopier::is_on_one_disk(Instant now) const {
  return std::ranges::any_of(links_, [&](const auto& each) {
    return each.second.is_open && each.second.level_at < now - kLongestLag;
  });
}

bool SpareCopier::may_leave(Instant now) {
  leaving_since_ = std::min(leaving_since_, now);
  if (now > std::min(std::max(last_copy_, leaving_since_) + kPatience, leaving_since_ + kLongestStay))
    return true;
  return phase_ == Phase::kSealed && std::ranges::all_of(links_, [&](const auto& each) {
           return each.second.done_at < now - kLinger || each.second.heard < now - kPatience;
         });
}

}  // namespace mixcast::standby
