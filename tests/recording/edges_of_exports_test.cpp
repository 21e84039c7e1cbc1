// Where an export begins and ends, and what it says of the parts around.

#include "media/rung_label.h"
#include "tests/recording/encoders.h"
#include "tests/recording/kept.h"
#include "tests/support/known_issue.h"

namespace mixcast::testing {
namespace {

using ::testing::Contains;
using ::testing::HasSubstr;
using ::testing::IsEmpty;

// One cut for each picture of any rung, born by its timestamp.
std::vector<Cut> cuts_of_ladder(ByteView stream) {
  std::vector<Cut> cuts;
  Bytes tables;
  std::optional<std::int64_t> keyframe;
  for (const TsPacket packet : ts_packets(stream)) {
    if ((packet.pes_stream().value_or(0) & 0xf0) == 0xe0) {
      const Duration since = Duration{1s} * *packet.dts() / kTsTicksPerSecond;
      const bool begins = packet.random_access() && std::exchange(keyframe, packet.dts()) != packet.dts();
      cuts.push_back({Instant{kShowBegins.time_since_epoch() + since}, begins});
    }
    tables.insert(tables.end(), packet.bytes().begin(), packet.bytes().end());
    if (cuts.empty() || packet.pid() < kVideoPid || packet.pid() >= kPmtPid) continue;
    cuts.back().media.insert(cuts.back().media.end(), tables.begin(), tables.end());
    cuts.back().size += std::exchange(tables, {}).size();
  }
  return cuts;
}

TEST_F(Kept, AnExcerptIsNotCutAtAKeyframeThatOnlyOneRungHas) {
  const Bytes ladder = encoders::encoder({48, 32}, {},
                                         "-bf 0 -g 250 -forced-idr 1 -force_key_frames:v:0 0,0.4,2.4 "
                                         "-force_key_frames:v:1 0,0.4,0.8,2.2,2.4");
  start(true);
  store(cuts_of_ladder(ladder));
  Bytes exported;
  Recording excerpt = Recording::open(folder, {.from = "0:01", .to = "0:02"}).value();
  ASSERT_TRUE(excerpt.play([&](const Segment& clip) {
    return exported = join({exported, clip.media}), Result<>{};
  }));
  const encoders::Frames sent = encoders::frames_of(ladder)["48p"];
  EXPECT_TRUE(encoders::frames_of(exported)["48p"] == encoders::Frames(sent.begin() + 10, sent.begin() + 60));
}

TEST_F(Kept, TheLastPicturesOfAStandbyAreTheEventsThoughItDatesThemAfterTheEnd) {
  start(false);
  store(0, 100);
  read(show, 0, 110, 60ms);
  sweep();
  end_at(110);
  EXPECT_TRUE(exports(show.frames(0, 110), {.event = "1"}));
}

TEST_F(Kept, ButNotThoseOfAnEncoderThatRunsOn) {
  start(false);
  store(0, 100);
  read(show, 0, 200, 60ms);
  sweep();
  end_at(110);
  EXPECT_TRUE(exports(show.frames(0, 109), {.event = "1"}));
}

TEST_F(Kept, ASegmentThatTheSpoolStandsInForIsNotCalledStoredTwice) {
  std::vector<Cut> cuts = show.cuts(0, show.starts[100]);
  cuts.back().media.resize(cuts.back().size = 3 * kTsPacketBytes);
  start(false);
  store(cuts);
  read(show, 0, 200);
  sweep();
  ASSERT_TRUE(exports(show.frames(0, 200)));
  EXPECT_THAT(Recording::open(folder)->replaced(), IsEmpty());
}

TEST_F(Kept, AnOpeningThatTheSpoolStandsInForIsNotTakenForPruned) {
  const std::vector<Cut> sent = cuts_of(encoders::encoder({96}, {"eng"}));
  std::vector<Cut> cuts = sent;
  Bytes& first = cuts.front().media;
  first.erase(first.begin() + 6 * kTsPacketBytes, first.begin() + 8 * kTsPacketBytes);
  cuts.front().size = first.size();
  start(false);
  store(cuts);
  for (const Cut& cut : sent) keeper->add_cut(cut);
  sweep();
  EXPECT_TRUE(exports(bytes_of(sent)));
  EXPECT_TRUE(exports(bytes_of(sent), {.event = "1"}));
  EXPECT_THAT(holes({.event = "1"}), IsEmpty());
}

TEST_F(Kept, AFaultBetweenSlidesFailsAWholeExport) {
  const Bytes slides =
      filter(fmt::format("ffmpeg -v error -nostdin -f lavfi -i testsrc2=s=160x90:r=1/8 -f lavfi -i {} -t 24 "
                         "-pix_fmt yuv420p -c:v "
                         "libx264 -tune zerolatency -g 1 -c:a aac -max_interleave_delta 0 {} -f mpegts -",
                         kNoise, kPrompt));
  const auto read_by = [&](TakeId take, Duration lost_from, Duration lost_until) {
    std::vector<Cut> cuts;
    TakeOffset next{take};
    Duration now{};
    for (const TsPacket packet : ts_packets(slides)) {
      if (packet.dts()) now = std::max(now, Duration{1s} * *packet.dts() / kTsTicksPerSecond);
      if (lost_from <= now && now < lost_until) continue;
      const Instant born{kShowBegins.time_since_epoch() + now};
      const bool keyframe = packet.pid() == kVideoPid && packet.random_access();
      if (cuts.empty() || (keyframe && now > 1s) || born - cuts.back().born > 100ms)
        cuts.push_back({born, cuts.empty() || keyframe, 0, {}, next});
      std::ranges::copy(packet.bytes(), std::back_inserter(cuts.back().media));
      cuts.back().size += kTsPacketBytes;
      next = next.plus(kTsPacketBytes);
    }
    return cuts;
  };
  start(false);
  store(read_by(TakeId{1}, 7s, 9s));
  for (const Cut& cut : read_by(TakeId{2}, 0s, 0s)) keeper->add_cut(cut);
  sweep();
  EXPECT_TRUE(exports(slides) || !holes({}).empty());
  known_issue([&] { EXPECT_THAT(holes({}), IsEmpty()); });
}

// Its pictures are not compared, since its own segments show whether it is whole.
Footage carried() {
  const Bytes label = rung_label(std::vector<std::string>{"360p"}, Rungs::kCarried);
  const auto size = static_cast<std::uint8_t>(label.size());
  const Bytes pmt = with_crc(join({{2, 0xb0, static_cast<std::uint8_t>(18 + size), 0, 1, 0xc3, 0, 0, 0xe1, 0,
                                    0xf0, 0, 0x1b, 0xe1, 0, 0xf0, size},
                                   label}));
  Footage footage;
  for (int i = 0; i < kGop; ++i)
    footage.add(join(
        {i == 0 ? join({tables(), table_packet(kPmtPid, pmt)}) : Bytes{}, frame(2, i == 0, i * kFrameTime)}));
  return footage;
}

TEST_F(Kept, ACarriedEventExcusesNoSeamOfALaterOne) {
  start(false);
  store(carried().cuts(0, carried().stream.size(), -1min));
  end_at(-1000);
  store(show.cuts(0, show.starts[110]), Joint::kFollowsEnd);
  store(200, 600);
  read(film({.encoder = 2}, 600), 0, 600);
  sweep();
  ASSERT_THAT(holes({.event = "2"}), Contains(HasSubstr("clocks")));
  EXPECT_THAT(holes({}), Contains(HasSubstr("clocks")));
}

}  // namespace
}  // namespace mixcast::testing
