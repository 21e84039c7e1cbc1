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
constexpr std::size_t kMostKeys = 4;

}  // namespace

void PassCheck::set_credentials(const std::optional<ticket::PublicKeys>& keys, const ticket::SignedPass* own,
                                std::optional<EventTime> clock) {
  clock_ = clock.value_or(clock_);
  if (std::exchange(keys_, keys) != keys) {
    for (const Neighbor* neighbor : neighbors_.all()) states_[*neighbor] = {};
    pass_keys_.clear();
  }
  if (own == nullptr) return own_.reset();
  if (std::exchange(own_, *own) == *own) return;
  const ticket::PassKey key = ticket::read_key(own->certificate);
  if (is_news(key)) learn(key);
  note_issue(counted_issue(ticket::read_pass(*own).issued, key.since));
  for (const Neighbor* neighbor : neighbors_.all()) show(*neighbor);
}

bool PassCheck::admit(Instant now, const Neighbor& from, const wire::Packet& packet) {
  if (!keys_) return true;
  for (const wire::Message& message : packet.messages) {
    if (const auto* key = std::get_if<wire::PassKey>(&message)) take_key(from, key->certificate);
    const auto* shown = std::get_if<wire::Pass>(&message);
    if (shown == nullptr) continue;
    if (shown->wants_yours && neighbors_.grant_favor(now, from)) {
      states_[from].owed_key = shown->wants_key;
      show(from);
    }
    take(now, from, shown->pass);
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
  if (!own_) return;
  // Both would not fit in a control datagram, so the pass follows in the next.
  if (std::exchange(states_[to].owed_key, false)) {
    wire::write(out, wire::PassKey{own_->certificate});
    return show(to);
  }
  if (std::exchange(states_[to].shown, true)) return;
  wire::write(out, wire::Pass{own_->bare, std::exchange(states_[to].wanted, false), states_[to].forged});
}

void PassCheck::write(Writer& out) const {
  if (own_) wire::write(out, wire::Pass{own_->bare});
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

// Only a newer pass is worth a verification. After a false one, its sender is granted none until we know
// another key.
void PassCheck::take(Instant now, const Neighbor& from, const ticket::BarePass& held) {
  const ticket::Pass pass = ticket::read_pass(held);
  State& state = states_[from];
  if (state.forged || (state.theirs && pass.issued <= counted_issue(state.theirs->issued, state.generation)))
    return;
  // A server's pass has the same time in every generation.
  if (state.theirs && pass.issued <= state.theirs->issued && !neighbors_.grant_favor(now, from)) return;
  const auto shares_seat = [&](const Neighbor* other) {
    return other != &from && states_[*other].theirs && states_[*other].theirs->seat == pass.seat;
  };
  if (std::ranges::any_of(neighbors_.all(), shares_seat)) return;
  const auto signer = std::ranges::find_if(pass_keys_, [&](const ticket::PassKey& key) {
    return ticket::is_authentic(crypto_, key, from.peer, held);
  });
  state.forged = signer == pass_keys_.end();
  if (state.forged) return;
  state.theirs = pass;
  state.generation = signer->since;
  note_issue(counted_issue(pass.issued, signer->since));
}

void PassCheck::take_key(const Neighbor& from, const ticket::Certificate& held) {
  const ticket::PassKey key = ticket::read_key(held);
  if (states_[from].false_key || !is_news(key)) return;
  states_[from].false_key = !ticket::is_authentic(crypto_, keys_->passes, held);
  if (!states_[from].false_key) learn(key);
}

bool PassCheck::is_news(const ticket::PassKey& key) const {
  return std::ranges::count(pass_keys_, key.key, &ticket::PassKey::key) == 0 &&
         (pass_keys_.size() < kMostKeys || key.since > pass_keys_.back().since);
}

void PassCheck::learn(const ticket::PassKey& key) {
  pass_keys_.insert(std::ranges::upper_bound(pass_keys_, key.since, std::greater{}, &ticket::PassKey::since),
                    key);
  if (pass_keys_.size() > kMostKeys) pass_keys_.pop_back();
  for (const Neighbor* neighbor : neighbors_.all()) states_[*neighbor].forged = false;
}

EventTime PassCheck::counted_issue(EventTime issued, EventTime generation) const {
  for (const ticket::PassKey& key : pass_keys_) {
    for (const EventTime replaced : {key.since, key.follows}) {
      if (replaced > generation) issued = std::min(issued, replaced);
    }
  }
  return issued;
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
  return pass && clock_ < pass->expires &&
         (!newest_ ||
          newest_->back() + margin < counted_issue(pass->issued, states_[neighbor].generation) + kStale);
}

}  // namespace mixcast
