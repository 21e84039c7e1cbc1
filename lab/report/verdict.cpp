#include <fmt/format.h>

#include <map>

#include "lab/report/report.h"

namespace mixcast::lab {
namespace {

constexpr int kShownViolations = 4;  // For each promise.

std::string text(const Json& value) { return value.is_string() ? value.get<std::string>() : value.dump(); }

std::string percent(const Json& share, int places = 1) {
  return fmt::format("{:.{}f}%", 100 * share.get<double>(), places);
}

std::string heading(const Json& r) {
  return fmt::format("{}: {} viewers for {:g} s, {}, {}, seed {}, {}\n", text(r["scenario"]),
                     text(r["viewers"]), r["duration_s"].get<double>(), text(r["mode"]), text(r["strategy"]),
                     text(r["seed"]),
                     r["in_step"] ? fmt::format("delay {} ms", text(r["delay_ms"])) : "each its own delay");
}

std::string decode_lines(const Json& r) {
  const Json& all = r["decode"]["all"];
  std::string p99s;
  std::string slowest;
  for (const auto& [name, group] : r["decode"].items()) {
    if (group["share"] == 0 || group["share"] == 1) continue;
    p99s += fmt::format("  {} {}", name, text(group["p99_ms"]));
    slowest += fmt::format("  {} {}", name, percent(group["slowest_share"], 0));
  }
  return fmt::format(
      "  decode ms   p50 {}  p90 {}  p99 {}  p99.9 {}  safe delay {}  p99 with backlog {}\n  p99 of    {}\n  "
      "slowest 1%{}\n",
      text(r["decode_p50_ms"]), text(all["p90_ms"]), text(r["decode_p99_ms"]), text(all["p999_ms"]),
      text(r["safe_delay_ms"]), text(r["decode_all_p99_ms"]), p99s, slowest);
}

std::string picture_lines(const Json& r) {
  const std::string lines =
      fmt::format("  play ms     p50 {}  p99 {}  clean {} of {} stretches  frozen {}  most lost {} ms\n",
                  text(r["play_p50_ms"]), text(r["play_p99_ms"]), percent(r["clean_share"]),
                  text(r["long_stretches"]), percent(r["frozen_share"], 3), text(r["most_lost_ms"]));
  if (r["overload_windows"] == 0) return lines;
  return lines + fmt::format("  overload    whole {}  patchy {}\n", percent(r["whole_share"]),
                             percent(r["patchy_share"]));
}

std::string experience_lines(const Json& r) {
  std::string lines = fmt::format("  bad minutes {}  worst class {}\n", percent(r["bad_minutes_share"], 2),
                                  percent(r["worst_class_bad_minutes_share"], 2));
  if (!r.contains("rung_shares")) return lines;
  lines += fmt::format("  ladder      mean {} kbit/s  geometric {}", text(r["mean_kbps"]),
                       text(r["geomean_kbps"]));
  for (const auto& [name, share] : r["rung_shares"].items())
    lines += fmt::format("  {} {}", name, percent(share));
  return lines +
         fmt::format(
             "\n  switches    {:.2f} a minute  with a glitch {}  reversed {}  down p99 {} ms  up p50 {} ms\n",
             r["switches_per_min"].get<double>(), percent(r["switch_glitch_share"]),
             percent(r["reversal_share"]), text(r["step_down_p99_ms"]), text(r["step_up_p50_ms"]));
}

std::string playback_lines(const Json& r) {
  return fmt::format(
      "  on time     {} ({} missed)  worst stretch {}  oldest played {} ms\n"
      "  start ms    p50 {}  p99 {}  max {}  backlog p99 {}  told to retry {}\n",
      percent(r["on_time"], 3), text(r["missed"]), percent(r["worst_on_time"], 2), text(r["play_age_max_ms"]),
      text(r["start_p50_ms"]), text(r["start_p99_ms"]), text(r["start_max_ms"]), text(r["backlog_p99_ms"]),
      percent(r["retry_later_share"]));
}

std::string cost_lines(const Json& r) {
  std::string lines = fmt::format(
      "  traffic     overhead {}  redundant {}  repair {}  control {}  origin {}\n"
      "  a viewer    neighbors {}  uplink queue p95 {} ms  schedule p99 {} us",
      percent(r["overhead"]), percent(r["redundant_share"], 2), percent(r["repair_share"]),
      percent(r["control_share"]), percent(r["origin_share"], 2), text(r["neighbors_max"]),
      text(r["uplink_queue_p95_ms"]), text(r["schedule_p99_us"]));
  if (r.contains("viewer_cpu_percent")) {
    lines += fmt::format("  cpu {:.2f}%  memory {:.1f} MB", r["viewer_cpu_percent"].get<double>(),
                         r["viewer_rss_mb"].get<double>());
  }
  return lines + "\n";
}

std::string site_lines(const Json& r) {
  constexpr int kShownSites = 8;
  const auto copies = [](const Json& line) {
    return fmt::format("{:.1f} (median {:.1f}, peak {:.1f}, dropped {})", line["copies"].get<double>(),
                       line["median_copies"].get<double>(), line["peak_copies"].get<double>(),
                       percent(line["dropped_share"]));
  };
  std::string lines;
  for (int shown = 0; const Json& site : r.value("sites", Json::array())) {
    if (++shown > kShownSites) break;
    lines += fmt::format("  site        {}, {} viewers  copies in {}  out {}\n", text(site["class"]),
                         text(site["viewers"]), copies(site["in"]), copies(site["out"]));
  }
  return lines;
}

std::string takeover_lines(const Json& r) {
  std::string lines;
  for (const Json& each : r.value("takeovers", Json::array())) {
    lines += fmt::format("  {} at {:.1f} s: pause ms p50 {}  max {}; {} of {} viewers skipped\n",
                         text(each["cause"]), each["at_s"].get<double>(), text(each["pause_p50_ms"]),
                         text(each["pause_max_ms"]), text(each["skipping"]), text(each["viewers"]));
  }
  return lines;
}

std::string trouble_lines(const Json& r) {
  std::string lines;
  for (const Json& warning : r["warnings"]) lines += fmt::format("  warning: {}\n", text(warning));
  std::map<std::string, int> shown;
  for (const Json& violation : r["first_violations"]) {
    const std::string promise = violation["promise"];
    if (++shown[promise] > kShownViolations) continue;
    lines += fmt::format("  {}: {} at {:.2f} s: {}\n", promise, text(violation["who"]),
                         violation["at_s"].get<double>(), text(violation["cause"]));
  }
  return lines;
}

std::string outcome(const Json& r) {
  if (r["figures_count"]) return "Every promise held.\n";
  if (r["promises_held"]) return "Every promise held, but the figures do not count: too many retries.\n";
  std::vector<std::string> broken;
  for (const auto& [promise, count] : r["violations"].items()) {
    if (count != 0) broken.push_back(fmt::format("{} {}", promise, text(count)));
  }
  if (broken.empty()) broken.push_back(fmt::format("neighbors {}", text(r["neighbors_max"])));
  return fmt::format("BROKEN: {}\n", fmt::join(broken, ", "));
}

}  // namespace

std::string make_verdict(const Json& report) {
  return heading(report) + decode_lines(report) + picture_lines(report) + experience_lines(report) +
         playback_lines(report) + cost_lines(report) + site_lines(report) + takeover_lines(report) +
         trouble_lines(report) + outcome(report);
}

}  // namespace mixcast::lab
