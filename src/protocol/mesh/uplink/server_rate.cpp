#include "protocol/mesh/uplink/server_rate.h"

#include <cmath>

#include "base/trace.h"

namespace mixcast {
namespace {

// Well above the pacer's own bursts, and the jitter of most paths.
constexpr Duration kQueue = 40ms;
// For each echo that is used.
constexpr double kNoiseFades = 0.95;
// A link that opens while the buffer is full takes that for its base delay, and shows only the loss.
constexpr double kHeavyLoss = 0.25;
// Between the two echoes of a vote. Over less, SendHistory's steps would blur it.
constexpr Duration kShortestSpan = 150ms;
constexpr Duration kLongestSpan = 1s;
// Two receivers may well both have slow downlinks.
constexpr int kFewestVoters = 3;
// Abstentions leave at least so many.
constexpr std::size_t kQuorum = 5;
constexpr Duration kLongestPause = 200ms;
constexpr double kHeadroom = 0.95;
constexpr double kLeastOfMean = 2.0 / 3;
// A path that has shown no queue and little loss for this long is a witness of what was sent meanwhile.
constexpr Duration kCalm = 2s;
constexpr double kLightLoss = 0.15;
constexpr Duration kProofSpan = 500ms;
constexpr double kProofFadesPerSecond = 0.002;
constexpr Rate kLeast = Rate::kbps(300);
constexpr Duration kSlowestDoubling = 10min;

}  // namespace

void ServerRate::note_echo(Instant now, const QueueGauge::Feedback& feedback, bool served) {
  paths_.resize(std::max<std::size_t>(paths_.size(), feedback.from.link + 1));
  Path& path = paths_[feedback.from.link];
  if (path.id != feedback.from) path = {.id = feedback.from, .opened = now};
  const Duration queue = path.base.excess(now, feedback.echo);
  if (served) path.served = now;

  const Duration span = feedback.sent - path.sent;
  if (span < kShortestSpan) return;
  const int datagrams =
      static_cast<std::uint16_t>(feedback.counter - std::exchange(path.counter, feedback.counter));
  const int lost =
      static_cast<std::int8_t>(feedback.echo.lost - std::exchange(path.lost, feedback.echo.lost));
  const double lately = std::clamp(lost / (datagrams + 1.0), 0.0, 0.9);
  // Loss must show twice, since a short outage is no limit.
  const double loss = std::min(lately, std::exchange(path.loss, lately));
  // An overfilled line's queue does not fall, unless we pause. Jitter does, and a slow downlink's queue.
  path.noise = from_ms(to_ms(path.noise) * kNoiseFades);
  if (path.sent > cut_ + kLongestSpan) path.noise = std::max(path.noise, path.queue - queue);
  const Duration long_queue = kQueue + path.noise;
  // After a hiccup they all leave at once, which says nothing.
  const Duration busy = span + queue - path.queue;
  const bool full = std::min(queue, path.queue) >= long_queue || loss >= kHeavyLoss;
  path.vote.reset();
  if (full && path.sent > cut_ && span < kLongestSpan && busy > span / 2)
    path.vote = Rate::of(history_.between(path.sent, feedback.sent), busy) * (1 - lately);
  if (queue >= long_queue || lately >= kLightLoss || span >= kLongestSpan) path.calm_since = now;
  path.sent = feedback.sent;
  path.queue = queue;
}

std::optional<Duration> ServerRate::tick(Instant now) {
  if (now - counted_ < kShortestSpan) return std::nullopt;
  proven_ = proven_ * std::exp(-kProofFadesPerSecond * to_seconds(now - std::exchange(counted_, now)));
  if (rate_ < told_)
    rate_ = std::min(cut_to_ * (1 + std::pow(to_seconds(now - cut_) / to_seconds(doubling_), 3)), told_);

  std::size_t voters = 0;
  std::size_t witnesses = 0;
  std::size_t newcomers = 0;
  std::vector<std::pair<Rate, Duration>> votes;
  for (const Path& path : paths_) {
    if (now - path.served > kLongestSpan) continue;
    newcomers += !path.vote && now - path.opened < kLongestSpan;
    ++voters;
    witnesses += now - path.calm_since >= kCalm && now - path.sent < kLongestSpan;
    if (path.vote && *path.vote < rate_)
      votes.emplace_back(*path.vote,
                         path.loss >= kHeavyLoss ? kLongestPause : std::min(path.queue, kLongestPause));
  }
  if (witnesses > 0 && 3 * witnesses >= voters) {
    const Instant echoed = now - kLongestSpan;
    proven_ = std::max(proven_, Rate::of(history_.between(echoed - kProofSpan, echoed), kProofSpan + kQueue));
  }
  // A new path needs three echoes to show a limit. Until then it abstains, or a crowd would delay the cut.
  voters = std::max(voters - newcomers, std::min(voters, kQuorum));
  if (voters < kFewestVoters || 4 * votes.size() < 3 * voters) return std::nullopt;
  // The median of all voters, those who see no limit included.
  std::ranges::sort(votes);
  const auto [median, pause] = votes[voters / 2];
  if (median < proven_) return std::nullopt;
  // A full buffer drops unevenly, so that most votes are too high. But what one path loses another gains, so
  // the mean is far nearer to the line than the votes of those that lose nearly all.
  Rate mean;
  for (const auto& vote : votes) mean.bits_per_second += vote.first.bits_per_second / std::ssize(votes);
  cut(now, std::max({votes[voters / 6].first, mean * kLeastOfMean, proven_}));
  MIXCAST_TRACE("uplink.cut", {"rate_kbps", rate_}, {"pause_ms", pause});
  return pause;
}

void ServerRate::cut(Instant now, Rate line) {
  if (now - cut_ > kSlowestDoubling) {
    doubling_ = kFirstDoubling;
  } else if (rate_ > cut_to_ * (1 / kHeadroom)) {
    doubling_ = std::min(4 * doubling_, kSlowestDoubling);
  }
  rate_ = cut_to_ = std::max(line * kHeadroom, std::min(kLeast, told_));
  cut_ = now;
  for (Path& path : paths_) path.vote.reset();
}

}  // namespace mixcast
