#include "protocol/link/answerer.h"

#include "protocol/link/timing.h"

namespace mixcast::linking {

template <typename Predicate>
void Answerer::end_if(Predicate is_over) {
  std::erase_if(answers_, [&](const Answer& answer) {
    if (!is_over(answer)) return false;
    table_.release(answer.route);
    unfinished_.remove(answer.route);
    return true;
  });
  if (answers_.empty()) answers_.shrink_to_fit();
}

bool Answerer::handle_hello(Instant now, const Contact& caller, const Hello& hello) {
  const auto earlier = std::ranges::find_if(answers_, [&](const Answer& answer) {
    return answer.welcome.token == hello.token && answer.peer == caller;
  });
  if (earlier != answers_.end() && !gate_.admit_reply(now, caller.address)) return false;
  const Answer* reply = earlier != answers_.end() ? &*earlier : answer(now, caller, hello);
  if (reply) outbox_.send(caller.address, reply->welcome);
  return reply != nullptr;
}

Answerer::Answer* Answerer::find(Route route) {
  if (!table_.is_reserved(route)) return nullptr;
  const auto answer = std::ranges::find(answers_, route, &Answer::route);
  return answer == answers_.end() ? nullptr : &*answer;
}

void Answerer::confirm(Route route) {
  const auto answer = std::ranges::find(answers_, route, &Answer::route);
  table_.open(route, answer->peer, answer->session);
  unfinished_.remove(route);
  answers_.erase(answer);
  if (answers_.empty()) answers_.shrink_to_fit();
}

void Answerer::cancel(int slot) {
  end_if([&](const Answer& answer) { return answer.route.slot == slot; });
}

void Answerer::make_room(Instant now) {
  const auto oldest =
      std::ranges::find_if(answers_, [&](const Answer& answer) { return !table_[answer.route.slot].open; });
  if (oldest != answers_.end() && now - oldest->sent > 2 * kResendInterval) cancel(oldest->route.slot);
}

void Answerer::handle_wakeup(Instant now) {
  end_if([&](const Answer& answer) { return now >= answer.sent + kAnswerLifetime; });
}

Instant Answerer::next_wakeup() const {
  return answers_.empty() ? kNever : answers_.front().sent + kAnswerLifetime;
}

const Answerer::Answer* Answerer::answer(Instant now, const Contact& caller, const Hello& hello) {
  if (std::cmp_greater_equal(unfinished_.held_by(caller.address), table_.per_site()) ||
      !gate_.admit_hello(now, caller.address))
    return nullptr;
  if (table_.is_full()) make_room_for(now, caller.address);
  const auto route = table_.reserve(now, caller);
  if (!route) return nullptr;
  const auto agreed = noise_.answer(hello.greeting, *route);
  if (!agreed) {
    table_.release(*route);
    return nullptr;
  }
  answers_.push_back({.peer = caller,
                      .route = *route,
                      .sent = now,
                      .welcome = {hello.token, agreed->reply},
                      .session = Session{agreed->keys, in_browser_ && caller.address.browser}});
  std::ignore = unfinished_.add(caller.address, *route);
  has_new_ = true;
  return &answers_.back();
}

void Answerer::make_room_for(Instant now, const Address& caller) {
  if (unfinished_.most_held() > unfinished_.held_by(caller) + 1) cancel(unfinished_.next_to_go()->slot);
  if (table_.is_full()) make_room(now);
}

}  // namespace mixcast::linking
