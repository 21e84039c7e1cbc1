#include "edge/report/chronicle.h"

#include "edge/report/describe.h"

namespace mixcast {
namespace {

using nlohmann::json;

constexpr std::array kCharted{"on_time",       "stalls",       "starts",     "start_mean_ms",
                              "delay_mean_ms", "bitrate_kbps", "peers_share"};

constexpr std::int64_t kHeardWithinMs = 5000;
// Servers count at different moments, and a dead edge's last count stands for two seconds.
constexpr std::size_t kCountsOfAPeak = 4;

void add_part(Chronicle::Step& step, const Chronicle::Part& part, const Usage& usage, std::int64_t viewers) {
  if (viewers == 0 && usage.played_ms + usage.stalled_ms + usage.minutes == 0) return;
  step.rows[part] += {usage, viewers};
}

}  // namespace

Chronicle::Row& Chronicle::Row::operator+=(const Row& later) {
  usage += later.usage;
  viewer_s += later.viewer_s;
  peak_viewers = std::max(peak_viewers, later.peak_viewers);
  sent_kb += later.sent_kb;
  unmeasured_kb += later.unmeasured_kb;
  return *this;
}

Chronicle::Step& Chronicle::Step::operator+=(const Step& later) {
  seconds += later.seconds;
  for (const auto& [part, row] : later.rows) rows[part] += row;
  return *this;
}

bool Chronicle::note(const Second& second) {
  if (!second.ladder.empty()) ladder_ = second.ladder;
  // At a turn from one event to the next, the servers' totals are the last one's.
  if (!second.is_witness || !rises_.last().empty())
    lacks_start_ |=
        std::ranges::any_of(second.servers, [&](const auto& each) { return began_unheard(each); });
  Step step{.seconds = second.is_over ? 0 : 1};
  for (const tracking::NamedFigures& server : second.servers) add_server(server, step);
  for (auto& [part, row] : step.rows) {
    if (second.is_over) row.viewer_s = row.sent_kb = row.unmeasured_kb = 0;
  }
  note_peaks(step);
  const Row& all = step.rows[{}];
  const bool has_viewers = all.viewer_s + all.usage.played_ms + all.usage.stalled_ms > 0;
  // The report begins with the first viewer, and ends with the event.
  if (!has_viewers && (steps_.empty() || second.is_over)) return false;
  steps_[second.is_over && !steps_.empty() ? steps_.rbegin()->first : second.time_s / step_s_ * step_s_] +=
      step;
  while (steps_.size() > kMostSteps) coarsen();
  return has_viewers;
}

// A viewer that changes servers is at both for a moment, so only a count that lasts is a peak.
void Chronicle::note_peaks(Step& step) {
  heads_.resize(kCountsOfAPeak - 1);
  heads_.emplace_front();
  for (auto& [part, row] : step.rows) {
    std::int64_t lasting = heads_.front()[part] = row.viewer_s;
    for (auto& heads : heads_) lasting = std::min(lasting, heads[part]);
    row.peak_viewers = std::max<std::int64_t>(lasting, row.viewer_s > 0);
  }
}

bool Chronicle::began_unheard(const tracking::NamedFigures& server) const {
  const Experience& sums = server.figures.experience;
  return !rises_.last().contains({server.edge, server.figures.run}) && sums.heads.playing > 0 &&
         sums.totals.usage().played_ms > kHeardWithinMs * sums.heads.playing;
}

void Chronicle::add_server(const tracking::NamedFigures& server, Step& step) {
  const Totals rise = rises_.take(server);
  const Headcount& heads = server.figures.experience.heads;
  std::vector<Part> parts{{}, {"edges", server.edge}, {"regions", server.figures.region}};
  for (Part& part : parts) {
    // An autoscaler may name ever new edges.
    if (spreads_.size() >= kMostParts && !spreads_.contains(part)) part.second = "(others)";
    step.rows[part] += {rise.usage(), heads.viewers(), 0, rise.sent_kb, rise.unmeasured_kb};
    Spread& spread = spreads_[part];
    const auto add = [](auto& sum, auto count) { sum += count; };
    for_each_count(add, spread.starts, rise.starts);
    for_each_count(add, spread.delays, rise.delays);
  }
  for (std::size_t i = 0; i < kDeviceNames.size(); ++i)
    add_part(step, {"devices", std::string{kDeviceNames[i]}}, rise.devices[i], heads.devices[i]);
  add_part(step, {"devices", "unmeasured"}, {}, heads.unmeasured);
  for (std::size_t rung = 0; rung < rise.rungs.size(); ++rung) {
    const bool has_name = rung != kWholeStream && rung <= ladder_.size();
    if (has_name || (rung == kWholeStream && ladder_.empty()))
      add_part(step, {"qualities", has_name ? ladder_[rung - kTopRung].name : "source"}, rise.rungs[rung],
               heads.rungs[rung]);
  }
}

void Chronicle::coarsen() {
  step_s_ *= 2;
  for (const auto& [start, step] : std::exchange(steps_, {})) steps_[start / step_s_ * step_s_] += step;
}

json Chronicle::describe() const {
  Step whole;
  json times = json::array();
  for (const auto& [start, step] : steps_) {
    whole += step;
    times.push_back(start);
  }
  json shown{{"step_s", step_s_}, {"time_s", times}, {"all", describe({}, whole.rows[{}])}};
  for (const char* splitting : {"edges", "regions", "devices", "qualities"}) shown[splitting] = json::array();
  for (const auto& [part, row] : whole.rows) {
    if (part.first.empty()) continue;
    json& added = shown[part.first].emplace_back(describe(part, row));
    added["name"] = part.second.empty() ? json() : json(part.second);
  }
  return shown;
}

json Chronicle::describe(const Part& part, const Row& whole) const {
  const auto spread = spreads_.find(part);
  json shown = spread == spreads_.end() ? report::describe(whole.usage)
                                        : report::describe(Totals{.devices = {whole.usage},
                                                                  .starts = spread->second.starts,
                                                                  .delays = spread->second.delays,
                                                                  .sent_kb = whole.sent_kb,
                                                                  .unmeasured_kb = whole.unmeasured_kb});
  // Heads are counted only while this server is there.
  const std::int64_t watched_s = (whole.usage.played_ms + whole.usage.stalled_ms + 500) / 1000;
  shown.update({{"peak_viewers", whole.peak_viewers}, {"viewer_s", std::max(whole.viewer_s, watched_s)}});
  json& series = shown["series"];
  for (const char* name : kCharted) series[name] = json::array();
  series["viewers"] = series["servers_kbps"] = series["cdn_kbps"] = json::array();
  for (const auto& [start, step] : steps_) {
    const Row row = step.rows.contains(part) ? step.rows.at(part) : Row{};
    const json figures = report::describe(row.usage, row.unmeasured_kb);
    for (const char* name : kCharted) series[name].push_back(figures.at(name));
    const std::int64_t seconds = std::max<std::int64_t>(step.seconds, 1);
    series["viewers"].push_back((row.viewer_s + seconds / 2) / seconds);
    series["servers_kbps"].push_back(spread == spreads_.end() ? json() : json(8 * row.sent_kb / seconds));
    series["cdn_kbps"].push_back(8 * (row.usage.played_kb + row.unmeasured_kb) / seconds);
  }
  return shown;
}

}  // namespace mixcast
