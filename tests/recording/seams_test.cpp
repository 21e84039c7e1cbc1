#include <gmock/gmock.h>

#include "origin/archive/archive.h"
#include "origin/export/recording.h"
#include "origin/failover/reserve.h"
#include "tests/join/servers.h"
#include "tests/recording/kept.h"

namespace mixcast::testing {
namespace {

using ::testing::IsEmpty;

constexpr int kPictures = 100;
constexpr std::int64_t kSoundTicks = 1920;  // 1024 samples at 48 kHz.

struct AacFrame {
  std::int64_t pts = 0;
  Bytes bytes;
};

// The TS packets of one PES packet.
Bytes pack(std::span<const AacFrame> frames) {
  const Bytes stamped = frame(1, false, (frames.front().pts * 1'000'000 / kTsTicksPerSecond + 1) * 1us);
  Bytes pes{stamped.begin() + 6, stamped.begin() + 20};
  for (const AacFrame& each : frames) pes = join({pes, each.bytes});
  pes[3] = 0xc0, pes[4] = (pes.size() - 6) >> 8, pes[5] = pes.size() - 6;
  Bytes packets;
  for (ByteView rest = pes; !rest.empty(); rest = rest.subspan(std::min<std::size_t>(rest.size(), 184))) {
    Bytes model{kTsSyncByte, std::uint8_t(packets.empty() ? 0x41 : 1), kSoundPid & 0xff, 0x10};
    model.resize(kTsPacketBytes);
    packets = join({packets, joiner::with_payload(TsPacket{model},
                                                  rest.first(std::min<std::size_t>(rest.size(), 184)))});
  }
  return packets;
}

// How a muxer packs one encoder's sound.
struct Muxer {
  int group = 1;      // Frames in a PES packet.
  int phase = 0;      // The first packet lacks so many.
  Duration lag = 0s;  // Behind the pictures.
  Scene scene;
  bool adts = true;
  std::int64_t stray = 0;  // Every other packet's timestamp is later by so many ticks.
  bool straddles = false;  // Every other packet ends inside a frame.

  [[nodiscard]] AacFrame sound_frame(int index) const {
    constexpr int kSize = 250;
    const Bytes header{0xff, std::uint8_t(adts ? 0xf1 : 0xfd), 0x4c, 0x80, kSize >> 3, (kSize & 7) << 5, 0};
    return {scene.first_stamp * kTsTicksPerSecond / 1s + index * kSoundTicks +
                (index + phase) / group % 2 * stray,
            join({header, noise(kSize - header.size(), scene.silent ? 0 : index)})};
  }

  [[nodiscard]] Footage mux() const {
    const Footage pictures = film(scene, kPictures);
    Footage footage;
    for (int i = 0, next = 0; i < kPictures; ++i) {
      Bytes bytes = pictures.bytes(pictures.starts[i], pictures.starts[i + 1] - kTsPacketBytes);
      const std::int64_t due = (i * kFrameTime - lag) * kTsTicksPerSecond / 1s / kSoundTicks;
      for (int end; (end = next + group - (next + phase) % group) <= due;) {
        std::vector<AacFrame> frames;
        while (next < end) frames.push_back(sound_frame(next++));
        if (straddles && next / group % 2 == 1) {
          frames.push_back(sound_frame(next));
          frames.back().bytes.resize(5);
        } else if (straddles) {
          frames.front().bytes.erase(frames.front().bytes.begin(), frames.front().bytes.begin() + 5);
        }
        bytes = join({bytes, pack(frames)});
      }
      footage.add(bytes);
    }
    std::map<int, int> counters;
    for (std::size_t at = 0; at < footage.stream.size(); at += kTsPacketBytes)
      footage.stream[at + 3] |= counters[TsPacket{footage.bytes(at, at + kTsPacketBytes)}.pid()]++ % 16;
    return footage;
  }
};

// All that the PID carries, without the PES headers.
Bytes track(ByteView media, int pid) {
  Bytes all;
  for (; !media.empty(); media = media.subspan(kTsPacketBytes)) {
    const TsPacket packet{media.first(kTsPacketBytes)};
    if (packet.pid() == pid) std::ranges::copy(packet.elementary_bytes(), std::back_inserter(all));
  }
  return all;
}

class TwoMuxers : public ::testing::Test {
 protected:
  // The standby knows of so many bytes. The origin has stored `more` pictures.
  void take_over(const Footage& first, const Footage& second, std::size_t known, int more = 0) {
    std::vector<Cut> cuts = first.cuts(0, known);
    const std::size_t copied = cuts.size();
    if (more > 0)
      std::ranges::copy(first.cuts(known, first.starts[first.frame_at(known) + more]),
                        std::back_inserter(cuts));
    const std::vector<Segment> origins = numbered(cuts, 1);
    standby::Reserve reserve;
    for (const Segment& segment : std::span{origins}.first(copied)) reserve.note_published(segment);
    for (const Cut& cut : second.cuts(0, second.stream.size())) reserve.add(cut);
    ASSERT_EQ(reserve.splice(0s, kLongAgo, false), standby::Reserve::Splice::kExact);
    reserve.step_back(200ms);
    for (cuts.clear(); const auto cut = reserve.poll_cut();) cuts.push_back(*cut);
    record(origins, numbered(cuts, 2, reserve.spliced_after()), first);
  }

  void record(const std::vector<Segment>& origins, std::vector<Segment> successors, const Footage& input) {
    const Scratch scratch;
    Disk disk;
    successors.front().joint = Joint::kExact;
    successors.insert(successors.begin(), origins.begin(), origins.end());
    ASSERT_TRUE(Archive::open(scratch / "archive", disk)->commit(successors));
    if (keeps) {
      Keeper keeper{{.data = scratch / "archive"}, disk};
      for (const Cut& cut : input.cuts(0, input.stream.size())) keeper.add_cut(cut);
      ASSERT_TRUE(keeper.sweep(kNever));
    }
    Recording recording = Recording::open(scratch / "archive").value();
    exported.clear();
    ASSERT_TRUE(recording.play([&](const Segment& clip) {
      return std::ranges::copy(clip.media, std::back_inserter(exported)), Result<>{};
    }));
    holes = recording.holes();
  }

  // At each picture for the length of a PES packet, and inside the sound that follows it.
  void expect_all_once(const Muxer& one, const Muxer& other, int from = 48) {
    const Footage first = one.mux(), second = other.mux();
    for (int picture = from; picture < from + 6; ++picture) {
      const std::size_t begin = first.starts[picture], end = first.starts[picture + 1];
      for (const std::size_t known : {begin + 4 * kTsPacketBytes, end - 3 * kTsPacketBytes, end}) {
        SCOPED_TRACE(known / kTsPacketBytes);
        take_over(first, second, known, picture % 2 * 8);
        EXPECT_THAT(holes, IsEmpty());
        EXPECT_TRUE(track(exported, kSoundPid) == track(second.stream, kSoundPid));
        EXPECT_EQ(track(exported, kVideoPid).size(), track(second.stream, kVideoPid).size());
        EXPECT_TRUE(first.stream != second.stream || exported == first.stream);
      }
    }
  }

  bool keeps = false;  // The origin's input, as it does where the archive has other sound at a picture.
  Bytes exported;
  std::set<std::string> holes;
};

TEST_F(TwoMuxers, ATakeoverLosesNoSoundThatTheOriginsMuxerHeldBack) {
  expect_all_once({.group = 10, .lag = 200ms}, {.group = 1});
}

TEST_F(TwoMuxers, NorDoesItRepeatAnyThatItsOwnHeldBack) {
  expect_all_once({.group = 1}, {.group = 10, .lag = 200ms});
}

TEST_F(TwoMuxers, TheirPacketsNeedNeverEndTogether) {
  for (const bool silent : {false, true})
    expect_all_once({.group = 10, .scene{.silent = silent}},
                    {.group = 10, .phase = 5, .scene{.silent = silent}});
}

TEST_F(TwoMuxers, KeptInputAddsNothingAtTheSplice) {
  const Footage first = Muxer{.group = 20, .phase = 9}.mux();
  Footage second = Muxer{.group = 10, .phase = 9}.mux();
  // At a constant rate, the tables may come inside a PES packet.
  const auto lead = second.stream.begin() + std::ptrdiff_t(second.starts[50]);
  std::rotate(lead - 5 * kTsPacketBytes, lead, lead + std::ssize(tables()));
  keeps = true;
  take_over(first, second, first.starts[49] + 4 * kTsPacketBytes);
  EXPECT_THAT(holes, IsEmpty());
  EXPECT_TRUE(track(exported, kSoundPid) == track(second.stream, kSoundPid));
}

TEST_F(TwoMuxers, MoreSoundBeforeTheLastTablesCostsNoPicture) {
  const Footage first = Muxer{.group = 10, .phase = 9}.mux(), second = Muxer{}.mux();
  take_over(first, second, first.starts[50] + tables().size());
  EXPECT_TRUE(track(exported, kVideoPid) == track(second.stream, kVideoPid));
  EXPECT_TRUE(track(exported, kSoundPid) == track(second.stream, kSoundPid));
}

TEST_F(TwoMuxers, OneMuxersStreamIsExportedAsItCame) {
  for (const Muxer& muxer :
       {Muxer{.group = 10}, Muxer{.scene{.silent = true}}, Muxer{.group = 4, .stray = 1500}})
    expect_all_once(muxer, muxer);
}

// The stream up to that picture, without so many packets before the last `spared` ones.
Bytes with_loss(const Footage& input, int picture, std::size_t lost, std::size_t spared) {
  const std::size_t end = input.starts[picture], rest = end - spared * kTsPacketBytes;
  return join({input.bytes(0, rest - lost * kTsPacketBytes), input.bytes(rest, end),
               input.bytes(end, end + 4 * kTsPacketBytes)});
}

// What a successor would publish first, if both streams end at the splice.
Bytes sound_ahead(ByteView theirs, ByteView ours) {
  const joiner::AudioCut cut = joiner::cut_audio(kSoundPid, {theirs}, {ours}, 0);
  return cut.verdict == joiner::AudioCut::Verdict::kExact && cut.lead_is_new ? cut.new_lead : Bytes{};
}

TEST(SoundAhead, NoLossMakesOneMuxerPassForTwo) {
  for (const Muxer& muxer :
       {Muxer{}, Muxer{.group = 10}, Muxer{.group = 4, .scene{.silent = true}, .stray = 1920}}) {
    const Footage input = muxer.mux();
    for (int picture = 18; picture < 24; ++picture) {
      const Bytes whole = with_loss(input, picture, 0, 0);
      for (const std::size_t lost : {1, 7, 21}) {
        for (std::size_t spared = 0; spared < 16; ++spared) {
          const Bytes torn = with_loss(input, picture, lost, spared);
          ASSERT_EQ(sound_ahead(whole, torn).size(), 0) << picture << " " << lost << " " << spared;
          const Bytes ahead = sound_ahead(torn, whole);  // At most what the loss has taken from the very end.
          ASSERT_TRUE(ahead.empty() || track(join({torn, ahead}), kSoundPid) == track(whole, kSoundPid))
              << picture << " " << lost << " " << spared;
        }
      }
    }
  }
}

TEST(SoundAhead, TwoMuxersSendNoneBesideADamagedPacket) {
  const Footage first = Muxer{.group = 10, .lag = 200ms}.mux(), second = Muxer{.group = 10, .phase = 7}.mux();
  EXPECT_THAT(sound_ahead(with_loss(first, 51, 0, 0), with_loss(second, 51, 0, 0)),
              ::testing::Not(IsEmpty()));
  EXPECT_EQ(sound_ahead(with_loss(first, 51, 0, 0), with_loss(second, 51, 1, 5)).size(), 0);
}

TEST_F(TwoMuxers, OverRtmpTheTimestampsHaveOtherStartsToo) {
  for (const auto& [one, other] : {std::pair{0ms, 3ms}, {3ms, 0ms}}) {
    for (const Duration start : {300ms, 1700ms})
      expect_all_once({.lag = one, .scene{.remuxed = true}},
                      {.lag = other, .scene{.first_stamp = start, .remuxed = true}}, 58);
  }
}

TEST_F(TwoMuxers, OverRtmpInputsThatShareUnderTwoSecondsAreJoinedExactly) {
  for (const auto& [one, other] : {std::pair{0ms, 3ms}, {3ms, 0ms}}) {
    for (const Duration start : {300ms, 1700ms})
      expect_all_once({.lag = one, .scene{.remuxed = true}},
                      {.lag = other, .scene{.first_stamp = start, .remuxed = true}});
  }
}

TEST_F(TwoMuxers, SilenceWhoseTimestampsStrayIsNoRepeat) {
  for (const std::int64_t stray : {1500, 1920, 2700}) {
    const Muxer muxer{.group = 4, .scene{.silent = true}, .stray = stray};
    expect_all_once(muxer, muxer);
  }
}

// A clip is played again and again, with timestamps that begin again.
class LoopedSound : public ::testing::Test {
 protected:
  static constexpr int kRounds = 8;

  // One muxer's pictures up to the seam, and the other's from there.
  void join_at(const Footage& first, const Footage& second, int length, int seam) {
    Footage rounds[2];
    for (int i = 0; i < kRounds * length; ++i) {
      rounds[0].add(first.frames(i % length, i % length + 1));
      rounds[1].add(second.frames(i % length, i % length + 1));
    }
    given = join({rounds[0].frames(0, seam), rounds[1].frames(seam, kRounds * length)});
    Servers servers;
    servers.act(rounds[0].cuts(0, rounds[0].starts[seam]));
    servers.act(rounds[1].cuts(0, rounds[1].stream.size()));
    const Servers::Export result = servers.exported();
    exported = result.stream, named = result.named;
  }

  Bytes given, exported;
  bool named = false;
};

TEST_F(LoopedSound, OneMuxersRoundsAreNoRepeats) {
  for (const bool remuxed : {false, true}) {
    const Footage clip = Muxer{.group = 5, .lag = 100ms, .scene{.remuxed = remuxed}}.mux();
    for (const int length : {15, 50}) {
      for (int seam = 3 * length; seam < 4 * length; ++seam) {
        join_at(clip, clip, length, seam);
        EXPECT_TRUE(exported == given) << remuxed << " " << length << " " << seam;
      }
    }
  }
}

TEST_F(LoopedSound, WithTwoMuxersOnlyWhatTheSeamRepeatsIsLeftOut) {
  constexpr int kLength = 50;
  for (const bool remuxed : {false, true}) {
    const Footage prompt = Muxer{.scene{.remuxed = remuxed}}.mux();
    const Footage tardy = Muxer{.group = 5, .lag = 200ms, .scene{.remuxed = remuxed}}.mux();
    const auto sound = [](const Footage& clip) { return track(clip.frames(0, kLength), kSoundPid).size(); };
    for (int seam = 3 * kLength + 1; seam < 4 * kLength; ++seam) {
      join_at(prompt, tardy, kLength, seam);
      const std::size_t once = 3 * sound(prompt) + (kRounds - 3) * sound(tardy);
      // Over RTMP nothing proves which round it is, so the other muxer may begin one round early.
      EXPECT_GE(track(exported, kSoundPid).size(), once - (sound(prompt) - sound(tardy))) << seam;
      // At a round's first picture the join is exact, and there is nothing to name.
      if (remuxed && seam == 3 * kLength + 1) {
        EXPECT_EQ(track(exported, kSoundPid).size(), once);
        EXPECT_TRUE(track(exported, kVideoPid) == track(given, kVideoPid));
        continue;
      }
      EXPECT_TRUE(remuxed ? named : track(exported, kSoundPid).size() >= once) << remuxed << " " << seam;
      EXPECT_TRUE(seam != 3 * kLength + 25 || track(exported, kSoundPid).size() == once) << remuxed;
    }
  }
}

TEST_F(LoopedSound, SoItIsAtTheBeginningOfARound) {
  constexpr int kLength = 50;
  const Footage prompt = Muxer{}.mux(), tardy = Muxer{.group = 5, .lag = 200ms}.mux();
  const auto sound = [](const Footage& clip) { return track(clip.frames(0, kLength), kSoundPid).size(); };
  join_at(prompt, tardy, kLength, 3 * kLength + 4);

  EXPECT_EQ(track(exported, kSoundPid).size(), 3 * sound(prompt) + (kRounds - 3) * sound(tardy));
}

TEST_F(TwoMuxers, SoundThatIsNotAacIsJoinedToo) {
  const Footage first = Muxer{.group = 10, .lag = 200ms, .adts = false}.mux();
  const Footage second = Muxer{.adts = false}.mux();
  take_over(first, second, first.starts[52]);
  EXPECT_TRUE(holes.empty() && track(exported, kSoundPid) == track(second.stream, kSoundPid));
}

TEST_F(TwoMuxers, SoAreFramesThatStraddlePackets) {
  const Footage first = Muxer{.group = 3, .lag = 80ms, .straddles = true}.mux();
  const Footage second = Muxer{.group = 3, .straddles = true}.mux();

  for (int picture = 48; picture < 54; ++picture) {
    take_over(first, second, first.starts[picture] + 4 * kTsPacketBytes);
    EXPECT_TRUE(track(exported, kSoundPid) == track(second.stream, kSoundPid));
  }
}

TEST_F(TwoMuxers, APictureIsWholeThoughOneHasPutSoundBetweenItsPackets) {
  const Footage first = Muxer{}.mux();
  Footage second = first;
  const auto at = [&](std::size_t position) { return second.stream.begin() + std::ptrdiff_t(position); };
  std::rotate(at(second.starts[51] + 2 * kTsPacketBytes), at(second.starts[52] - 2 * kTsPacketBytes),
              at(second.starts[52]));
  ASSERT_TRUE(track(second.stream, kVideoPid) == track(first.stream, kVideoPid));
  take_over(first, second, first.starts[51] + 4 * kTsPacketBytes);
  EXPECT_EQ(track(exported, kVideoPid).size(), track(first.stream, kVideoPid).size());
}

// The origin's input stops or has a gap, and the standby has kept its own.
class KeptSound : public Kept {
 protected:
  void record(const std::vector<Cut>& origins, const std::vector<Cut>& standbys) {
    start(false);
    store(origins);
    for (const Cut& cut : standbys) keeper->add_cut(cut);
    sweep();
  }
  static std::vector<Cut> without(const Footage& input, std::size_t from, std::size_t to) {
    std::vector<Cut> cuts = input.cuts(0, from);
    std::ranges::copy(input.cuts(to, input.stream.size()), std::back_inserter(cuts));
    return cuts;
  }
  static std::vector<Cut> all_of(const Footage& input) { return input.cuts(0, input.stream.size()); }
  [[nodiscard]] Bytes exported_sound() const {
    Bytes all;
    EXPECT_TRUE(Recording::open(folder)->play([&](const Segment& clip) {
      return std::ranges::copy(clip.media, std::back_inserter(all)), Result<>{};
    }));
    return track(all, kSoundPid);
  }

  static constexpr std::size_t kInside = 3 * kTsPacketBytes;
  Footage prompt = Muxer{}.mux();
  Footage tardy = Muxer{.group = 10, .lag = 200ms}.mux();
};

TEST_F(KeptSound, AGapThatBeginsAndEndsInsideFramesIsFilledToThePacket) {
  record(without(prompt, prompt.starts[32] + kInside, prompt.starts[40] + kInside), all_of(prompt));
  EXPECT_TRUE(exports(prompt.stream));
  EXPECT_THAT(holes({}), IsEmpty());
}

TEST_F(KeptSound, SoIsOneOfOverASecond) {
  record(without(prompt, prompt.starts[32] + kInside, prompt.starts[70] + kInside), all_of(prompt));
  EXPECT_TRUE(exports(prompt.stream));
}

TEST_F(KeptSound, AtAVariableFrameRateATornFrameIsReplacedToo) {
  Footage uneven;
  for (int i = 0; i < kPictures; ++i) {
    if (i % 5 != 2 && i % 5 != 3) uneven.add(prompt.frames(i, i + 1));
  }
  record(without(uneven, uneven.starts[31] + kInside, uneven.starts[40] + kInside), all_of(uneven));
  EXPECT_TRUE(exports(uneven.stream));
}

TEST_F(KeptSound, AFrameThatAGapHasTornInTheKeptInputAddsNothing) {
  record(all_of(prompt), without(prompt, prompt.starts[33] - kInside, prompt.starts[70] + kInside));
  ASSERT_THAT(files(), ::testing::Not(IsEmpty()));
  EXPECT_TRUE(exports(prompt.stream));
}

TEST_F(KeptSound, NorDoesItIfTheSuccessorCompletesThatFrame) {
  const std::size_t splice = prompt.starts[32] + kInside;
  start(false);
  store(prompt.cuts(0, splice));
  store(prompt.cuts(splice, prompt.stream.size()), Joint::kExact);
  for (const Cut& cut : without(prompt, prompt.starts[33] - kInside, prompt.starts[70] + kInside))
    keeper->add_cut(cut);
  sweep();
  EXPECT_TRUE(exports(prompt.stream));
}

TEST_F(KeptSound, WhatNeitherServerGotFailsNoExport) {
  const std::size_t sound = prompt.starts[33] - 2 * kTsPacketBytes;
  record(prompt.cuts(0, sound), without(prompt, sound, prompt.starts[33]));
  EXPECT_THAT(holes({}), IsEmpty());
}

TEST_F(KeptSound, AnotherMuxerRepeatsNothing) {
  record(prompt.cuts(0, prompt.starts[52]), all_of(tardy));
  EXPECT_TRUE(exported_sound() == track(tardy.stream, kSoundPid));
  EXPECT_THAT(holes({}), IsEmpty());
}

TEST_F(KeptSound, NorDoesItLoseAny) {
  record(tardy.cuts(0, tardy.starts[52]), all_of(prompt));
  EXPECT_THAT(holes({}), IsEmpty());
  EXPECT_TRUE(exported_sound() == track(prompt.stream, kSoundPid));
}

TEST_F(KeptSound, PacketsThatAreLostInsideOneFrameAreFilledInToo) {
  record(without(prompt, prompt.starts[32] + kInside, prompt.starts[32] + 2 * kInside), all_of(prompt));
  EXPECT_TRUE(exports(prompt.stream));
}

}  // namespace
}  // namespace mixcast::testing
