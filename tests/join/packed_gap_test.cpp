// Both servers' inputs have a gap, which begins and ends at any packet, and their muxers pack several frames
// of audio into a PES packet. SEED and ROUNDS choose other and more gaps.

#include "base/random.h"
#include "tests/join/servers.h"
#include "tests/join/studio.h"

namespace mixcast::testing {
namespace {

using Numbers = std::vector<int>;

constexpr int kSecondVideoPid = 0x102;
constexpr int kTorn = -1;

// Knows each frame of a show that has one in each PES packet.
class Script {
 public:
  explicit Script(ByteView show) {
    for (AccessUnit& unit : read_units(show)) {
      sizes_[unit.pid].insert(unit.bytes.size());
      numbers_[unit.pid].emplace(std::move(unit.bytes), numbers_[unit.pid].size());
    }
  }

  [[nodiscard]] Numbers frames_in(ByteView stream, int pid) {
    Numbers found;
    for (const AccessUnit& unit : read_units(stream)) {
      for (ByteView rest = unit.bytes; unit.pid == pid && !rest.empty();) {
        const ByteView frame = rest.first(std::min(size_of_first(rest, pid), rest.size()));
        rest = rest.subspan(frame.size());
        const auto known = numbers_[pid].find({frame.begin(), frame.end()});
        found.push_back(known != numbers_[pid].end() ? known->second : kTorn);
      }
    }
    return found;
  }

 private:
  std::size_t size_of_first(ByteView frames, int pid) {
    const bool is_latm = frames.size() > 2 && frames[0] == 0x56 && frames[1] >= 0xe0;
    if (is_latm) return 3 + ((frames[1] & 0x1f) << 8 | frames[2]);
    return sizes_[pid].size() == 1 ? *sizes_[pid].begin() : frames.size();
  }

  std::map<int, std::map<Bytes, int>> numbers_;
  std::map<int, std::set<std::size_t>> sizes_;
};

std::string runs_of(const Numbers& numbers) {
  std::string words;
  for (std::size_t i = 0; i < numbers.size(); ++i) {
    if (i == 0 || numbers[i] != numbers[i - 1] + 1) words += fmt::format(" {}", numbers[i]);
    if (i + 1 == numbers.size() || numbers[i + 1] != numbers[i] + 1) words += fmt::format("..{}", numbers[i]);
  }
  return words;
}

// Where that picture begins, with its tables.
std::size_t place_of(ByteView stream, std::size_t picture) {
  const std::vector<Cut> cuts = cuts_of(stream);
  return bytes_of(std::span{cuts}.first(picture)).size();
}

// As a new connection sends it: each track from its next PES packet on, and counted from 0.
Bytes reconnected(ByteView stream) {
  Bytes rest;
  std::map<int, int> counters;
  for (const TsPacket packet : ts_packets(stream)) {
    if (!packet.starts_unit() && !counters.contains(packet.pid())) continue;
    rest.insert(rest.end(), packet.bytes().begin(), packet.bytes().end());
    std::uint8_t& counter = rest[rest.size() - kTsPacketBytes + 3];
    if (!packet.payload().empty()) counter = (counter & 0xf0) | (counters[packet.pid()]++ & 15);
  }
  return rest;
}

class PackedGap : public ::testing::TestWithParam<const char*> {
 protected:
  Bytes with_gap(ByteView before, ByteView after, bool reconnects, std::size_t spread) {
    const auto near = [&](ByteView stream, std::size_t picture) {
      return place_of(stream, picture) + random.below(spread) * kTsPacketBytes;
    };
    const ByteView head = before.first(near(before, 80));
    return join({{head.begin(), head.end()},
                 reconnects ? reconnected(after.subspan(place_of(after, kGop * (5 + random.below(2)))))
                            : Bytes{before.begin() + std::ptrdiff_t(near(before, 115)), before.end()}});
  }

  Random random{static_cast<std::uint64_t>(setting("SEED", 1))};
};

TEST_P(PackedGap, EachFrameThatEitherInputHasWholeIsExportedOnce) {
  const std::string codec = GetParam();
  const std::string encoder = codec == "latm"  ? "aac -ar 44100 -mpegts_flags latm"
                              : codec == "dts" ? "dca -strict -2 -b:a 384k"
                                               : codec;
  const Bytes show =
      encode({.codecs = std::string{"-map 0 -c:v libx264 -bf 0 -s:v:1 128x72 -t 10 -program st=0:st=1 "
                                    "-program st=2:st=1 -b:a 96k -c:a "} +
                        encoder});
  const auto muxed = [&](const std::string& flags) {
    return filter(
        "ffmpeg -v error -copyts -i - -map i:256 -map i:257 -map i:258 -c copy -program st=0:st=1 "
        "-program st=2:st=1 -mpegts_copyts 1 -f mpegts " +
            flags + " -",
        show);
  };
  const std::array muxers{muxed(""), muxed("-pes_payload_size 1700"), muxed(kPrompt)};
  Script script{muxers[2]};
  for (int round = 0; round < setting("ROUNDS", 120); ++round) {
    const bool reconnects = round % 2 == 0;
    const std::size_t spread = round % 4 < 2 ? 250 : 30;
    const auto input = [&] {
      const auto muxer = [&] { return ByteView{muxers[round % 3 == 0 ? 0 : random.below(3)]}; };
      const ByteView before = muxer();
      return cuts_of(with_gap(before, muxer(), reconnects, spread));
    };
    const std::array inputs{input(), input()};
    Servers servers;
    servers.act(inputs[0]);
    servers.stand_by(inputs[1]);
    for (const auto stamps : {joiner::Stamps::kContinued, joiner::Stamps::kAsRead}) {
      const Servers::Export result = servers.exported(stamps);
      EXPECT_FALSE(result.fails) << "round " << round;
      for (const int pid : {kVideoPid, kSoundPid, kSecondVideoPid}) {
        const std::array had{script.frames_in(bytes_of(inputs[0]), pid),
                             script.frames_in(bytes_of(inputs[1]), pid)};
        std::set<int> whole{had[0].begin(), had[0].end()};
        whole.insert(had[1].begin(), had[1].end());
        // Nothing decodes the pictures between a gap and the next keyframe.
        const auto is_no_use = [&](int number) {
          const auto first = whole.find(number - number % kGop);
          return number == kTorn ||
                 (pid != kSoundPid &&
                  (first == whole.end() || std::distance(first, whole.find(number)) != number % kGop));
        };
        const Numbers all = script.frames_in(result.stream, pid);
        Numbers got = all;
        Numbers due{whole.begin(), whole.end()};
        std::erase_if(got, is_no_use);
        std::erase_if(due, is_no_use);
        // A torn picture may be all that there is of it.
        const auto torn = std::ranges::adjacent_find(all, [](int one, int next) { return next != one + 1; });
        const bool tears_whole =
            pid != kSoundPid && torn != all.end() && torn[1] == kTorn && whole.contains(*torn + 1);
        EXPECT_TRUE(got == due && !tears_whole)
            << "round " << round << (stamps == joiner::Stamps::kAsRead ? " as read" : "") << ", PID " << pid
            << ":" << runs_of(all) << " of" << runs_of(had[0]) << " and" << runs_of(had[1]);
      }
    }
  }
}

INSTANTIATE_TEST_SUITE_P(, PackedGap, ::testing::Values("aac", "mp2", "ac3", "libopus", "latm", "dts"),
                         [](const auto& each) { return each.param; });

}  // namespace
}  // namespace mixcast::testing
