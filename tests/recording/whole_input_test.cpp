// Every server keeps all input that it has not stored as segments, and its partners copy that while it grows.

#include "origin/archive/kept/redundancy.h"
#include "tests/recording/kept.h"

namespace mixcast::testing {
namespace {

using ::testing::Contains;
using ::testing::HasSubstr;
using ::testing::IsEmpty;
namespace fs = std::filesystem;

using Phase = standby::SpareCopier::Phase;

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
      const auto is_same = [](const Segment& one, const Segment& other) {
        return std::tie(one.id, one.born, one.source, one.media) ==
               std::tie(other.id, other.born, other.source, other.media);
      };
      return size_of(copy) == size_of(file) && read_chunk(copy)->damage.empty() &&
             std::ranges::equal(read_chunk(copy)->segments, read_chunk(file)->segments, is_same) &&
             contents(held_beside(copy)) == contents(held_beside(file));
    });
  }

  // Runs until that server may leave, and returns how long that took.
  static Duration time_to_leave(SparePair& pair, std::size_t side) {
    const Instant began = pair.now;
    pair.servers.at(side).copier.set_phase(pair.now, Phase::kSealed);
    while (!pair.servers.at(side).copier.may_leave(pair.now)) pair.run_for(50ms);
    return pair.now - began;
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
  SparePair pair{folder, partner, disk};
  for (int from = 0; from < 300; from += 5) {
    take(from, from + 5);
    sweep();
    pair.note_written(keeper->take_commits());
    pair.run_for(200ms);
    ASSERT_TRUE(is_copied());
    for (const auto& server : pair.servers) ASSERT_TRUE(from < 10 || !server.copier.is_on_one_disk(pair.now));
  }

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

TEST_F(WholeInput, ARottenRecordIsRepairedFromThePartnerWithoutARestart) {
  start(false);
  take(0, 300);
  sweep();
  SparePair pair{folder, partner, disk};
  pair.run_for(3s);
  flip_bit(files().at(0), 5000);
  flip_bit(list_kept(partner)->at(0), 50'000);
  ASSERT_THAT(holes({}), Contains(HasSubstr("is damaged")));
  pair.run_for(15s);
  EXPECT_TRUE(is_copied() && exports(show.frames(0, 300)));
  EXPECT_THAT(holes({}), IsEmpty());
}

TEST_F(WholeInput, TheNextProcessSealsWhatOneThatCrashedHadReadAndThePartnerHearsOfIt) {
  start(false);
  store(cuts(kTheirs, 0, 300));
  take(0, 290);
  sweep();
  end_at(300);
  fs::copy(folder, partner, fs::copy_options::recursive);
  EXPECT_FALSE(is_sealed(list_kept(partner)->back()));
  start(false);  // The first process has crashed.
  copy_kept(folder, partner);
  EXPECT_TRUE(is_sealed(list_kept(partner)->back()));
}

TEST_F(WholeInput, WhatAServerThatMissedTheEndHadReadIsCopiedAfterItsRestart) {
  start(false);
  store(cuts(kTheirs, 0, 100));
  fs::copy(folder, partner, fs::copy_options::recursive);
  take(0, 200);
  sweep();
  start(false);
  const Path away = std::exchange(folder, partner);
  end_at(200);
  copy_kept(away, folder);
  EXPECT_TRUE(exports(show.frames(0, 200), {.event = "1"}));
  EXPECT_THAT(holes({.event = "1"}), IsEmpty());
}

TEST_F(WholeInput, ACopyThatBrokeOffFailsNothingOnceTheSenderHasDroppedWhatNoExportUses) {
  stand_by();
  fs::copy(folder, partner);
  copy_kept(folder, partner, true);
  const std::size_t before = files().size();
  for (Thinner thinner{folder, {}, disk}; thinner.step();) continue;
  ASSERT_LT(files().size(), before);
  const Path sender = std::exchange(folder, partner);
  EXPECT_THAT(holes({}), Contains(HasSubstr("kept input")));
  copy_kept(sender, folder);
  EXPECT_TRUE(exports(show.stream));
  EXPECT_THAT(holes({}), IsEmpty());
}

class Parting : public WholeInput {
 protected:
  Parting() {
    start(false);
    pair.run_for(2s);
  }

  void write(int from, int to) {
    take(from, to);
    sweep();
    pair.note_written(keeper->take_commits());
  }

  SparePair pair{folder, partner, disk};
};

TEST_F(Parting, AServerStaysUntilItHasAllThatItsPartnerHasSealed) {
  pair.servers[0].copier.set_phase(pair.now, Phase::kEnding);
  pair.servers[1].copier.set_phase(pair.now, Phase::kSealed);
  for (int i = 0; i < 8; ++i, pair.run_for(1s)) ASSERT_FALSE(pair.servers[1].copier.may_leave(pair.now));
  write(0, 100);
  EXPECT_LT(time_to_leave(pair, 0), 1s);
  pair.is_cut = true;
  EXPECT_LT(time_to_leave(pair, 1), 1s);
  EXPECT_TRUE(is_copied());
}

TEST_F(Parting, TheLiveInputOfAPartnerThatHasStartedSinceIsNoReasonToStay) {
  pair.servers[1].copier.set_phase(pair.now, Phase::kSealed);
  int frame = 0;
  for (; frame < 500 && !pair.servers[1].copier.may_leave(pair.now); frame += 5, pair.run_for(200ms))
    write(frame, frame + 5);
  EXPECT_GT(frame * kFrameTime, 2s);
  EXPECT_LT(frame * kFrameTime, 4s);
}

TEST_F(Parting, APartnerThatStoresNothingShowsAsOneDiskAndIsAwaitedForTenSeconds) {
  pair.stores_copies = false;
  pair.servers[1].copier.set_phase(pair.now, Phase::kSealed);
  write(0, 100);
  const Duration stay = time_to_leave(pair, 0);
  EXPECT_TRUE(10s < stay && stay < 11s);
  for (const auto& server : pair.servers) EXPECT_TRUE(server.copier.is_on_one_disk(pair.now));
}

TEST_F(Parting, APartnerThatNeverStopsSendingIsAwaitedForTwoMinutes) {
  pair.servers[0].copier.set_phase(pair.now, Phase::kEnding);
  pair.servers[1].copier.set_phase(pair.now, Phase::kSealed);
  int seconds = 0;
  for (; seconds < 200 && !pair.servers[1].copier.may_leave(pair.now); ++seconds, pair.run_for(1s))
    write(seconds, seconds + 1);
  EXPECT_EQ(seconds, 121);
}

TEST_F(Parting, APartnerThatIsGoneIsAwaitedFromWhenItWasLastHeard) {
  pair.is_cut = true;
  pair.run_for(8s);
  const Duration stay = time_to_leave(pair, 0);
  EXPECT_TRUE(1s < stay && stay < 3s);
}

TEST_F(Parting, APartnerThatFallsSilentAtTheEndIsAwaitedForTenSeconds) {
  pair.is_cut = true;
  EXPECT_GT(time_to_leave(pair, 0), 9s);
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

TEST_F(WholeInput, AnExportNamesABlindStartUntilThePartnersHaveMet) {
  stand_by();
  end_at(2000);
  const SegmentId began = kShowBegins.time_since_epoch() / 1ms;
  ASSERT_TRUE(write_note(folder, NoteKind::kBlind, began));
  EXPECT_TRUE(Recording::open(folder)->unheard());
  EXPECT_THAT(holes({}), Contains(HasSubstr("before this begins")));
  ASSERT_TRUE(write_note(folder, NoteKind::kMet, began));
  EXPECT_THAT(holes({}), IsEmpty());
  EXPECT_FALSE(Recording::open(folder)->unheard());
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
