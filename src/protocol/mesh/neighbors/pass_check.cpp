#include "protocol/mesh/neighbors/pass_check.h"

namespace mixcast {
namespace {

// The second period is for a heartbeat or two to bring the renewal.
constexpr Duration kStale = 2 * ticket::kRenewal;
// A neighbor's renewal must have been lost on its way to us.
constexpr Duration kAskAhead = 15s;
// For a new neighbor whose pass is still on its way from a tracker.
constexpr Duration kPatience = 2s;
constexpr Duration kAskPeriod = 50ms;  // Beyond a round trip.

}  // namespace

void PassCheck::set_credentials(const std::optional<ticket::PublicKeys>& keys, const ticket::SignedPass* own,
                                std::optional<EventTime> clock) {
  clock_ = clock.value_or(clock_);
  if (std::exchange(keys_, keys) != keys) {
    for (const Neighbor* neighbor : neighbors_.all()) states_[*neighbor] = {};
  }
  if (own == nullptr) return own_.reset();
  if (std::exchange(own_, *own) == *own) return;
  note_issue(ticket::read_pass(*own).issued);
  for (const Neighbor* neighbor : neighbors_.all()) show(*neighbor);
}

bool PassCheck::admit(Instant now, const Neighbor& from, const wire::Packet& packet) {
  if (!keys_) return true;
  for (const wire::Message& message : packet.messages) {
    const auto* shown = std::get_if<wire::Pass>(&message);
    if (shown == nullptr) continue;
    if (shown->wants_yours && neighbors_.grant_favor(now, from)) show(from);
    take(from, shown->pass);
  }
  const Duration rest = good(from) ? Duration{1s} : from.path.round_trip() + kAskPeriod;
  if (!good(from, kAskAhead) &&
      now - std::max(states_[from].asked, from.opened - from.path.round_trip()) > rest) {
    states_[from].asked = now;
    states_[from].wanted = true;
    show(from);
  }
  return good(from);
}

void PassCheck::write(const Neighbor& to, Writer& out) {
  if (!own_ || std::exchange(states_[to].shown, true)) return;
  wire::write(out, wire::Pass{*own_, std::exchange(states_[to].wanted, false)});
}

void PassCheck::write(Writer& out) const {
  if (own_) wire::write(out, wire::Pass{*own_});
}

void PassCheck::tick(Instant now) {
  if (!keys_) return;
  if (newest_ && now >= next_step_) step(now);
  const auto& all = neighbors_.all();
  for (std::size_t i = all.size(); i-- > 0;) {
    if (now - all[i]->opened < kPatience || (own_ && good(*all[i]))) continue;
    MIXCAST_TRACE("pass.lacking", {"peer", all[i]->peer}, {"ours", !own_});
    neighbors_.part(*all[i]);
  }
}

// Only a newer pass is worth a verification, and a false one is the last that its sender is granted.
void PassCheck::take(const Neighbor& from, const ticket::SignedPass& held) {
  const ticket::Pass pass = ticket::read_pass(held);
  if (states_[from].forged || (states_[from].theirs && pass.issued <= states_[from].theirs->issued)) return;
  const auto shares_seat = [&](const Neighbor* other) {
    return other != &from && states_[*other].theirs && states_[*other].theirs->seat == pass.seat;
  };
  if (std::ranges::any_of(neighbors_.all(), shares_seat)) return;
  states_[from].forged = !ticket::is_authentic(crypto_, keys_->passes, from.peer, held);
  if (states_[from].forged) return;
  states_[from].theirs = pass;
  note_issue(pass.issued);
}

void PassCheck::note_issue(EventTime issued) {
  if (issued == ticket::kForever) return;
  if (!newest_) newest_.emplace().fill(issued);
  newest_->front() = std::max(newest_->front(), issued);
}

// Passes age only while renewals have come for two steps in a row. A tracker that is back for a moment has
// not given everyone the time to renew.
void PassCheck::step(Instant now) {
  auto& [latest, last, oldest] = *newest_;
  if (latest >= std::exchange(latest_at_step_, latest) + ticket::kRenewal / 2) {
    oldest = std::exchange(last, latest);
  } else {
    last = oldest;
  }
  next_step_ = now + ticket::kRenewal;
}

// With a status, since the neighbor has ignored all earlier ones.
void PassCheck::show(const Neighbor& to) {
  states_[to].shown = false;
  neighbors_.send_status(to);
}

bool PassCheck::good(const Neighbor& neighbor, Duration margin) const {
  const auto& pass = states_[neighbor].theirs;
  return pass && clock_ < pass->expires && (!newest_ || newest_->back() + margin < pass->issued + kStale);
}

}  // namespace mixcast
