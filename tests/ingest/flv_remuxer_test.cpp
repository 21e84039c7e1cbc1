// That real decoders get real frames back is shown in tests/product/ingest_test.mjs.
#include "origin/ingest/flv_remuxer.h"

#include <gmock/gmock.h>

#include "media/ts_packet.h"

namespace mixcast::ingest {
namespace {

using testing::ElementsAre;

constexpr int kVideoPid = 0x100;
constexpr int kSoundPid = 0x101;
constexpr int kPmtPid = 0x1000;

struct Remuxing : testing::Test {
  Remuxing() {
    video(0, {0x17, 0,    0,  0, 0,  1,    100,  0, 31, 0xff, 0xe1, 0,
              6,    0x67, 66, 0, 31, 0xda, 0x79, 1, 0,  2,    0x68, 0xce});
  }

  void video(std::uint32_t ms, Bytes body) {
    out = remuxer.remux({RtmpMessage::kVideo, ms, std::move(body)}).value();
  }
  void sound(std::uint32_t ms, Bytes body) {
    out = remuxer.remux({RtmpMessage::kAudio, ms, std::move(body)}).value();
  }
  [[nodiscard]] TsPacket packet(std::size_t index) const {
    return TsPacket{ByteView{out}.subspan(index * kTsPacketBytes, kTsPacketBytes)};
  }
  // What follows the PES header.
  [[nodiscard]] Bytes frame(int pid) const {
    Bytes pes;
    for (std::size_t i = 0; i < out.size() / kTsPacketBytes; ++i) {
      if (packet(i).pid() == pid) std::ranges::copy(packet(i).payload(), std::back_inserter(pes));
    }
    EXPECT_EQ(pes.at(4) << 8 | pes.at(5), pes.size() - 6);
    return {pes.begin() + 9 + pes.at(8), pes.end()};
  }

  FlvRemuxer remuxer;
  Bytes out;
};

TEST_F(Remuxing, AKeyframeComesOutAtOnceWithItsTablesAndParameterSets) {
  video(1000, {0x17, 1, 0, 0, 66, 0, 0, 0, 2, 0x65, 3});

  EXPECT_EQ(packet(0).pid(), kPatPid);
  EXPECT_EQ(packet(1).pid(), kPmtPid);
  EXPECT_TRUE(packet(2).random_access());
  EXPECT_EQ(packet(2).dts(), kTsTicksPerSecond);
  EXPECT_THAT(frame(kVideoPid), ElementsAre(0, 0, 0, 1, 9, 0xf0, 0, 0, 0, 1, 0x67, 66, 0, 31, 0xda, 0x79, 0,
                                            0, 0, 1, 0x68, 0xce, 0, 0, 0, 1, 0x65, 3));
}

TEST_F(Remuxing, FramesOfEverySizeComeOutWhole) {
  for (int size = 2; size <= 600; ++size) {
    Bytes body{0x27, 1, 0, 0, 0};
    append_big_endian(body, size, 4);
    body.resize(body.size() + size, 0x41);
    video(size, body);

    const Bytes unit = frame(kVideoPid);
    ASSERT_EQ(unit.size(), 10 + size);
    ASSERT_EQ(std::ranges::count(unit, 0x41), size);
  }
}

TEST_F(Remuxing, AacGetsItsHeaderAndSoundThatBeginsLateANewPmt) {
  video(0, {0x17, 1, 0, 0, 0, 0, 0, 0, 2, 0x65, 0x88});
  const Bytes without_sound{packet(1).payload().begin(), packet(1).payload().end()};
  sound(0, {0xaf, 0, 0x11, 0x90});
  sound(21, {0xaf, 1, 7, 8});

  EXPECT_NE(packet(1).payload()[6], without_sound[6]);  // Its version.
  EXPECT_THAT(frame(kSoundPid), ElementsAre(0xff, 0xf1, 0x4c, 0x80, 0x01, 0x3f, 0xfc, 7, 8));
}

TEST_F(Remuxing, LeavesOutAFrameThatIsCutShortAndRefusesOtherCodecs) {
  video(0, {0x27, 1, 0, 0, 0, 0, 0, 0, 9, 0x41});

  EXPECT_TRUE(out.empty());
  EXPECT_EQ(remuxer.take_left_out(), 1);
  EXPECT_FALSE(remuxer.remux({RtmpMessage::kVideo, 0, {0x90, 'a', 'v', '0', '1'}}));
  EXPECT_FALSE(remuxer.remux({RtmpMessage::kAudio, 0, {0xb2, 0}}));
}

TEST_F(Remuxing, RefusesAacThatAnAdtsHeaderCannotState) {
  const auto takes = [&](Bytes config) {
    config.insert(config.begin(), {0xaf, 0});
    return remuxer.remux({RtmpMessage::kAudio, 0, config}).has_value();
  };
  EXPECT_TRUE(takes({0x11, 0xb0}));                     // Plain 5.1.
  EXPECT_TRUE(takes({0x2b, 0x11, 0x88, 0}));            // HE-AAC.
  EXPECT_FALSE(takes({0x11, 0x80, 0x04, 0xc8, 0x44}));  // A layout that is spelt out.
  EXPECT_FALSE(takes({0x11, 0xe0}));                    // Layout 12.
  EXPECT_FALSE(takes({0x17, 0x80, 0x5d, 0xc0, 0x10}));  // A rate that is spelt out.
  EXPECT_FALSE(takes({0x11, 0x94}));                    // Frames of 960 samples.
  EXPECT_FALSE(takes({0xb9, 0x90}));                    // AAC-LD.
}

TEST_F(Remuxing, ARefusalNamesTheCodecAndTheTrack) {
  EXPECT_EQ(remuxer.remux({RtmpMessage::kAudio, 0, {0x95, 0, 'O', 'p', 'u', 's', 1, 9}}).error(),
            "its sound is neither AAC nor MP3, but Opus (track 1)");
  EXPECT_EQ(remuxer.remux({RtmpMessage::kVideo, 0, {0x90, 'v', 'p', '0', '9'}}).error(),
            "its video is not H.264 or HEVC, but VP9");
}

TEST_F(Remuxing, EachKindOfDataThatIsLeftOutIsNamedOnce) {
  const auto dropped = [&](std::string_view name) {
    Bytes body{2, 0, static_cast<std::uint8_t>(name.size())};
    std::ranges::copy(name, std::back_inserter(body));
    EXPECT_EQ(remuxer.remux({RtmpMessage::kData, 0, body}), Bytes{});
    return remuxer.take_dropped_data();
  };
  EXPECT_EQ(dropped("onMetaData"), std::nullopt);
  EXPECT_EQ(dropped("onCuePoint"), "onCuePoint");
  EXPECT_EQ(dropped("onCuePoint"), std::nullopt);
  EXPECT_EQ(dropped("onTextData"), "onTextData");
}

}  // namespace
}  // namespace mixcast::ingest
