#include "roles/partnership.h"

namespace mixcast {
namespace {

using standby::Role;
using standby::State;
using Splice = standby::Reserve::Splice;

constexpr Duration kTick = 10ms;
// For the copy of the predecessor's last segment.
constexpr Duration kCopyWait = 300ms;
// A predecessor may have pushed for this long after its last sign of life, or have dated its frames this much
// earlier. What viewers may have had from it is only for the archive.
constexpr Duration kOverlap = 250ms;
// The roots take some round trips to come, and what waits for them holds up the live segments.
constexpr Duration kLongestBacklog = 100ms;
// Roots that have let go of their orders take this long to come back. A lane without one would leave the
// first segments short for everybody.
constexpr Duration kRootWait = 1500ms;
// A deposed origin serves until its roots have moved.
constexpr Duration kRetirement = 2500ms;
constexpr Duration kEndWait = 3s;

}  // namespace

void Partnership::handle_datagram(Instant now, const Datagram& datagram) {
  standby::is_heartbeat(datagram.bytes) ? member_->partners().handle_datagram(now, datagram)
                                        : inner_.handle_datagram(now, datagram);
}

void Partnership::handle_wakeup(Instant now) {
  if (now >= next_tick_) next_tick_ = now + kTick;
  if (now >= inner_.next_wakeup()) inner_.handle_wakeup(now);
}

std::optional<Transmit> Partnership::poll_transmit(Instant now, ByteSpan buffer) {
  const auto heartbeat = member_->partners().poll_transmit(now, buffer);
  if (!heartbeat) return inner_.poll_transmit(now, buffer);
  inner_.note_overhead(now, heartbeat->size + heartbeat->to.header_bytes());
  return heartbeat;
}

void Partnership::advance(Instant now, bool stored) {
  // After a freeze the roots have gone, and a successor may be on its way. The backlog is only for the
  // archive.
  if (now - std::exchange(advanced_, now) > 2 * standby::kSilence && spliced_)
    origin_.start_afresh(now, now + kRootWait);
  bool news = gather(now);
  fitness_.input_ended = ingest_.ended();
  fitness_.can_begin = member_->state().role == Role::kStandby && origin_.announcer().can_begin(now);
  fitness_.highest_term = origin_.announcer().highest_term();
  member_->advance(now, fitness_);

  if (auto takeover = member_->election().take_takeover()) {
    takeover_ = takeover;
    elected_ = now;
  }
  if (acting() && !appointed_) {
    begin_term(now);
    news = true;
  }
  if (acting() && !spliced_ && origin_.ready() && (news || now - elected_ < standby::kSilence)) splice(now);
  if (member_->state().role == Role::kDeposed && stored) step_down(now);
  watch_for_end(now);
}

// Whether anything has come. An acting origin that cannot keep up leaves its input where it is bounded.
bool Partnership::gather(Instant now) {
  bool news = false;
  for (; !has_cut() && ingest_.has_cut(); news = true) reserve_.add(*ingest_.poll_cut());
  if (news || has_cut()) fitness_.last_input = now;
  for (const Segment& copy : member_->library().take_arrivals()) {
    if (reserve_.note_published(copy)) origin_.follow(now, copy);
    news = true;
  }
  return news;
}

// Numbers may go on without a gap only if the stream can too.
void Partnership::begin_term(Instant now) {
  const Segment* last = reserve_.last_published();
  const bool complete = last != nullptr && takeover_->after == last->id;
  if (takeover_->after && !complete && now - elected_ < kCopyWait) return;
  if (!complete) takeover_->after.reset();
  origin_.appoint(now, {takeover_->term, complete ? std::optional{last->id + 1} : std::nullopt});
  appointed_ = true;
  news_ = fmt::format("this server is now the acting origin (term {})", takeover_->term);
}

void Partnership::splice(Instant now) {
  const Duration offset = origin_.announcer().event_time(now).time_since_epoch() - now.time_since_epoch();
  const Splice splice = reserve_.splice(offset, takeover_->predecessor_heard);
  if (splice == Splice::kNotYet) return;
  spliced_ = true;
  if (reserve_.spliced_after() != 0) spliced_after_ = reserve_.spliced_after();
  if (splice == Splice::kOtherEncoder)
    news_ = "this server's input is another encoder's, so the stream goes on at its next keyframe";
  const Segment* last = reserve_.last_published();
  earliest_birth_ = last != nullptr ? Instant{last->born.time_since_epoch() - offset + 1us} : kLongAgo;
  if (takeover_->after) return;

  const Instant reached = splice != Splice::kExact     ? kLongAgo
                          : reserve_.next() != nullptr ? reserve_.next()->born
                                                       : now;
  const Instant heard = takeover_->predecessor_heard;
  origin_.start_afresh(std::max(std::max(heard, reached) + kOverlap, now - kLongestBacklog), now);
}

std::optional<Cut> Partnership::poll_cut() {
  gather(host_now());
  if (!has_cut()) return std::nullopt;
  std::optional<Cut> cut = reserve_.poll_cut();
  cut->born = std::max(cut->born, earliest_birth_);
  return cut;
}

void Partnership::note_published(const Segment& segment) {
  member_->library().note_published(segment);
  reserve_.note_published(segment);
}

void Partnership::step_down(Instant now) {
  member_->election().step_down(origin_.last_number());
  member_->advance(now, fitness_);
  origin_.retire(now);
  appointed_ = spliced_ = false;
  renew_at_ = now + kRetirement;
  news_ = "another origin has been elected; this server is now the standby";
}

bool Partnership::take_renewal(Instant now) {
  if (now < renew_at_) return false;
  renew_at_ = kNever;
  return true;
}

bool Partnership::may_end(Instant now) const {
  const bool relieved = member_->find(now, [](const State& each) { return each.ready; }) != nullptr;
  return acting() && origin_.ready() && (!relieved || now - fitness_.last_input > kEndWait);
}

void Partnership::end_event(Instant now) {
  const Segment* last = reserve_.last_published();
  member_->election().end_event(last != nullptr ? last->id : 0);
  member_->advance(now, fitness_);
}

void Partnership::watch_for_end(Instant now) {
  if (member_->find(now, [](const State& each) { return each.wants_end; }) != nullptr) ingest_.close(now);
  if (member_->state().role != Role::kStandby) return;
  if (const auto* ender = member_->find(now, [](const State& each) { return each.role == Role::kEnded; })) {
    const SegmentId last = ender->state.last;
    if (last == 0 || contains(member_->library().held(), last)) dismissal_ = last;
    ingest_.close(now);
  }
  if (!ingest_.ended() ||
      member_->find(now, [](const State& each) { return each.role != Role::kStandby; }) != nullptr)
    last_needed_ = now;
  if (now - last_needed_ > kEndWait) dismissal_ = 0;
}

}  // namespace mixcast
