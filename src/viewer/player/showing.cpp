#include "viewer/player/showing.h"

#include <nlohmann/json.hpp>
#include <set>

namespace mixcast {
namespace {

using nlohmann::json;

std::int64_t whole_ms(Duration span) { return span / 1ms; }

std::set<std::string> suppliers_of(const ViewerStats& stats) {
  std::set<std::string> suppliers;
  for (const LaneStats& lane : stats.lanes) {
    if (lane.supplier) suppliers.insert(lane.supplier->to_string());
  }
  return suppliers;
}

int most_hops(const ViewerStats& stats) {
  return stats.lanes.empty() ? 0 : std::ranges::max(stats.lanes, {}, &LaneStats::hops).hops;
}

json rungs_of(const Ladder& ladder) {
  json rungs = json::array();
  for (const RungInfo& rung : ladder) rungs.push_back({{"name", rung.name}, {"height", rung.height}});
  return rungs;
}

}  // namespace

std::string Showing::rung_name() const {
  return rung_ >= kTopRung && rung_ <= ladder_.size() ? ladder_[rung_ - kTopRung].name : "";
}

void Showing::note(Instant now, ViewerEvent event) {
  event = unless_too_late(now, std::move(event));
  progress_.note(now, event);
  if (auto* played = std::get_if<Played>(&event)) {
    if (std::exchange(rung_, played->rung) != played->rung) counters_.note_switch();
    if (joins_counters_) counters_.renumber(played->segment.media);
    feed_.play(now, played->age, std::move(played->segment), {rung_, rung_name() == kAudioRungName});
  }
  if (std::holds_alternative<Ended>(event)) feed_.end();
}

void Showing::update(Instant now, const ViewerStats& stats) {
  stats_ = stats;
  feed_.keep_alive();
  upload_.note(now, stats.bytes_sent);
}

std::string Showing::status_json(Instant now) const {
  const bool refused = stats_.ticket_flaw && progress_.state(now) != Progress::State::kLive;
  const json status = {
      {"state", refused ? "refused" : name_of(progress_.state(now))},
      {"skipped_lately", progress_.skipped_lately(now)},
      {"retry_ms", whole_ms(progress_.retry_in(now))},
      {"reason", refused ? std::string{reason_for(*stats_.ticket_flaw)} : progress_.retry_reason()},
      {"delay_ms", whole_ms(stats_.delay)},
      {"decode_age_ms", whole_ms(stats_.decode_age)},
      {"neighbors", stats_.neighbors},
      {"suppliers", suppliers_of(stats_)},
      {"rungs", rungs_of(ladder_)},
      {"rung", rung_name()},
      {"wish", wish_.empty() ? "auto" : wish_},
      {"hops", most_hops(stats_)},
      {"stream_kbps", stats_.stream_rate.to_kbps()},
      {"upload_kbps", upload_.rate().to_kbps()},
      {"max_upload_kbps", max_upload_ ? json(max_upload_->to_kbps()) : json()},
      {"poisoned", stats_.poisoned},
      {"server_bytes", stats_.server_bytes},
      {"peer_bytes", stats_.peer_bytes},
      {"sent_bytes", stats_.bytes_sent}};
  return status.dump(-1, ' ', false, json::error_handler_t::replace);
}

}  // namespace mixcast
