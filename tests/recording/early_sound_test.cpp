// Sound from before a take's first keyframe is in the export once, whichever server has it.

#include "media/lead_in.h"
#include "tests/join/studio.h"
#include "tests/recording/encoders.h"
#include "tests/recording/kept.h"

namespace mixcast::testing {
namespace {

using ::testing::IsEmpty;

class EarlySound : public Kept {
 protected:
  // What a process reads from that frame on. It has pictures from `keyframe` to `end`.
  struct Take {
    std::vector<Cut> sound;
    std::vector<Cut> pictures;
  };

  static const std::vector<Cut>& input() {
    static const std::vector<Cut> cuts = cuts_of(encode({}));
    return cuts;
  }

  static Take take(TakeId id, int from, int keyframe, int end, Duration lag = {}) {
    LeadIn lead_in;
    lead_in.allow_editing();
    for (int i = from; i < keyframe; ++i) lead_in.add(input()[i].born, input()[i].media);
    lead_in.end(input()[keyframe].media);
    Take take{lead_in.take_early_sound(), {input().begin() + keyframe, input().begin() + end}};
    for (TakeOffset next{id}; std::vector<Cut> * cuts : {&take.sound, &take.pictures}) {
      for (Cut& cut : *cuts) {
        cut.source = std::exchange(next, next.plus(cut.size));
        cut.born += lag;
      }
    }
    return take;
  }

  void begin_anew() {
    std::filesystem::remove_all(folder);
    ASSERT_TRUE(Archive::open(folder, disk));
    last = term = 0;
  }

  void keep(const Take& take, std::size_t pictures, bool alone = false) {
    start(alone);
    for (const Cut& cut : take.sound) keeper->add_early_sound(cut);
    for (const Cut& cut : std::span{take.pictures}.first(pictures)) keeper->add_cut(cut);
    sweep();
  }

  static encoders::Frames sound_in(ByteView stream) {
    encoders::Frames frames;
    for (AccessUnit& unit : read_units(stream)) {
      if (unit.pid == kSoundPid) frames.push_back(std::move(unit.bytes));
    }
    return frames;
  }

  [[nodiscard]] StreamPlayer player() const {
    return [this](const SegmentVisitor& visit) {
      return Recording::open(folder, {.event = "1"}).value().play(visit, joiner::Stamps::kContinued);
    };
  }

  void expect_sound_of(int from, int end) const {
    const encoders::Frames sent = sound_in(bytes_of(std::span{input()}.first(end).subspan(from)));
    const encoders::Frames exported = sound_in(encoders::Exported{player()}.file);
    EXPECT_EQ(exported.size(), sent.size());
    EXPECT_TRUE(exported == sent);
    EXPECT_THAT(holes({.event = "1"}), IsEmpty());
  }
};

TEST_F(EarlySound, ThatOfARestartedStandbyAddsOnlyWhatThePrimaryLacked) {
  for (const Duration lag : {0s, 2s}) {
    for (const std::size_t spooled : {0, 10}) {
      SCOPED_TRACE(fmt::format("{} s late, with {} pictures in the spool", lag / 1s, spooled));
      begin_anew();
      start(false);
      store(take(TakeId{1}, 0, 0, 118).pictures);
      const Take standbys = take(TakeId{2}, 102, 125, 300, lag);
      keep(standbys, spooled);
      store(standbys.pictures, Joint::kLoose);
      expect_sound_of(0, 300);
    }
  }
}

TEST_F(EarlySound, TheLongerOpensTheEvent) {
  for (const int primary_from : {20, 50}) {
    SCOPED_TRACE(primary_from);
    begin_anew();
    const Take primarys = take(TakeId{1}, primary_from, 50, 300);
    keep(primarys, 0);
    store(primarys.pictures);
    keep(take(TakeId{2}, 0, 50, 300), 250);
    expect_sound_of(0, 300);
  }
}

// The cuts of the two processes have consecutive numbers, and with one of these the counters go on too.
TEST_F(EarlySound, ItDoesNotHideTheTimeInWhichALoneServerWasDown) {
  for (int back = 351; back < 371; ++back) {
    begin_anew();
    Take first = take(TakeId{1}, 0, 0, 60);
    start(true);
    store({first.pictures.begin(), first.pictures.begin() + 50}, Joint::kRestarts);
    first.pictures.erase(first.pictures.begin(), first.pictures.begin() + 50);
    keep(first, 10, true);
    const Take second = take(TakeId{2}, back, 375, 425);
    keep(second, 0, true);
    store(second.pictures, Joint::kRestarts);
    const std::vector<AccessUnit> units = read_units(encoders::Exported{player()}.file);
    const auto [earliest, latest] = std::ranges::minmax(units, {}, &AccessUnit::dts);
    EXPECT_LT(latest.dts - earliest.dts, 6 * kTsTicksPerSecond) << back;
  }
}

}  // namespace
}  // namespace mixcast::testing
