// What becomes of a packager's frames in the one stream that is made of them.
#include <gtest/gtest.h>

#include "hls_segments.h"
#include "origin/ingest/hls/interleaver.h"
#include "origin/ingest/hls/language.h"

namespace mixcast::ingest::hls {
namespace {

const Lineup kOne{.tracks = {{.program = 1, .rung_name = "high"}}};
const Lineup kTwo{.tracks = {{.program = 1, .rung_name = "high"}, {.program = 2, .rung_name = "low"}}};

class HlsFrames : public ::testing::Test {
 protected:
  void add(std::size_t track, Bytes bytes, bool is_discontinuous = false) {
    ASSERT_TRUE(interleaver_.add(now_, {.track = track,
                                        .bytes = std::move(bytes),
                                        .duration = 2s,
                                        .target = 2s,
                                        .is_discontinuous = is_discontinuous}));
  }

  void run_for(Duration time) {
    for (const Instant end = now_ + time; now_ < end; now_ += 10ms) {
      for (const Muxer::Paced& paced : interleaver_.poll(now_))
        out_.insert(out_.end(), paced.packets.begin(), paced.packets.end());
    }
  }

  Interleaver interleaver_{kOne};
  Instant now_{100s};
  Bytes out_;
};

TEST_F(HlsFrames, OfAnAdNeverOvertakeThoseBeforeIt) {
  for (const std::uint8_t ad : {1, 2, 3}) {
    add(0, made_up_segment(10s, ad), true);
    run_for(2s);
  }
  run_for(5s);
  std::vector<AccessUnit> units = read_units(out_);
  std::ranges::sort(units, {}, &AccessUnit::first_packet);
  ASSERT_EQ(units.size(), 3 * (kPictures + kSounds));
  for (std::size_t at = kPictures + kSounds; at < units.size(); at += kPictures + kSounds) {
    EXPECT_EQ(units[at].pid, Programs::video_pid(0));
    EXPECT_EQ(units[at].dts, 10 * kTsTicksPerSecond);
  }
}

TEST_F(HlsFrames, OfSoundMayEndInTheNextSegment) {
  Bytes first = made_up_segment(0s);
  Bytes second = made_up_segment(2s);
  second.insert(second.begin(), first.end() - kTsPacketBytes, first.end());
  first.resize(first.size() - kTsPacketBytes);
  add(0, first);
  add(0, second);
  run_for(9s);
  EXPECT_EQ(frames_of(out_, kSoundPid).size(), 2 * kSounds);
}

TEST_F(HlsFrames, ThatLackPacketsStayDamaged) {
  Bytes bytes = made_up_segment(0s);
  const auto hole = bytes.begin() + (frames_of(bytes, 0x100)[5].first_packet() + 1) * kTsPacketBytes;
  bytes.erase(hole, hole + kTsPacketBytes);
  add(0, bytes);
  add(0, made_up_segment(2s));  // Its counters begin anew, which is no damage.
  run_for(9s);
  const std::vector<AccessUnit> pictures = frames_of(out_, 0x100);
  EXPECT_TRUE(pictures[5].damaged);
  EXPECT_EQ(std::ranges::count(pictures, true, &AccessUnit::damaged), 1);
}

TEST_F(HlsFrames, OfSoundAreALowerVariantsWhileTheHighestHasNone) {
  interleaver_ = Interleaver{kTwo};
  for (int number = 0; number < 10; ++number) {
    // It stops after two, and then makes up for the last two of those that it has missed.
    for (int late = number == 7 ? 5 : number; (number < 2 || number >= 7) && late <= number; ++late)
      add(0, made_up_segment(late * 2s, 1));
    add(1, made_up_segment(number * 2s, 2));
    run_for(2s);
  }
  run_for(9s);
  const std::vector<AccessUnit> sounds = frames_of(out_, kSoundPid);
  ASSERT_EQ(sounds.size(), 10 * kSounds);
  for (int at = 0; at < 10 * kSounds; ++at) ASSERT_EQ(sounds[at].dts, at * 2 * kTsTicksPerSecond / kSounds);
  EXPECT_EQ(sounds[2 * kSounds - 1].bytes.back(), 1);
  EXPECT_EQ(sounds[2 * kSounds].bytes.back(), 2);
  EXPECT_EQ(sounds[8 * kSounds].bytes.back(), 1);
}

TEST_F(HlsFrames, ThatCannotBeReadAreALoss) {
  Bytes tables = made_up_segment(0s);
  tables.resize(2 * kTsPacketBytes);
  EXPECT_FALSE(interleaver_.add(now_, {.bytes = tables, .duration = 2s, .target = 2s}));
}

TEST(HlsLanguage, HasItsThreeLetters) {
  for (const auto& [stated, code] :
       {std::pair{"sk", "slk"}, {"hr-HR", "hrv"}, {"EN", "eng"}, {"fil", "fil"}}) {
    ElementaryStream audio{kSoundPid, 0x0f};
    name_language(audio, stated);
    EXPECT_EQ(audio.language(), code);
  }
}

}  // namespace
}  // namespace mixcast::ingest::hls
