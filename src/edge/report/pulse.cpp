#include "edge/report/pulse.h"

#include <fmt/core.h>

#include "edge/report/describe.h"

namespace mixcast {
namespace {

constexpr Duration kRecent = 1min;
constexpr std::size_t kFewSeconds = 6;

}  // namespace

void Pulse::note(Instant now, const std::vector<tracking::NamedFigures>& servers, std::int64_t elsewhere) {
  heads_ = {};
  for (const tracking::NamedFigures& server : servers) {
    heads_ += server.figures.experience.heads;
    totals_ += rises_.take(server);
  }
  marks_.push_back({now, totals_, elsewhere});
  while (now - marks_.front().time > kRecent) marks_.pop_front();
  // Trackers hear of a viewer that comes or goes at different moments, so only a difference that lasts
  // counts.
  for (std::size_t i = marks_.size() - std::min(marks_.size(), kFewSeconds); i < marks_.size(); ++i)
    elsewhere = std::min(elsewhere, marks_[i].elsewhere);
  heads_.unmeasured += std::max<std::int64_t>(elsewhere, 0);
}

Totals Pulse::recent() const { return marks_.empty() ? Totals{} : totals_.since(marks_.front().totals); }

Rate Pulse::unmeasured_rate() const {
  if (marks_.size() < 2) return {};
  const Mark& first = marks_[marks_.size() - std::min(marks_.size(), kFewSeconds + 1)];
  const double seconds = to_seconds(marks_.back().time - first.time);
  return Rate::kbps(8 * static_cast<double>(totals_.unmeasured_kb - first.totals.unmeasured_kb) /
                    std::max(seconds, 1.0));
}

nlohmann::json Pulse::describe() const {
  nlohmann::json shown = report::describe(heads_);
  shown["last_minute"] = report::describe(recent());
  return shown;
}

Vitals Pulse::vitals() const {
  const Usage all = totals_.usage();
  const auto bytes = [](std::int64_t kb) { return 1000.0 * static_cast<double>(kb); };
  Vitals vitals{
      .metrics =
          {{"audience_all_viewers", "The whole audience.", heads_.viewers()},
           {"audience_viewers", "Viewers in the meshes.", heads_.viewers() - heads_.outside_mesh()},
           {"audience_http_viewers", "Viewers outside the meshes, by HTTP.", heads_.outside_mesh()},
           {"audience_browser_viewers", "Viewers that run in a browser.", heads_.browsers()},
           {"audience_browser_links", "Links from one browser to another.", heads_.tab_links},
           {"audience_rtp_links", "Those of them that go by RTP.", heads_.rtp_links},
           {"audience_playing_viewers", "Viewers that have a picture.", heads_.playing},
           {"audience_stalled_viewers", "Viewers that have had a picture, and lack it now.", heads_.stalled},
           {"audience_joining_viewers", "Viewers that have had no picture yet.", heads_.joining},
           {"audience_unmeasured_viewers", "Viewers that do not report, such as HLS players.",
            heads_.unmeasured},
           {"audience_playing_ratio", "The share of measured viewers that have a picture.",
            heads_.playing_share()},
           {"audience_on_time_ratio", "The share of their last seconds in which viewers had video.",
            heads_.on_time_share()},
           {"audience_trouble", "As the badge judges those two: 0 is well, 1 amber, 2 red.",
            static_cast<int>(heads_.trouble())},
           {"audience_played_seconds_total", "Viewers' time with a picture.", Duration{all.played_ms * 1ms}},
           {"audience_stalled_seconds_total", "Their time without, after the first.",
            Duration{all.stalled_ms * 1ms}},
           {"audience_stalls_total", "Times that a picture has stopped.", all.stalls},
           {"audience_pieces_total", "Pieces of up to a minute of a viewer's time.", all.minutes},
           {"audience_bad_pieces_total", "Bad minutes: those with a stall or a slow start.", all.bad_minutes},
           {"audience_played_bytes_total", "The video that viewers have played.", bytes(all.played_kb)},
           {"audience_peer_bytes_total", "What they have received from each other.", bytes(all.peer_kb)},
           {"audience_received_bytes_total", "What they have received in all, with HLS and rewind.",
            bytes(report::received_kb(all, totals_.unmeasured_kb))}},
      .histograms = {
          {"audience_start_seconds", "From the click to the first picture.", totals_.starts},
          {"audience_decode_age_seconds", "Viewers' typical ages of decoding, one count for each report.",
           totals_.decode_ages},
          {"audience_play_age_seconds", "How far behind live viewers play, one count for each second played.",
           totals_.delays}}};
  for (std::size_t i = 0; i < kDeviceNames.size(); ++i) {
    vitals.metrics
        .emplace_back("device_viewers", "Measured viewers, by their kind of device.", heads_.devices[i])
        .labels = fmt::format(R"({{device="{}"}})", kDeviceNames[i]);
  }
  return vitals;
}

}  // namespace mixcast
