#include "host/event_log.h"

#include <nlohmann/json.hpp>

#include "base/crypto/hex.h"

namespace mixcast {
namespace {

using Json = nlohmann::ordered_json;

constexpr std::size_t kMaxWaitingBytes = 4 << 20;

Json describe(const std::vector<LaneStats>& lanes) {
  Json all = Json::array();
  for (const LaneStats& lane : lanes) {
    all.push_back({{"supplier", lane.supplier ? Json(lane.supplier->to_string()) : Json{}},
                   {"hops", lane.hops},
                   {"age_ms", lane.age / 1ms},
                   {"receivers", lane.receivers}});
  }
  return all;
}

}  // namespace

Result<EventLog> EventLog::open(const Path& path) {
  EventLog log;
  if (path.empty()) return log;
  auto outlet = Outlet::open(path);
  if (!outlet) return fail("--events: {}", outlet.error());
  log.outlet_.emplace(std::move(*outlet));
  return log;
}

void EventLog::set_ladder(const Ladder& ladder) {
  if (ladder.empty() || ladder == ladder_) return;
  ladder_ = ladder;
  Json rungs = Json::array();
  for (const RungInfo& rung : ladder) rungs.push_back({{"name", rung.name}, {"height", rung.height}});
  add_line(Json{{"event", "ladder"}, {"rungs", rungs}}.dump());
}

void EventLog::published(const Segment& segment, std::string_view sha256, std::span<const Version> versions,
                         bool is_inherited) {
  if (!outlet_) return;
  Json line{{"event", "published"}, {"segment", segment.id}, {"bytes", segment.size}, {"sha256", sha256}};
  if (is_inherited) line["inherited"] = true;
  if (!versions.empty()) line["switch_point"] = segment.keyframe;
  for (std::size_t i = 0; i < versions.size(); ++i)
    line["rungs"][ladder_.at(i).name] = {{"bytes", versions[i].size},
                                         {"sha256", sha256_hex(versions[i].media)}};
  add_line(line.dump());
}

void EventLog::add(const Decoded& event) {
  add_line(fmt::format(R"({{"event":"decoded","segment":{},"flight_ms":{},"holdup":{}{}}})", event.segment,
                       event.flight / 1ms, static_cast<int>(event.holdup), rung_field(event.rung)));
}

void EventLog::add(const Played& event) {
  if (event.switched) {
    add_line(fmt::format(R"({{"event":"switched","segment":{},"from":"{}","to":"{}","reason":"{}"}})",
                         event.segment.id, name_of(event.switched->from), name_of(event.rung),
                         mixcast::name_of(event.switched->reason)));
  }
  add_line(fmt::format(R"({{"event":"played","segment":{},"bytes":{}{}}})", event.segment.id,
                       event.segment.size, rung_field(event.rung)));
}

void EventLog::add(const Skipped& event) {
  add_line(fmt::format(R"({{"event":"skipped","from":{},"to":{}}})", event.from, event.to));
}

void EventLog::add(const RetryLater& event) {
  const Json line{{"event", "retry_later"}, {"after_ms", event.after / 1ms}, {"reason", event.reason}};
  add_line(line.dump(-1, ' ', false, Json::error_handler_t::replace));
}

void EventLog::add(const ViewerStats& stats) {
  std::vector<std::string> convicts;
  for (const Address& convict : stats.convicts) convicts.push_back(convict.to_string());
  Json schedule_us = Json::array();
  for (const Duration time : stats.schedule_times) schedule_us.push_back(time / 1us);
  add_line(Json{{"event", "stats"},
                {"coded_received", stats.coded_received},
                {"coded_redundant", stats.coded_redundant},
                {"coded_repairs", stats.coded_repairs},
                {"coded_sent", stats.coded_sent},
                {"bytes_sent", stats.bytes_sent},
                {"control_bytes", stats.control_bytes},
                {"dropped", stats.dropped},
                {"poisoned", stats.poisoned},
                {"banned", stats.banned},
                {"convicts", std::move(convicts)},
                {"played", stats.played},
                {"skipped", stats.skipped},
                {"neighbors", stats.neighbors},
                {"open", stats.open},
                {"uplink_kbps", stats.uplink.to_kbps()},
                {"stream_rate_kbps", stats.stream_rate.to_kbps()},
                {"decode_age_ms", to_ms(stats.decode_age)},
                {"delay_ms", stats.delay / 1ms},
                {"home_lane", stats.home_lane},
                {"lanes", describe(stats.lanes)},
                {"schedule_us", std::move(schedule_us)}}
               .dump());
}

void EventLog::add(const OriginStats& stats) {
  add_line(Json{{"event", "stats"},
                {"published", stats.published},
                {"coded_sent", stats.coded_sent},
                {"bytes_sent", stats.bytes_sent},
                {"dropped", stats.dropped},
                {"neighbors", stats.neighbors},
                {"stream_rate_kbps", stats.stream_rate.to_kbps()}}
               .dump());
}

void EventLog::flush() {
  if (!outlet_) return;
  if (const auto flushed = outlet_->flush(); !flushed) {
    warn(fmt::format("--events: {}; going on without", flushed.error()));
    outlet_.reset();
  }
}

void EventLog::drain() {
  if (outlet_) outlet_->drain(1s);
}

std::string_view EventLog::name_of(Rung rung) const {
  return rung != kWholeStream && rung <= ladder_.size() ? std::string_view{ladder_[rung - kTopRung].name}
                                                        : "";
}

std::string EventLog::rung_field(Rung rung) const {
  return rung == kWholeStream ? "" : fmt::format(R"(,"rung":"{}")", name_of(rung));
}

void EventLog::add_line(std::string line) {
  if (!outlet_) return;
  if (outlet_->waiting() > kMaxWaitingBytes) {
    ++lost_;
    return;
  }
  if (lost_ > 0) line = fmt::format("{{\"event\":\"lost\",\"lines\":{}}}\n{}", std::exchange(lost_, 0), line);
  line += '\n';
  outlet_->queue({reinterpret_cast<const std::uint8_t*>(line.data()), line.size()});
}

}  // namespace mixcast
