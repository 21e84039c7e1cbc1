#include "edge/tracker/door.h"

#include "edge/tracker/seat_registry.h"

namespace mixcast::tracking {
namespace {

using Step = SeatClaim::Step;

constexpr Duration kReviewPeriod = 200ms;
// For an answer, and between the claims of a holder that was refused.
constexpr Duration kRetry = 400ms;
// Time for three tries. After that the trackers count as down, and are asked less often.
constexpr Duration kPatience = 1500ms;
constexpr Duration kSlowRetry = kSeatRenewal / 2;
// For the other trackers, once one has granted a seat.
constexpr Duration kPatienceForAll = 3s;
// For which a refusal is remembered.
constexpr Duration kSuspicion = 10min;

}  // namespace

std::uint64_t holder_of(const Crypto& crypto, const ticket::Ticket& ticket, const Address& site) {
  const Digest digest = crypto.hash(site.ip, {});
  return ticket.holder.value_or(Reader{digest}.u64());
}

std::uint32_t tag_of_site(const Crypto& crypto, const Address& viewer) {
  const Digest digest = crypto.hash(site_of({viewer.ip}).ip, {});
  return Reader{digest}.u32() | 1;
}

Door::Door(const Crypto& crypto, const ChannelId& channel, bool by_http, const Seed& seed)
    : crypto_(&crypto),
      channel_(channel),
      by_http_(by_http),
      seed_(seed),
      id_(derive_random(crypto, seed, "door").next()) {}

Door::Standing Door::hold(Instant now, std::uint64_t seat, std::uint64_t holder, Instant until, Use use,
                          std::uint32_t site) {
  if (trackers_.empty()) return Standing::kGranted;
  Entry& entry = seats_[seat];
  if (entry.holder != holder || (!entry.until && entry.standing != Standing::kRefused)) {
    entry = {.holder = holder,
             .standing = now < entry.refused + kSuspicion ? Standing::kContested : Standing::kAsked,
             .refused = entry.refused};
  }
  entry.until = until;
  entry.use = use;
  entry.site = use == Use::kWhole ? site : 0;
  if (now >= entry.due) claim(now, seat, entry);
  return standing(now, seat);
}

Door::Standing Door::hold(Instant now, const ticket::Ticket& ticket, const Address& site, Instant until,
                          Use use) {
  if (!secrets_) return Standing::kGranted;
  return hold(now, secrets_->tag_of(*crypto_, ticket.seat), holder_of(*crypto_, ticket, site), until, use,
              tag_of_site(*crypto_, site));
}

void Door::release(Instant now, std::uint64_t seat) {
  const auto found = seats_.find(seat);
  if (found == seats_.end() || !std::exchange(found->second.until, std::nullopt)) return;
  found->second.due = now + kRetry;
  found->second.unanswered = kNever;
  queue_.push_back({seat, found->second.holder, Step::kLeave});
}

Door::Standing Door::standing(Instant now, std::uint64_t seat) const {
  const auto found = seats_.find(seat);
  if (found == seats_.end()) return Standing::kGranted;
  const Entry& entry = found->second;
  if (entry.standing == Standing::kRefused && now < entry.refused + kSuspicion) return Standing::kRefused;
  return now - kPatience >= entry.unanswered ? Standing::kGranted : entry.standing;
}

void Door::handle_answer(Instant now, const SeatAnswer& answer) {
  const auto batch =
      std::ranges::find(batches_, answer.token, [](const Batch& each) { return each.message.token; });
  if (batch != batches_.end()) ++batch->answers;
  for (std::size_t i = 0; batch != batches_.end() && i < batch->message.claims.size(); ++i) {
    const SeatClaim& claim = batch->message.claims[i];
    const auto found = seats_.find(claim.seat);
    if (found == seats_.end() || claim.step == Step::kLeave) continue;
    Entry& entry = found->second;
    if (entry.holder != claim.holder || entry.refused > batch->sent) continue;
    if ((answer.refused >> i & 1) != 0) {
      entry.standing = Standing::kRefused;
      entry.refused = std::max(now, batch->sent + 1us);
      entry.first_grant = kNever;
      release(now, claim.seat);
    } else if (entry.until) {
      note_grant(now, *batch, entry);
    }
  }
}

// A tracker that has restarted grants any seat, and another's refusal may have been lost.
void Door::note_grant(Instant now, const Batch& batch, Entry& entry) const {
  entry.unanswered = kNever;
  entry.first_grant = std::min(entry.first_grant, now);
  const bool was_refused = entry.standing == Standing::kRefused || entry.standing == Standing::kContested;
  if (was_refused && batch.answers < trackers_.size() && now - entry.first_grant < kPatienceForAll) return;
  entry.standing = Standing::kGranted;
  entry.due = batch.sent + kSeatRenewal;
}

std::optional<Transmit> Door::poll_transmit(Instant now, ByteSpan buffer) {
  if (!secrets_) return std::nullopt;
  if (now >= next_review_) review(now);
  if (batches_.empty() || batches_.back().copies == trackers_.size()) {
    if (queue_.empty()) return std::nullopt;
    seed_ = crypto_->derive(seed_, "next claims");
    SeatClaims message{Reader{seed_}.u32(), id_, by_http_};
    for (; !queue_.empty() && message.claims.size() < kMaxSeatClaims; queue_.pop_front())
      message.claims.push_back(queue_.front());
    message.mac = mac_of(*crypto_, *secrets_, message);
    batches_.push_back({now, std::move(message)});
  }
  Batch& batch = batches_.back();
  return Transmit{.to = trackers_[batch.copies++], .size = encode(channel_, batch.message, buffer)};
}

void Door::claim(Instant now, std::uint64_t seat, Entry& entry) {
  entry.unanswered = std::min(entry.unanswered, now);
  entry.due = now + (now - entry.unanswered < kPatience ? kRetry : kSlowRetry);
  const bool stays = entry.standing == Standing::kGranted && entry.use == Use::kWhole;
  queue_.push_back({seat, entry.holder, stays ? Step::kStay : Step::kEnter, entry.site});
}

void Door::review(Instant now) {
  next_review_ = now + kReviewPeriod;
  while (!batches_.empty() && now - batches_.front().sent > kPatience) batches_.pop_front();
  for (auto& [seat, entry] : seats_) {
    if (entry.until && now >= *entry.until) release(now, seat);
    if (entry.until && now >= entry.due) claim(now, seat, entry);
  }
  std::erase_if(seats_, [&](const auto& each) {
    return !each.second.until && now >= each.second.refused + kSuspicion &&
           now >= each.second.due + kPatience;
  });
}

}  // namespace mixcast::tracking
