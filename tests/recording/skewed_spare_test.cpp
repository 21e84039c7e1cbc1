// A standby's input is seconds ahead of the primary's, so it has frames that the primary never got.

#include "origin/archive/kept/redundancy.h"
#include "tests/recording/kept.h"

namespace mixcast::testing {
namespace {

using ::testing::Contains;
using ::testing::HasSubstr;
using ::testing::IsEmpty;

class SkewedSpare : public Kept {
 protected:
  static constexpr int kPublished = 1500;

  [[nodiscard]] std::vector<Cut> cuts(TakeId take, int to, Duration lag) const {
    std::vector<Cut> cuts = show.cuts(0, show.starts[to], lag);
    for (TakeOffset next{take}; Cut & cut : cuts) cut.source = std::exchange(next, next.plus(cut.size));
    return cuts;
  }

  // The standby has small files, and goes on for 10 s after the primary's input has stopped.
  void stand_by(Duration lag, bool remuxed) {
    std::filesystem::remove_all(folder);
    ASSERT_TRUE(Archive::open(folder, disk));
    last = 0;
    show = film({.remuxed = remuxed}, kPublished + 250);
    disk.free = 10 << 20;
    start(false);
    store(cuts(TakeId{1}, kPublished, lag));
    for (const Cut& cut : cuts(TakeId{2}, kPublished + 250, 0s)) keeper->add_cut(cut);
    sweep();
  }
};

TEST_F(SkewedSpare, ThinningLeavesWhatProvesTheSeam) {
  for (const auto& [lag, remuxed] : {std::pair{5000ms, true}, {7900ms, true}, {7900ms, false}}) {
    stand_by(lag, remuxed);
    const std::size_t before = files().size();
    for (Thinner thinner{folder, {}, disk}; thinner.step();) continue;
    EXPECT_LT(files().size(), before);
    EXPECT_TRUE(exports(show.stream)) << lag.count() << " ms, remuxed: " << remuxed;
    EXPECT_THAT(holes({}), IsEmpty());
  }
}

TEST_F(SkewedSpare, ALostFileWithLaterFramesFailsTheExportThoughItWasReadEarlier) {
  stand_by(7s, false);
  const std::vector<Path> all = files();
  std::filesystem::remove(std::ranges::upper_bound(all, kPublished + 10, {}, first_in_chunk)[-1]);
  ASSERT_FALSE(exports(show.stream));
  EXPECT_THAT(holes({}), Contains(HasSubstr("kept input")));
}

}  // namespace
}  // namespace mixcast::testing
