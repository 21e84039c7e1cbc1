#include "edge/edge_vitals.h"

#include <numeric>

#include "host/metrics/resting.h"

namespace mixcast {
namespace {

// What keeps it from serving, whether or not an event is on.
std::optional<std::string> hindrance_of(const EdgeStatus& status) {
  if (status.version_mismatch) return status.version_mismatch;
  if (status.standing != tracking::EdgeStanding::kListed) return std::string{explain(status.standing)};
  if (status.ticket_flaw || status.lacks_secrets) {
    return fmt::format("{}: give --ticket one from `mixcast ticket --relay`",
                       status.ticket_flaw ? reason_for(*status.ticket_flaw) : "the ticket is not a relay's");
  }
  if (status.is_drained) return "the organizer has drained this edge";
  return std::nullopt;
}

std::optional<std::string> ailment_of(const EdgeStatus& status) {
  if (auto hindrance = hindrance_of(status)) return hindrance;
  if (status.is_idle) return "the event has ended";
  if (!status.has_stream) return "no video comes from the origin";
  return std::nullopt;
}

// A full edge is ready, and so is one in a pause of the event. Their players would fare no better elsewhere.
std::string unreadiness_of(const EdgeStatus& status) {
  if (status.is_leaving) return "this edge is draining";
  if (const auto hindrance = hindrance_of(status)) return *hindrance;
  if (status.http.is_cut_off) return "no video comes from the origin";
  return status.is_warm ? "" : "this edge has only just started";
}

}  // namespace

Vitals edge_vitals(const EdgeStatus& status) {
  const tracking::EdgeReport& report = status.report;
  const Headcount& heads = status.figures.experience.heads;
  ShardStats all;
  for (const Coordinator::ShardStatus& shard : status.shards) {
    all.lanes += shard.stats.lanes;
    all.bytes_sent += shard.stats.bytes_sent;
    all.tracker.joins += shard.stats.tracker.joins;
    all.tracker.referrals += shard.stats.tracker.referrals;
  }
  return {{resting(status.is_drained || status.is_idle),
           {"edge_shards", "Shards, each with a thread and a UDP port.", status.shards.size()},
           {"edge_viewers", "Viewers in the shards' meshes.", report.audience.viewers},
           {"edge_http_viewers", "Other viewers, by HTTP.", heads.outside_mesh()},
           {"edge_playing_ratio", "The share of the viewers that have a picture.", heads.playing_share()},
           {"edge_load_ratio", "Of its line, CPU or seats, whichever is scarcest: 0 at rest, 1 when full.",
            status.figures.load},
           {"edge_room_viewers", "How many more joiners the shards would admit now.",
            std::accumulate(report.rooms.begin(), report.rooms.end(), 0)},
           {"edge_lanes", "Lanes that the edge pushes itself. Six make one stream.", all.lanes},
           {"edge_http_streams", "Open HTTP streams.", status.http.streams},
           {"edge_busy_ratio", "The busiest thread's share of a core.", report.busy},
           {"edge_sending_bytes_per_second", "By UDP and TCP.", report.sending},
           {"edge_sent_bytes_total", "Whole IP packets that the shards have sent.", all.bytes_sent},
           {"edge_http_stream_bytes_total", "Sent in HTTP streams.", status.http.bytes_sent},
           {"edge_rewind_bytes_total", "Sent for rewind and replay.", status.past_bytes},
           {"edge_joins_total", "Viewers admitted.", all.tracker.joins},
           {"edge_referrals_total", "Times that a full shard sent a joiner on.", all.tracker.referrals},
           {"edge_http_refusals_total", "HTTP streams refused for lack of room.", status.http.refusals}},
          ailment_of(status),
          {},
          unreadiness_of(status)};
}

}  // namespace mixcast
