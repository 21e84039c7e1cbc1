#include "protocol/transport/guards.h"

#include <algorithm>
#include <utility>

#include "base/trace.h"

namespace mixcast {
namespace {

// TCP fills a buffer about this often, and a link has few datagrams in it each time.
constexpr Duration kLately = 6s;
// The count falls when datagrams come late.
constexpr int kMostOvertaken = 16;
constexpr Duration kNoQueue = 25ms;
constexpr std::size_t kFewestToTell = 4;
constexpr std::size_t kMostAsked = 32;

void pass_on(Instant now, Guard& guard, const Guard::Report& report, int link) {
  const std::optional<Rate> before = guard.limit();
  guard.note_report(now, report);
  if (guard.limit() && (!before || *guard.limit() < *before * 0.9))
    MIXCAST_TRACE("guard.cut", {"link", link}, {"limit_kbps", *guard.limit()}, {"rate_kbps", guard.rate()},
                  {"queue_ms", report.queue});
}

std::vector<Duration> recent_queues(Instant now, const auto& links) {
  std::vector<Duration> queues;
  for (const auto& each : links) {
    if (now - each.reported < 1s) queues.push_back(each.queue);
    if (queues.size() == kMostAsked) break;
  }
  return queues;
}

// The longest that over half of them reach. Zero if they are too few.
Duration median(std::vector<Duration> queues, std::size_t fewest) {
  std::ranges::sort(queues);
  return queues.size() < fewest ? 0ms : queues[(queues.size() - 1) / 2];
}

}  // namespace

void Guards::note_sent(std::size_t link, std::size_t bytes) {
  links_[link].guard.note_sent(bytes);
  uplink_.note_sent(bytes);
}

void Guards::note_report(Instant now, std::size_t link, std::uint8_t missing, Guard::Report report,
                         bool may_be_ours) {
  const auto rise = static_cast<std::uint8_t>(missing - std::exchange(links_[link].missing, missing));
  report.lost = rise < UINT8_MAX - kMostOvertaken ? rise : 0;
  // A queue that most paths have is in our own uplink. At a server it is its own streams', and to cut lanes
  // for it would only send their viewers to more streams.
  if (report.queue > kNoQueue &&
      median(recent_queues(now, links_), kFewestToTell) > std::max(report.queue / 3, kNoQueue))
    report.has_room = true;
  pass_on(now, links_[link].guard, report, static_cast<int>(link));
  links_[link].reported = now;
  links_[link].queue = report.queue;
  if (!may_be_ours && !uplink_.limit()) return;
  if (report.lost > 0 && !(may_be_ours && most_overflow(now))) report.lost = 0;
  report.queue = common_queue(now);
  report.has_room = false;
  report.own_line = true;
  pass_on(now, uplink_, report, -1);
}

Duration Guards::common_queue(Instant now) const { return median(recent_queues(now, links_), 2); }

// One receiver alone may lie, or have a narrow path.
bool Guards::most_overflow(Instant now) const {
  int links = 0;
  double kbps = 0;
  for (const Link& each : links_) {
    if (now - each.guard.last_overflow() > kLately) continue;
    ++links;
    kbps += each.guard.rate().to_kbps();
  }
  return links >= 2 && kbps > uplink_.rate().to_kbps() / 2;
}

}  // namespace mixcast
