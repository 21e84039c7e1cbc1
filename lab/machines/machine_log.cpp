#include "lab/machines/machine_log.h"

#include <span>

#include "lab/machines/shared_clock.h"

namespace mixcast::lab {
namespace {

constexpr Duration kShortestCut = 1s;
// Of so many readings in a row, the quickest has met no queue.
constexpr std::size_t kReadingsToCompare = 100;

Duration micros(const Event& event, const char* key) { return Duration{event.value(key, std::int64_t{0})}; }

void measure_clock(MachineLog& log, std::span<const ClockReading> readings) {
  for (; readings.size() >= kReadingsToCompare; readings = readings.subspan(kReadingsToCompare)) {
    const ClockReading best =
        std::ranges::min(readings.first(kReadingsToCompare), {}, &ClockReading::round_trip);
    log.clock_error = std::max(log.clock_error, std::chrono::abs(best.offset()));
    log.round_trip = std::max(log.round_trip, best.round_trip());
  }
}

// From one answer to the next question that got through, so that a slow answer is no cut. The keeper may have
// gone a moment before this recorder did.
void find_cuts(MachineLog& log, std::span<const ClockReading> readings) {
  Duration heard = log.life.from;
  const auto reach = [&](Duration asked) {
    if (asked - heard >= kShortestCut) log.cuts.push_back({heard, asked});
  };
  for (const ClockReading& reading : readings) {
    reach(reading.asked);
    heard = reading.answered;
  }
  reach(log.life.to);
}

void read_summary(MachineLog& log, const Event& summary) {
  log.finished = true;
  log.usage = {summary.value("cpu_percent", 0.0), summary.value("rss_mb", 0.0)};
  log.core_wait = micros(summary, "core_wait_us");
  if (summary.contains("pair_archive")) log.pair_archive = summary["pair_archive"].get<PairArchive>();
  if (!summary.contains("archive")) return;
  log.archive.emplace();
  for (const Event& entry : summary["archive"]) log.archive->push_back({entry[0], entry[1], entry[2]});
}

void read_forwarded(MachineLog& log, const Event& figures) {
  log.neighbors_max = figures.value("neighbors_max", 0);
  log.forwarder_late = micros(figures, "late_us");
  log.tunnel_late = micros(figures, "tunnel_late_us");
  log.tunnel_sent = figures.value("tunnel_sent", std::int64_t{0});
  log.tunnel_received = figures.value("tunnel_received", std::int64_t{0});
}

}  // namespace

Result<MachineLog> read_machine_log(const std::filesystem::path& record) {
  MachineLog log;
  std::vector<ClockReading> readings;
  std::optional<Duration> wall;
  const auto read = read_record_file(record / kMachineFile, [&](Duration at, HostId, const Event& event) {
    const std::string name = event.value("event", "");
    if (name == "began")
      log = {event.value("machine", ""),
             event.value("terms", Event{}),
             event.value("keeps_time", false),
             {at, at}};
    log.life.to = std::max(log.life.to, at);
    if (name == "finished") read_summary(log, event);
    if (name == "forwarded") read_forwarded(log, event);
    if (name != "clock") return;
    readings.push_back({micros(event, "asked_us"), micros(event, "told_us"), at});
    const Duration wall_now = 1ms * event.value("wall_ms", std::int64_t{0});
    const Duration jump = wall_now - std::exchange(wall, wall_now).value_or(wall_now);
    if (std::chrono::abs(jump) >= 1s)
      log.wall_jumps.push_back({{at, at}, fmt::format("clock {:+.0f} s", to_seconds(jump))});
  });
  measure_clock(log, readings);
  find_cuts(log, readings);
  return read.map([&] { return log; });
}

}  // namespace mixcast::lab
