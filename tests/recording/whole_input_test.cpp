// Every server keeps all input that it has not stored as segments, and its partners copy that while it grows.

#include "origin/archive/kept/redundancy.h"
#include "tests/recording/kept.h"

namespace mixcast::testing {
namespace {

using ::testing::Contains;
using ::testing::HasSubstr;
using ::testing::IsEmpty;
namespace fs = std::filesystem;

class WholeInput : public Kept {
 protected:
  static constexpr TakeId kOurs{1};
  static constexpr TakeId kTheirs{2};

  WholeInput() { fs::create_directory(partner); }

  [[nodiscard]] std::vector<Cut> cuts(TakeId take, int from, int to) const {
    std::vector<Cut> cuts = show.cuts(show.starts[from], show.starts[to]);
    for (TakeOffset next = TakeOffset{take}.plus(show.starts[from]); Cut & cut : cuts)
      cut.source = std::exchange(next, next.plus(cut.size));
    return cuts;
  }
  void take(int from, int to) {
    for (const Cut& cut : cuts(kOurs, from, to)) keeper->add_cut(cut);
  }
  // A standby with small files has all of 80 s, and its partner's input lacked a second in the middle.
  void stand_by() {
    show = film({}, 2000);
    disk.free = 10 << 20;
    start(false);
    store(cuts(kTheirs, 0, 1000));
    store(cuts(kTheirs, 1025, 2000));
    take(0, 2000);
    sweep();
  }
  [[nodiscard]] bool is_copied() const {
    return std::ranges::all_of(files(), [&](const Path& file) {
      const Path copy = kept_in(partner) / file.filename();
      return fs::exists(copy) && contents(copy) == contents(file) && read_mark(copy) == read_mark(file);
    });
  }

  Path partner = scratch / "partner";
};

TEST_F(WholeInput, NothingIsWrittenOfWhatTheServerItselfPublishesInTime) {
  start(false);
  take(0, 110);
  store(cuts(kOurs, 0, 100));
  sweep(Instant{kShowBegins.time_since_epoch() + 100 * kFrameTime});
  EXPECT_THAT(files(), IsEmpty());
}

TEST_F(WholeInput, AStandbyKeepsEveryByteThoughItsPartnerPublishesTheSame) {
  start(false);
  store(cuts(kTheirs, 0, 600));
  take(0, 600);
  sweep();
  Bytes kept;
  ASSERT_TRUE(read_kept(folder, [&](const Path&, std::span<const Segment> records, bool) {
    for (const Segment& cut : records) {
      EXPECT_EQ(cut.source, TakeOffset{kOurs}.plus(kept.size()));
      kept.insert(kept.end(), cut.media.begin(), cut.media.end());
    }
  }));
  EXPECT_TRUE(kept == show.stream);
  EXPECT_TRUE(exports(show.stream));
}

TEST_F(WholeInput, AnExportSaysSoIfTheStandbysInputStopsEarly) {
  start(false);
  store(cuts(kTheirs, 0, 600));
  take(0, 300);
  sweep();
  EXPECT_THAT(Recording::open(folder).value().remarks(), Contains(HasSubstr("no standby's input")));
  take(300, 600);
  sweep();
  EXPECT_THAT(Recording::open(folder).value().remarks(), IsEmpty());
}

TEST_F(WholeInput, ALoneOriginRemovesWhatWaitedOnceItHasPublishedIt) {
  start(true);
  take(0, 100);
  sweep();
  EXPECT_TRUE(exports(show.frames(0, 100)));
  store(cuts(kOurs, 0, 60));
  sweep();
  EXPECT_TRUE(exports(show.frames(0, 100)));
  store(cuts(kOurs, 60, 100));
  sweep();
  EXPECT_THAT(files(), IsEmpty());
}

TEST_F(WholeInput, AFileIsCopiedWhileItGrowsAndComesBackToAnEmptyDisk) {
  start(false);
  Courier ours{folder, disk};
  Courier theirs{partner, disk};
  const auto exchange = [&](bool is_final) {
    return theirs.take(1, ours.answer(2, theirs.ask(1, false), is_final).first);
  };
  for (int from = 0; from < 300; from += 5) {
    take(from, from + 5);
    sweep();
    ASSERT_TRUE(exchange(false).is_behind);
    ASSERT_FALSE(exchange(false).is_behind);
    ASSERT_TRUE(is_copied());
  }
  EXPECT_FALSE(exchange(false).is_done);
  EXPECT_TRUE(exchange(true).is_done);

  fs::remove_all(kept_in(folder));
  copy_kept(partner, folder);
  EXPECT_TRUE(exports(show.frames(0, 300)));
  EXPECT_THAT(holes({}), IsEmpty());
}

TEST_F(WholeInput, ACopyThatAPowerCutHasTornIsRepaired) {
  start(false);
  take(0, 100);
  sweep();
  copy_kept(folder, partner);
  const Path copy = list_kept(partner)->at(0);
  fs::resize_file(copy, fs::file_size(copy) + 4096);
  take(100, 200);
  sweep();
  copy_kept(folder, partner);
  EXPECT_TRUE(is_copied());
}

TEST_F(WholeInput, WhereRoomIsShortOnlyWhatNoExportUsesGoesAndIsNotSentBack) {
  stand_by();
  copy_kept(folder, partner);
  const std::size_t before = files().size();
  Thinner thinner{folder, {}, disk};
  disk.free = Thinner::kShortOfRoom;
  EXPECT_FALSE(thinner.step());

  disk.free = Thinner::kShortOfRoom - 1;
  for (std::size_t steps = 0; thinner.step();) ASSERT_LT(++steps, before);
  copy_kept(partner, folder);
  EXPECT_LT(files().size(), before * 3 / 4);
  EXPECT_TRUE(exports(show.stream));
  EXPECT_THAT(holes({}), IsEmpty());
}

TEST_F(WholeInput, ALostFileFailsTheExportOnlyWhereTheSegmentsHaveAGap) {
  stand_by();
  const auto lose_cut = [&](SegmentId count) {
    const std::vector<Path> all = files();
    fs::remove(std::ranges::upper_bound(all, count, {}, first_in_chunk)[-1]);
  };
  lose_cut(400);
  EXPECT_THAT(holes({}), IsEmpty());
  EXPECT_TRUE(exports(show.stream));
  lose_cut(1010);
  EXPECT_THAT(holes({}), Contains(HasSubstr("kept input")));
}

}  // namespace
}  // namespace mixcast::testing
