#pragma once

#include <gmock/gmock.h>

#include "media/stream_reader.h"
#include "platform/os/child.h"
#include "tests/support/footage.h"

// Real streams from FFmpeg, as different muxers and routes deliver them.
namespace mixcast::testing {

inline constexpr int kSeconds = 20;
inline constexpr const char* kMoving = "testsrc2=s=160x90:r=25";
inline constexpr const char* kNoise = "anoisesrc=r=48000:seed=1";
inline constexpr const char* kPrompt = "-muxdelay 0 -pes_payload_size 0";

struct Show {
  std::string picture = kMoving;
  std::string audio = kNoise;
  std::string codecs = "-c:v libx264 -b:v 300k -c:a aac";
  std::vector<int> seconds;  // If any, the coded pictures of these seconds are shown, in this order.
};

// What the command writes, given that input.
inline Bytes filter(const std::string& command, const Bytes& input = {}) {
  const Scratch scratch;
  put(scratch / "in", input);
  const std::string line =
      fmt::format("({}) < {} > {}", command, (scratch / "in").string(), (scratch / "out").string());
  EXPECT_TRUE(Child::start({.words = {"sh", "-c", line}})->wait().ok()) << command;
  return contents(scratch / "out");
}

// One cut for each picture, born by its timestamp.
inline std::vector<Cut> cuts_of(ByteView stream, Duration first_birth = {}) {
  std::vector<Cut> cuts;
  std::optional<std::int64_t> first;
  Bytes tables;
  for (const TsPacket packet : ts_packets(stream)) {
    if (packet.pid() == kVideoPid && packet.dts()) {
      first = first.value_or(*packet.dts());
      const Duration since = ticks_between(*first, *packet.dts()) * 1'000'000 / kTsTicksPerSecond * 1us;
      cuts.push_back({Instant{kShowBegins.time_since_epoch() + first_birth + since}, packet.random_access()});
    }
    tables.insert(tables.end(), packet.bytes().begin(), packet.bytes().end());
    if (cuts.empty() || packet.pid() < kVideoPid || packet.pid() == kPmtPid) continue;
    cuts.back().media.insert(cuts.back().media.end(), tables.begin(), tables.end());
    cuts.back().size += std::exchange(tables, {}).size();
  }
  return cuts;
}

inline Bytes bytes_of(const auto& cuts) {
  Bytes all;
  for (const auto& cut : cuts) all.insert(all.end(), cut.media.begin(), cut.media.end());
  return all;
}

inline Bytes encode(const Show& show) {
  Bytes stream = filter(fmt::format(
      R"(ffmpeg -v error -nostdin -f lavfi -i "{}" -f lavfi -i "{}" -t {} -map 0 -map 1 -threads 1 -pix_fmt yuv420p )"
      "-preset veryfast -g 25 -sc_threshold 0 {} {} -f mpegts -",
      show.picture, show.audio, kSeconds, show.codecs, kPrompt));
  if (show.seconds.empty()) return stream;
  const std::vector<Cut> cuts = cuts_of(stream);
  Bytes shown;
  for (const int second : show.seconds)
    shown = join({shown, bytes_of(std::span{cuts}.subspan(second * kGop, kGop))});
  return filter(
      fmt::format(
          R"(ffmpeg -v fatal -i - -f lavfi -i "{}" -map 0:v -map 1 -t {} -c:v copy -c:a aac {} -f mpegts -)",
          show.audio, kSeconds, kPrompt),
      shown);
}

// FFmpeg never puts audio between the packets of a picture, so this moves it there.
inline Bytes woven(ByteView stream) {
  std::multimap<int, TsPacket> order;
  for (int at = 0; const TsPacket packet : ts_packets(stream))
    order.emplace(2 * at++ + (packet.pid() == kSoundPid ? 7 : 0), packet);
  Bytes all;
  for (const auto& [at, packet] : order) all.insert(all.end(), packet.bytes().begin(), packet.bytes().end());
  return all;
}

// By PID: all bytes of each audio track, and the video's slices. Nothing if a PES packet has a wrong length.
inline std::map<int, Bytes> essence_of(ByteView stream, bool hevc) {
  std::map<int, Bytes> tracks;
  std::map<int, std::int64_t> owed;
  for (const TsPacket packet : ts_packets(stream)) {
    if (packet.pid() < kVideoPid || packet.pid() >= kPmtPid) continue;
    const ByteView bytes = packet.elementary_bytes();
    tracks[packet.pid()].insert(tracks[packet.pid()].end(), bytes.begin(), bytes.end());
    if (packet.pid() != kVideoPid && packet.pes_stream() &&
        std::exchange(owed[packet.pid()], 6 + (packet.payload()[4] << 8 | packet.payload()[5])) != 0)
      return {};
    owed[packet.pid()] -= std::ssize(packet.payload());
  }
  const Bytes video = std::exchange(tracks[kVideoPid], {});
  for (auto code = find_start_code(video); code;) {
    const std::size_t begin = *std::exchange(code, find_start_code(video, *code + 1)) + kStartCodeBytes;
    ByteView nal = ByteView{video}.first(code.value_or(video.size())).subspan(begin);
    while (!nal.empty() && nal.back() == 0) nal = nal.first(nal.size() - 1);
    if (Nal{hevc, nal}.role() == Nal::Role::kSlice)
      tracks[kVideoPid].insert(tracks[kVideoPid].end(), nal.begin(), nal.end());
  }
  return tracks;
}

inline std::string differences(std::map<int, Bytes> tracks, const std::map<int, Bytes>& expected) {
  std::string words;
  for (const auto& [pid, bytes] : expected) {
    const auto same = std::ranges::mismatch(bytes, tracks[pid]).in1 - bytes.begin();
    if (tracks[pid] != bytes)
      words += fmt::format("PID {} has {} of {} bytes, and differs at {}. ", pid, tracks[pid].size(),
                           bytes.size(), same);
  }
  return words;
}

inline int setting(const char* name, int usual) {
  return std::getenv(name) != nullptr ? std::stoi(std::getenv(name)) : usual;
}

}  // namespace mixcast::testing
