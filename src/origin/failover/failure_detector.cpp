#include "origin/failover/failure_detector.h"

#include "origin/archive/catalog.h"

namespace mixcast::standby {
namespace {

constexpr Duration kHeadStart = 1s;
// Two inputs that began at the same keyframe differ by less.
constexpr Duration kSameSpan = 200ms;
// Longer than a small audience's time between two calls to a tracker.
constexpr Duration kAudienceSilence = 3s;
// An origin that has had no viewer yet gets this long to be found by those who call a standby.
constexpr Duration kFirstViewer = 5s;
// A line that has been steady for less may fall silent by itself.
constexpr Duration kSteady = 1s;
constexpr Duration kLongestLoss = 2s;

// Input that came while we were down is lost, unless its holder catches up from us and takes over.
bool partner_has_more_input(const View& view) {
  const auto has_more = [&](const Partner& each) {
    return each.state.flaw != Flaw::kNoRoom && each.state.input_span > view.own.input_span + kSameSpan;
  };
  return !view.fitness.input_is_seamless() && view.find(has_more) != nullptr;
}

}  // namespace

void FailureDetector::observe(const View& view) {
  const Instant now = view.now;
  const State& own = view.own;
  const auto since = [now](Instant& time, bool holds) { time = holds ? std::min(time, now) : kNever; };
  if (view.find([](const Partner& each) { return each.state.flaw == Flaw::kBehind; }) != nullptr)
    partner_behind_ = now;
  if (std::exchange(stored_, own.stored) != own.stored) stored_at_ = now;
  if (own.is_wanted && (own.viewer_silence == kNoViewer || view.fitness.lost_viewers)) missed_viewers_ = now;
  since(input_since_, own.has_input);
  since(audience_since_, now - view.fitness.reached_audience < kAudienceSilence);
  since(wanted_since_, view.find([](const Partner& each) { return each.state.is_wanted; }) != nullptr);
  since(viewers_since_, own.viewer_silence < kAudienceSilence);
}

void FailureDetector::enter_term(Instant now, bool knows_holder) {
  watching_since_ = now;
  line_is_lossy_ = false;
  knows_holder_ = knows_holder;
}

void FailureDetector::watch(const View& view, const Partner* holder) {
  if (holder != nullptr) {
    holder_heard_ = holder->answered;
    line_is_lossy_ = holder->answered - holder->steady_since < kSteady;
    knows_holder_ = knows_holder_ || holder->answered >= watching_since_;
  }
  const Instant quiet_from = std::max(holder_heard_, watching_since_) + kSilence / 2;
  if (witnessed_ < quiet_from)
    witnessed_ = view.fitness.reached_audience >= quiet_from ? view.fitness.reached_audience : kLongAgo;
  misses_holder_ = view.now > quiet_from && (knows_holder_ || view.registrar.lapsed());
}

bool FailureDetector::should_replace(const View& view, const Partner& holder, Flaw flaw) const {
  if (holder.state.role != Role::kActing) return false;
  // It may be publishing input that only it has. That is over when the copies stop, or reach our own input.
  if (!view.fitness.input_is_seamless() && view.now - std::max(watching_since_, stored_at_) < kEncoderSilence)
    return false;
  if (holder.state.successor == self_ && flaw == Flaw::kNone) return true;
  // The rest of an input that has ended is still to be published.
  if (flaw == Flaw::kNoInput && view.fitness.input_ended) return holder.state.flaw == Flaw::kNoRoom;
  if (flaw != Flaw::kNone && flaw != Flaw::kNoCopies) return false;
  const bool lost_encoder = std::min(holder.state.input_silence, view.now - input_since_) >
                            kEncoderSilence + view.own.input_silence;
  return lost_encoder || holder.state.flaw == Flaw::kNoRoom ||
         (holder.state.flaw == Flaw::kOutOfReach && has_audience(view.now)) ||
         has_its_viewers(view, holder.state);
}

// Whether viewers answer us, and not the holder.
bool FailureDetector::has_its_viewers(const View& view, const State& holder) const {
  // Without a tracker of our own, only a try shows whether they can reach us.
  const bool may_try = holder.is_wanted && view.now - missed_viewers_ > kNoViewer;
  if (holder.flaw == Flaw::kLostViewers)
    return may_try || holder.viewer_silence > view.own.viewer_silence + kSilence;
  if (may_try && holder.viewer_silence >= kNoViewer &&
      std::max(wanted_since_, watching_since_) < view.now - kFirstViewer)
    return true;
  return viewers_since_ != kNever &&
         std::min(holder.viewer_silence, view.now - std::max(viewers_since_, watching_since_)) >
             kFirstViewer + view.own.viewer_silence;
}

bool FailureDetector::should_fill_vacancy(const View& view, bool is_fit) const {
  // Others cannot use their head start while etcd is away.
  const Instant vacant = std::max(holder_heard_, watching_since_) + kSilence;
  return holder_is_gone(view, is_fit) &&
         view.now - std::max(vacant, view.registrar.up_since(view.now)) >= head_start_of_others(view, is_fit);
}

// Where nobody acts, those go first who can save more of the show.
Duration FailureDetector::head_start_of_others(const View& view, bool is_fit) const {
  if (!is_fit && view.find([](const Partner&) { return true; })) return 4 * kHeadStart;
  if (awaits_catch_up(view)) return kLongestKept;
  if (partner_has_more_input(view)) return 3 * kHeadStart;
  return input_since_ == kNever ? kHeadStart : 0ms;
}

// Catching up takes longer as the archive grows, so such a partner's head start runs from its end.
bool FailureDetector::awaits_catch_up(const View& view) const {
  return partner_has_more_input(view) && view.now - partner_behind_ < 3 * kHeadStart;
}

// Silence may be our own line's fault. It counts against the holder only if the audience has answered us
// meanwhile, and two members that reach etcd but not each other must not depose each other by turns. In all
// other cases the holder lives for as long as it renews the record.
bool FailureDetector::holder_is_gone(const View& view, bool is_fit) const {
  const Record& record = view.registrar.record();
  const bool current = record.term == view.own.highest_term;
  if (view.registrar.lapsed() || (current && (record.term == 0 || view.own.owns(record.term)))) return true;
  // Without input we could only take the show off the air.
  if (input_since_ == kNever && !view.fitness.input_ended) return false;
  if (current && !record.reaches_audience && has_audience(view.now) && is_fit) return true;
  // On such a line the holder must have missed a renewal too, or be silent for longer than loss explains.
  if (line_is_lossy_ && view.now - holder_heard_ < kLongestLoss &&
      view.registrar.asked() - view.registrar.unchanged_since() < 2 * kRenewalPeriod)
    return false;
  const bool witnessed = witnessed_ != kLongAgo && view.now - witnessed_ >= 2 * kHeartbeatPeriod;
  return knows_holder_ && witnessed && audience_since_ != kNever;
}

// For long enough that the holder would have said so, if it had the audience too.
bool FailureDetector::has_audience(Instant now) const { return audience_since_ <= now - 3 * kRenewalPeriod; }

}  // namespace mixcast::standby
