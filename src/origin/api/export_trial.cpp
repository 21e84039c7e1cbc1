#include "origin/api/export_trial.h"

#include <sys/resource.h>

#include "origin/archive/ledger.h"
#include "origin/export/recording.h"

namespace mixcast::api {
namespace {

constexpr int kNiceness = 10;  // The next event may be on air.
constexpr int kPausePerRead = 10;

ExportTrial::Holes find_holes(const Path& data, std::uint32_t ordinal, const std::stop_token& stop) {
  setpriority(PRIO_PROCESS, 0, kNiceness);
  const auto recording = Recording::open(data, {.event = std::to_string(ordinal)}, stop);
  if (!recording) return {recording.error()};
  ExportTrial::Holes holes = recording->holes();
  if (recording->open_end()) holes.insert(*recording->open_end());
  return holes;
}

}  // namespace

std::optional<ExportTrial::Holes> ExportTrial::poll(const Catalog& catalog) {
  if (ordinal_ < Ledger::kSpooledBase && !may_be_in_doubt(catalog, ordinal_)) return Holes{};
  const Instant now = host_now();
  if (!reading_.valid() && now >= next_) {
    began_ = now;
    reading_ = std::async(std::launch::async, find_holes, data_, ordinal_, stop_.get_token());
  }
  // A short event needs no second call, which a server that is about to exit would not make.
  if (reading_.valid() && reading_.wait_for(began_ == now ? 100ms : 0ms) == std::future_status::ready) {
    holes_ = reading_.get();
    next_ = now + std::max<Duration>(1s, kPausePerRead * (now - began_));
  }
  return holes_;
}

}  // namespace mixcast::api
