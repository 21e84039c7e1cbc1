#include "lab/client/crowd_tally.h"

#include <istream>

#include "lab/record/fingerprint.h"

namespace mixcast::lab {

constexpr Duration kStall = 1s;

CrowdTally::Progress CrowdTally::add_client(Instant now) {
  ++clients_;
  return {now};
}

void CrowdTally::note(Instant now, Progress& client, const ViewerEvent& event, const Ladder& ladder) {
  const bool is_joiner = client.played == kNever;
  if (std::holds_alternative<RetryLater>(event) && is_joiner)
    refused_ += !std::exchange(client.was_refused, true);
  if (std::holds_alternative<Skipped>(event) && !is_joiner) ++skips_;
  const auto* played = std::get_if<Played>(&event);
  if (played == nullptr) return;
  if (is_joiner) starts_.add(now - client.clicked);
  check_stall(now, client);
  client.played = now;
  ages_.add(played->age);
  const Segment& segment = played->segment;
  bytes_ += std::ssize(segment.media);
  const bool has_rung = played->rung != kWholeStream && played->rung <= ladder.size();
  Plays& plays = plays_[{segment.id, has_rung ? ladder[played->rung - kTopRung].name : "",
                         fingerprint_of(segment.media)}];
  if (plays.count++ == 0) plays.sha256 = sha256_of(segment.media);
}

void CrowdTally::merge(const CrowdTally& other) {
  for (const auto count : {&CrowdTally::clients_, &CrowdTally::refused_, &CrowdTally::stalled_,
                           &CrowdTally::skips_, &CrowdTally::bytes_})
    this->*count += other.*count;
  starts_.merge(other.starts_);
  ages_.merge(other.ages_);
  for (const auto& [key, plays] : other.plays_)
    plays_.try_emplace(key, plays.sha256).first->second.count += plays.count;
}

nlohmann::ordered_json CrowdTally::summary() const {
  return {{"clients", clients_},
          {"started", starts_.count()},
          {"told_to_retry", refused_},
          {"stalled", stalled_},
          {"start_p50_ms", starts_.percentile(0.5) / 1ms},
          {"start_p99_ms", starts_.percentile(0.99) / 1ms},
          {"play_p50_ms", ages_.percentile(0.5) / 1ms},
          {"play_p99_ms", ages_.percentile(0.99) / 1ms},
          {"played_segments", ages_.count()},
          {"played_bytes", bytes_},
          {"skips", skips_}};
}

std::int64_t CrowdTally::inexact_segments(std::istream& origins_events) const {
  std::map<std::pair<SegmentId, std::string>, std::string> published;
  for (std::string line; std::getline(origins_events, line);) {
    auto event = nlohmann::json::parse(line, nullptr, false);
    if (!event.is_object() || event["event"] != "published") continue;
    const SegmentId segment = event["segment"];
    published[{segment, ""}] = event["sha256"];
    for (const auto& [name, version] : event["rungs"].items()) published[{segment, name}] = version["sha256"];
  }
  std::int64_t inexact = 0;
  for (const auto& [key, plays] : plays_) {
    if (published[{std::get<0>(key), std::get<1>(key)}] != plays.sha256) inexact += plays.count;
  }
  return inexact;
}

void CrowdTally::check_stall(Instant now, Progress& client) {
  if (client.played < now - kStall) stalled_ += !std::exchange(client.has_stalled, true);
}

}  // namespace mixcast::lab
