// What servers list around gaps in the input, and where one server's input follows another's.

#include <gmock/gmock.h>

#include "base/random.h"
#include "edge/http/hls_site.h"
#include "media/restamp.h"
#include "origin/ingest/ts_muxer.h"
#include "tests/support/marked_hls.h"

namespace mixcast::testing {
namespace {

using ::testing::Each;
using ::testing::Field;

constexpr int kGop = 25;
constexpr Duration kFrame = 40ms;

// One segment for each frame, with a keyframe each second.
class Encoder {
 public:
  explicit Encoder(bool has_audio = true) {
    EXPECT_TRUE(muxer_.declare(0, ingest::TsMuxer::Codec::kH264));
    EXPECT_TRUE(!has_audio || muxer_.declare(0, ingest::TsMuxer::Codec::kMp3));
  }

  // `shift` is added to its timestamps.
  Segment next(int frame, bool sounds, Duration shift = 0s) {
    const bool key = frame % kGop == 0;
    const std::int64_t ms = (20s + frame * kFrame + shift) / 1ms;
    const Bytes slice{0, 0, 1, static_cast<std::uint8_t>(key ? 0x65 : 0x41), 0x88, 0x84, 1, 2, 3, 4, 5, 6};
    muxer_.add_picture(0, {ms, ms, key, slice});
    Bytes mp3{0xff, 0xfb, 0x24, 0};  // 24 ms.
    mp3.resize(120, 1);
    for (std::int64_t at = (ms + 23) / 24 * 24; sounds && at < ms + kFrame / 1ms; at += 24)
      muxer_.add_sound(0, at, mp3);
    const Bytes media = muxer_.take();
    return {id_++, EventTime{1'800'000'000s + frame * kFrame}, key, media.size(), media};
  }

 private:
  ingest::TsMuxer muxer_;
  SegmentId id_ = 1;
};

std::vector<std::string> names_in(const Hls& hls) {
  std::vector<std::string> names;
  for (const HlsChunk& chunk : hls.listed()) names.push_back(chunk.name);
  return names;
}

TEST(HlsSeams, ANameStandsForTheSameBytesWhateverAServerHasMissed) {
  for (int seed = 0; seed < 20; ++seed) {
    SCOPED_TRACE(seed);
    Random random(seed);
    Encoder encoder;
    Chunker origin;
    std::array<Hls, 3> servers;
    std::array<int, 3> away_until{0, 110, 260};
    std::map<std::string, std::string> served;
    bool sounds = true;
    for (int frame = 0; frame < 1500; ++frame) {
      if (random.chance(0.01)) frame += static_cast<int>(random.below(70));
      if (random.chance(0.01)) sounds = !sounds;
      if (random.chance(0.01)) away_until[1 + random.below(2)] = frame + static_cast<int>(random.below(100));
      const Segment segment = marked(origin, encoder.next(frame, sounds));
      for (std::size_t i = 0; i < servers.size(); ++i) {
        if (frame >= away_until[i]) servers[i].add(segment);
        for (const HlsChunk& chunk : servers[i].listed())
          ASSERT_TRUE(served.try_emplace(chunk.name, *chunk.media).first->second == *chunk.media)
              << chunk.name;
      }
    }
    EXPECT_GT(served.size(), 30);
  }
}

TEST(HlsSeams, AServerThatJoinsASilentStreamSoonListsTheSameChunks) {
  for (const bool had_audio : {false, true}) {
    Encoder encoder{had_audio};
    Chunker origin;
    Hls early;
    Hls late;
    for (int frame = 0; frame <= 14 * kGop; ++frame) {
      Segment segment = encoder.next(frame, had_audio && frame < 4 * kGop);
      segment = marked(origin, segment);
      early.add(segment);
      if (frame > 2 * kGop + 3) late.add(segment);
    }
    EXPECT_EQ(names_in(late).size(), 8);
    EXPECT_EQ(names_in(late), names_in(early));
  }
}

TEST(HlsSeams, AnotherServersNameLeadsToTheOwnChunk) {
  Encoder encoder{false};
  Chunker origin;
  Hls early;
  HlsSite late{{}, {1}};
  late.set_entry({.open = true});
  for (int frame = 0; frame <= 6 * kGop; ++frame) {
    const Segment segment = marked(origin, encoder.next(frame, false));
    early.add(segment);
    if (frame >= 3 * kGop) late.show(Played{segment});
  }
  const auto get = [&](const std::string& name) { return late.respond({}, {}, {.path = "/" + name}); };
  const http::Response answer = get(names_in(early).at(3));
  EXPECT_EQ(answer.status, 302);
  EXPECT_EQ(answer.cache, "no-store");
  EXPECT_EQ(get(answer.location).status, 200);
  EXPECT_EQ(get(names_in(early).at(2)).status, 404);
  // The other server may also be ahead.
  const SegmentId newest = early.listed().back().first;
  EXPECT_GT(get(fmt::format("{}.ts", newest + kGop)).hold, 0s);
  EXPECT_EQ(get(fmt::format("{}.ts", newest + 100'000)).hold, 0s);
  EXPECT_EQ(get(names_in(early).at(2)).hold, 0s);
}

void expect_steady(const Hls& hls) {
  EXPECT_THAT(listed_by(hls), Each(Field(&ListedChunk::target, 2)));
  EXPECT_THAT(listed_by(hls), Each(Field(&ListedChunk::seconds, ::testing::Le(1.0))));
  EXPECT_EQ(listed_by(hls).back().discontinuities, listed_by(hls).front().discontinuities + 1);
}

TEST(HlsSeams, TimestampsThatLeapAtASwitchoverAreNoStillPicture) {
  for (const Duration leap : {1400ms, 9000ms}) {
    Encoder encoder;
    MarkedHls hls;
    for (int frame = 0; frame <= 5 * kGop; ++frame) {
      Segment segment = encoder.next(frame, true, frame < 60 ? 0s : leap);
      segment.source.take = TakeId{frame < 60 ? 1U : 2U};
      hls.add(segment);
    }
    expect_steady(hls);
  }
}

TEST(HlsSeams, NorAreThoseThatAStandbyHasMoved) {
  Encoder encoder;
  MarkedHls hls;
  for (int frame = 0; frame <= 5 * kGop; ++frame) {
    Segment segment = encoder.next(frame, true, frame < 60 ? 0s : 9s);
    if (frame == 60) {
      ASSERT_TRUE(announce_break(ByteSpan{segment.media}.first(kTsPacketBytes)));
    }
    hls.add(segment);
  }
  expect_steady(hls);
}

TEST(HlsSeams, FramesThatAreLostBeforeAKeyframeDoNotRaiseTheTarget) {
  Encoder encoder;
  MarkedHls hls;
  for (int frame = 0; frame <= 7 * kGop; frame += frame == 2 * kGop - 1 ? 2 * kGop + 1 : 1) {
    Segment segment = encoder.next(frame, true);
    if (frame < 2 * kGop) segment.born += 800ms;  // The server was held up.
    hls.add(segment);
  }
  expect_steady(hls);
}

TEST(HlsSeams, SegmentsThatTheOriginWithholdsDoNotCountForAChunk) {
  Encoder encoder;
  MarkedHls hls;
  for (int frame = 0; frame <= 8 * kGop; ++frame) {
    const Segment segment = encoder.next(frame, false);
    if (frame < 60 || frame >= 90) hls.add(segment);
  }
  expect_steady(hls);
}

TEST(HlsSeams, ARungWhoseVersionIsEmptyAtABreakStillLearnsItsChunksLength) {
  Encoder encoder;
  Chunker origin;
  Hls rung;
  for (int frame = 0; frame <= 4 * kGop; ++frame) {
    Segment segment = marked(origin, encoder.next(frame, true, frame < 45 ? 0s : -9s));
    if (frame == 45) segment = {segment.id, segment.born};
    rung.add(segment);
  }
  EXPECT_NEAR(listed_by(rung).at(1).seconds, 0.8, 0.05);
  expect_steady(rung);
}

}  // namespace
}  // namespace mixcast::testing
