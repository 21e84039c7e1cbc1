#pragma once

#include "origin/export/export.h"
#include "tests/join/studio.h"

// Events of several short connections, and the frames of their exports.
namespace mixcast::testing::encoders {

using Frames = std::vector<Bytes>;
using Tracks = std::map<std::string, Frames>;  // By height or language.

inline constexpr std::size_t kLargestSilentFrame = 13;

// Three seconds. Each height has a program, and each program has all languages.
inline Bytes encoder(const std::vector<int>& heights, const std::vector<std::string>& languages,
                     std::string flags = "") {
  std::string maps;
  std::string sound;
  for (std::size_t i = 0; i < heights.size(); ++i)
    maps += fmt::format(" -map 0 -s:v:{} 64x{}", i, heights[i]);
  for (std::size_t i = 0; i < languages.size(); ++i) {
    maps += fmt::format(" -map 1 -b:a:{0} {1}k -metadata:s:a:{0} language={2}", i,
                        languages[i][0] / 3 + i * 9, languages[i]);
    sound += fmt::format(":st={}", heights.size() + i);
  }
  for (std::size_t i = 0; i < heights.size(); ++i) flags += fmt::format(" -program st={}{}", i, sound);
  return filter(
      fmt::format("ffmpeg -v error -nostdin -f lavfi -i {} -f lavfi -i {} {} -t 3 -threads 1 -c:v libx264 "
                  "-preset veryfast -g 25 -sc_threshold 0 -c:a aac {} {} -f mpegts -",
                  kMoving, kNoise, maps, kPrompt, flags));
}

inline void add_frames(Tracks& tracks, ByteView stream) {
  StreamReader reader;
  const auto add = [&](AccessUnit& unit) {
    const ElementaryStream& track = *reader.tables().find(unit.pid);
    if (track.kind() == ElementaryStream::Kind::kVideo) {
      tracks[fmt::format("{}p", reader.parameter_sets(unit.pid)->format()->height)].push_back(unit.bytes);
    } else if (unit.bytes.size() > kLargestSilentFrame) {
      tracks[track.language()].push_back(unit.bytes);
    }
  };
  for (const TsPacket packet : ts_packets(stream)) std::ranges::for_each(reader.add(packet).finished, add);
  for (AccessUnit& unit : reader.flush()) add(unit);
}

inline Tracks frames_of(ByteView stream) {
  Tracks tracks;
  add_frames(tracks, stream);
  return tracks;
}

inline Frames pictures_of(ByteView file) {
  Frames pictures;
  for (AccessUnit& unit : read_units(file)) {
    if (unit.pid == kVideoPid) pictures.push_back(std::move(unit.bytes));
  }
  return pictures;
}

// `edit` gets each packet of that PID with the count of its PES packet, and returns whether it stays.
inline Bytes edited(ByteView stream, int pid, const std::function<bool(int, ByteSpan)>& edit) {
  Bytes rest;
  for (int count = -1; const TsPacket packet : ts_packets(stream)) {
    rest.insert(rest.end(), packet.bytes().begin(), packet.bytes().end());
    if (packet.pid() != pid) continue;
    count += packet.starts_unit() ? 1 : 0;
    if (!edit(count, ByteSpan{rest}.last(kTsPacketBytes))) rest.resize(rest.size() - kTsPacketBytes);
  }
  return rest;
}

inline Bytes without(ByteView stream, int pid, int from, int to) {
  return edited(stream, pid, [&](int count, ByteSpan /*packet*/) { return count < from || count >= to; });
}

// One connection after the other, 4 s apart.
inline StreamPlayer event_of(const std::vector<Bytes>& connections) {
  return [=](const SegmentVisitor& visit) {
    Result<> played;
    for (int id = 0; id < std::ssize(connections) && played; ++id)
      played = visit({.id = id, .born = kShowBegins + id * 4s, .keyframe = true, .media = connections[id]});
    return played;
  };
}

struct Exported {
  Bytes file;
  Result<Omissions> outcome;

  explicit Exported(const StreamPlayer& play, const Remux::Order& order = {}) {
    const auto write = [&](ByteView bytes) {
      file.insert(file.end(), bytes.begin(), bytes.end());
      return Result<>{};
    };
    outcome = export_stream(play, write, order);
  }
};

}  // namespace mixcast::testing::encoders
