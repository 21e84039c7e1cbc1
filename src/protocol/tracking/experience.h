#pragma once

#include <array>
#include <string_view>

#include "base/age_histogram.h"
#include "base/rung.h"

// What viewers get, in sums that can be added up across servers and over time (docs/spec/reports.md).
namespace mixcast {

enum class Device : std::uint8_t { kComputer, kPhone, kTv, kNative };
inline constexpr std::array<std::string_view, 4> kDeviceNames{"computer", "phone", "tv", "native"};

// One viewer's counts, from its first picture on.
struct Viewing {
  Duration played{};
  Duration stalled{};
  std::int64_t stalls = 0;
  std::int64_t played_kb = 0;
  // What it has received, with the redundant packets. Relays count as peers.
  std::int64_t server_kb = 0;
  std::int64_t peer_kb = 0;
};

// The counts of many viewers.
struct Usage {
  std::int64_t played_ms = 0;
  std::int64_t stalled_ms = 0;
  std::int64_t stalls = 0;
  std::int64_t minutes = 0;      // Each that a viewer has begun.
  std::int64_t bad_minutes = 0;  // Those with a stall, or with a long wait for the first picture.
  std::int64_t starts = 0;
  std::int64_t start_ms = 0;    // Their sum.
  std::int64_t delay_ms_s = 0;  // The delay behind live, times the seconds played at it.
  std::int64_t played_kb = 0;
  std::int64_t server_kb = 0;
  std::int64_t peer_kb = 0;

  static constexpr std::array kCounts{&Usage::played_ms, &Usage::stalled_ms,  &Usage::stalls,
                                      &Usage::minutes,   &Usage::bad_minutes, &Usage::starts,
                                      &Usage::start_ms,  &Usage::delay_ms_s,  &Usage::played_kb,
                                      &Usage::server_kb, &Usage::peer_kb};
  Usage& operator+=(const Usage& more);
};

// All since a server's start.
struct Totals {
  std::array<Usage, kDeviceNames.size()> devices;
  std::array<Usage, kMaxRungs + 1> rungs;
  AgeHistogram starts;
  AgeHistogram delays;             // One count for each second played.
  AgeHistogram decode_ages;        // One for each heartbeat in the mesh.
  std::int64_t sent_kb = 0;        // By the server, in all ways.
  std::int64_t unmeasured_kb = 0;  // Of those, the video that nobody reports on: HLS, rewind, bare streams.

  Totals& operator+=(const Totals& more);
  // A count that has fallen, as when a part of the server has begun anew, gives nothing.
  [[nodiscard]] Totals since(const Totals& earlier) const;
  [[nodiscard]] Usage usage() const;
};

// Who is there now.
struct Headcount {
  enum class Trouble { kNone, kSome, kMuch };
  static constexpr std::int64_t kMillion = 1'000'000;
  static constexpr double kPromisedOnTime = 0.99;
  static constexpr double kUsuallyPlaying = 0.9;  // Some are always joining.
  static constexpr double kLeastServed = 0.8;

  // Each viewer is one of these five.
  std::int64_t joining = 0;  // It has had no picture yet.
  std::int64_t playing = 0;
  std::int64_t stalled = 0;
  std::int64_t away = 0;        // It is paused, or plays the past.
  std::int64_t unmeasured = 0;  // It does not report: an HLS player, or a relay's viewer.

  std::int64_t by_http = 0;      // Those who report, and are outside the mesh.
  std::int64_t troubled = 0;     // Those who are due a picture, and lack it or have lately stalled.
  std::int64_t on_time_ppm = 0;  // Over those who play or stall: the recent share of their time with video.
  // Each site has one vote, split among its viewers, so that one address cannot make a good show look bad
  // however many viewers it makes up. `on_time_votes` are of those who play.
  std::int64_t votes = 0;
  std::int64_t playing_votes = 0;
  std::int64_t on_time_votes = 0;
  std::int64_t tab_links = 0;  // From one browser to another.
  std::int64_t rtp_links = 0;  // Those of them that can go by RTP now.
  std::array<std::int64_t, kDeviceNames.size()> devices{};
  std::array<std::int64_t, kMaxRungs + 1> rungs{};  // Of those who play or stall.

  static constexpr std::array kCounts{
      &Headcount::joining,    &Headcount::playing,       &Headcount::stalled,       &Headcount::away,
      &Headcount::unmeasured, &Headcount::by_http,       &Headcount::troubled,      &Headcount::on_time_ppm,
      &Headcount::votes,      &Headcount::playing_votes, &Headcount::on_time_votes, &Headcount::tab_links,
      &Headcount::rtp_links};
  Headcount& operator+=(const Headcount& more);

  [[nodiscard]] std::int64_t due() const { return joining + playing + stalled; }
  [[nodiscard]] std::int64_t viewers() const { return due() + away + unmeasured; }
  [[nodiscard]] std::int64_t outside_mesh() const { return by_http + unmeasured; }
  [[nodiscard]] std::int64_t browsers() const { return due() + away - devices.back(); }
  // Each share is 1 if there is nobody.
  [[nodiscard]] double playing_share() const { return share(playing, due()); }
  [[nodiscard]] double on_time_share() const { return share(on_time_ppm, (playing + stalled) * kMillion); }
  [[nodiscard]] double voted_playing_share() const { return share(playing_votes, votes); }
  [[nodiscard]] double voted_on_time_share() const { return share(on_time_votes, playing_votes); }
  // One viewer among others is never trouble, and one site among others never much.
  [[nodiscard]] Trouble trouble() const;
  // Whether the viewers who suffer are at so few sites that the votes do not show it.
  [[nodiscard]] bool trouble_is_local() const;

 private:
  static double share(std::int64_t part, std::int64_t whole) {
    return whole <= 0 ? 1 : std::min(static_cast<double>(part) / static_cast<double>(whole), 1.0);
  }
};

struct Experience {
  Headcount heads;
  Totals totals;

  Experience& operator+=(const Experience& more) {
    heads += more.heads;
    totals += more.totals;
    return *this;
  }
};

// These call `visit` with each count of their arguments in turn, side by side.
void for_each_count(const auto& visit, auto& first, auto&... others) requires requires { first.counts; }
{
  for (std::size_t i = 0; i < first.counts.size(); ++i) visit(first.counts[i], others.counts[i]...);
  visit(first.sum_ms, others.sum_ms...);
}

void for_each_count(const auto& visit, auto& first, auto&... others) requires requires { first.minutes; }
{
  for (const auto count : Usage::kCounts) visit(first.*count, others.*count...);
}

void for_each_count(const auto& visit, auto& first, auto&... others) requires requires { first.sent_kb; }
{
  for (std::size_t i = 0; i < first.devices.size(); ++i)
    for_each_count(visit, first.devices[i], others.devices[i]...);
  for (std::size_t i = 0; i < first.rungs.size(); ++i)
    for_each_count(visit, first.rungs[i], others.rungs[i]...);
  for (const auto ages : {&Totals::starts, &Totals::delays, &Totals::decode_ages})
    for_each_count(visit, first.*ages, others.*ages...);
  for (const auto count : {&Totals::sent_kb, &Totals::unmeasured_kb}) visit(first.*count, others.*count...);
}

void for_each_count(const auto& visit, auto& first, auto&... others) requires requires { first.votes; }
{
  for (const auto count : Headcount::kCounts) visit(first.*count, others.*count...);
  for (std::size_t i = 0; i < first.devices.size(); ++i) visit(first.devices[i], others.devices[i]...);
  for (std::size_t i = 0; i < first.rungs.size(); ++i) visit(first.rungs[i], others.rungs[i]...);
}

}  // namespace mixcast
