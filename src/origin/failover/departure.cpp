#include "origin/failover/departure.h"

namespace mixcast::standby {
namespace {

// For etcd or a partner to come back, once the input has ended. What was read is on disk meanwhile.
constexpr Duration kEndPatience = 1min;

}  // namespace

// A standby stays for as long as either archive can still be completed.
void Departure::advance(Instant now, bool had_input, bool input_ended) {
  const auto in_office = [](const State& each) { return each.role != Role::kStandby && !each.rests; };
  const bool is_busy = in_office(member_.state()) && !member_.state().is_ending;
  if (!input_ended || is_busy || member_.find(now, in_office) != nullptr) last_needed_ = now;
  if (member_.state().role != Role::kStandby) return;
  saw_end_ = saw_end_ || member_.election().end().was_missed();
  if (const auto* ender = member_.ender(now, input_ended)) {
    saw_end_ = true;
    has_own_show_ = member_.serving().head.event == 0 && !ender->heard_before_end &&
                    !member_.election().end().is_in_etcd() && had_input;
    const SegmentId last = ender->state.last;
    if (contains(member_.copier().shelf().held(), last)) last_of_event_ = last;
    const bool is_whole = last == last_of_event_ && !member_.incomplete() && !ender->state.incomplete &&
                          member_.notes_are_stored(now);
    dismissal_ = is_whole ? std::optional{last} : std::nullopt;
  }
  if (member_.election().end().is_outlived() || (saw_end_ && now - last_needed_ > kEndWait))
    dismissal_ = last_of_event_;
}

bool Departure::gives_up(Instant now) const { return last_needed_ < now - kEndPatience; }

}  // namespace mixcast::standby
