// An export fails while a partner that has not been heard may have what the recording lacks.

#include "origin/archive/evidence.h"
#include "origin/archive/ledger.h"
#include "tests/recording/kept.h"
#include "tests/recording/trial.h"

namespace mixcast::testing {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;
namespace fs = std::filesystem;

class AbsentPartner : public Kept {
 protected:
  AbsentPartner() { start(false); }

  void start_with_partners() const { ASSERT_TRUE(VouchFile::open(folder)); }
  [[nodiscard]] bool end_is_open() const { return Recording::open(folder)->open_end().has_value(); }
  [[nodiscard]] api::ExportTrial::Holes holes_at_end() const { return try_export(folder, 1); }
  [[nodiscard]] bool is_unheard(const Excerpt& excerpt) const {
    return Recording::open(folder, excerpt)->unheard().has_value();
  }
  void meet(NoteKind kind) const {
    const std::vector<Note> notes = read_notes(folder)->unsettled(kind);
    ASSERT_EQ(notes.size(), 1);
    ASSERT_TRUE(write_note(folder, NoteKind::kMet, notes[0].number));
  }
};

TEST_F(AbsentPartner, NeitherAStartNorAnEndWithoutItSettlesTheDoubt) {
  start_with_partners();
  store(0, 100);
  ASSERT_TRUE(mark_alone(folder));
  EXPECT_TRUE(end_is_open());
  end_at(500);
  EXPECT_THAT(holes({.event = "1"}), ElementsAre(HasSubstr("may have published more after")));
  meet(NoteKind::kCutOff);
  EXPECT_THAT(holes({.event = "1"}), IsEmpty());
}

TEST_F(AbsentPartner, ALaterEventWithoutItIsWholeAndTheEarlierStaysInDoubt) {
  start_with_partners();
  store(0, 100);
  ASSERT_TRUE(mark_alone(folder));
  std::vector<Segment> later = numbered(show.cuts(show.starts[200], show.starts[300], 2h), 2, last);
  later.front().joint = Joint::kRestarts;
  ASSERT_TRUE(Archive::open(folder, disk)->commit(later));
  EXPECT_THAT(holes({.event = "1"}), ElementsAre(HasSubstr("may have published more after")));
  EXPECT_THAT(holes({.event = "2"}), IsEmpty());
  EXPECT_FALSE(end_is_open());
}

TEST_F(AbsentPartner, ABackupThatIsAddedToLearnsOfIt) {
  const Path backup = scratch / "backup";
  ASSERT_TRUE(mark_alone(folder));
  fs::copy(folder, backup);
  start_with_partners();
  store(0, 100);
  fs::copy(folder, backup, fs::copy_options::overwrite_existing | fs::copy_options::recursive);
  folder = backup;
  EXPECT_TRUE(end_is_open());
}

TEST_F(AbsentPartner, ItMayHaveBegunTheEventOfABlindServer) {
  ASSERT_TRUE(write_note(folder, NoteKind::kBlind, kShowBegins.time_since_epoch() / 1ms));
  store(0, 100);
  end_at(100);
  EXPECT_THAT(holes({.event = "1"}), ElementsAre(HasSubstr("may have published more before this begins")));
  meet(NoteKind::kBlind);
  EXPECT_THAT(holes({.event = "1"}), IsEmpty());
}

TEST_F(AbsentPartner, ABlindStartLeavesTheNextEventWithoutHolesButUnconfirmed) {
  ASSERT_TRUE(write_note(folder, NoteKind::kBlind, kShowBegins.time_since_epoch() / 1ms));
  store(0, 100);
  end_at(100);
  store(show.cuts(show.starts[200], show.starts[300], 1min), Joint::kFollowsEnd);
  EXPECT_THAT(holes({.event = "2"}), IsEmpty());
  EXPECT_TRUE(is_unheard({.event = "2"}));
  meet(NoteKind::kBlind);
  EXPECT_FALSE(is_unheard({.event = "2"}));
}

TEST_F(AbsentPartner, ItMayHaveGoneOnWhereAServerWithoutEtcdStops) {
  store(0, 200);
  ASSERT_TRUE(write_note(folder, NoteKind::kCutOff, (kShowBegins + 2s).time_since_epoch() / 1ms));
  end_at(300);
  EXPECT_THAT(holes({.event = "1"}), ElementsAre(HasSubstr("may have published more after")));
  EXPECT_EQ(holes_at_end(), holes({.event = "1"}));
  meet(NoteKind::kCutOff);
  EXPECT_THAT(holes({.event = "1"}), IsEmpty());
  EXPECT_THAT(holes_at_end(), IsEmpty());
}

TEST_F(AbsentPartner, AFailoverWithoutAGapLeavesNoDoubtThoughTheEndComesLater) {
  store(0, 100);
  ASSERT_TRUE(write_note(folder, NoteKind::kOpen, last, 1));
  store(100, 200);
  end_at(300);
  EXPECT_THAT(holes({.event = "1"}), IsEmpty());
  EXPECT_THAT(holes_at_end(), IsEmpty());
}

TEST_F(AbsentPartner, AnEndFindsTheGapInWhichAReplacedOriginMayHavePublished) {
  store(0, 100);
  ASSERT_TRUE(write_note(folder, NoteKind::kOpen, last, 1));
  store(200, 300);
  end_at(300);
  EXPECT_THAT(holes_at_end(), ElementsAre(HasSubstr("may have published more after")));
}

const auto kUnheard = HasSubstr("a partner has not been heard since");

// The partner falls silent after 100 frames.
class SilentPartner : public AbsentPartner {
 protected:
  SilentPartner() { note(NoteKind::kApart, 100); }

  void note(NoteKind kind, int frame) const {
    ASSERT_TRUE(write_note(folder, kind, (kShowBegins + frame * kFrameTime).time_since_epoch() / 1ms));
  }
};

TEST_F(SilentPartner, APartnerThatIsSilentDoesNotPassForHavingNothing) {
  store(0, 200);
  end_at(400);
  EXPECT_THAT(holes_at_end(), ElementsAre(kUnheard));
  read(show, 0, 300);
  sweep();
  meet(NoteKind::kApart);
  EXPECT_THAT(holes_at_end(), IsEmpty());
  EXPECT_TRUE(exports(show.frames(0, 300), {.event = "1"}));
}

// It may have had the encoder first, or last, or have a frame that ours skipped.
TEST_F(SilentPartner, ItIsTheOnlyDoubtOfAVideoThatLooksWhole) {
  store(0, 200);
  end_at(205);
  EXPECT_THAT(holes_at_end(), ElementsAre(kUnheard));
  EXPECT_THAT(holes({.event = "1"}), IsEmpty());
  EXPECT_TRUE(exports(show.frames(0, 200), {.event = "1"}));
  meet(NoteKind::kApart);
  EXPECT_THAT(holes_at_end(), IsEmpty());
}

TEST_F(SilentPartner, TheGoodbyesOfAnOlderArchiveExcuseNothing) {
  for (const int from : {0, 75, 200, 400}) store(from, from + 50);
  end_at(600);
  for (const int stop : {125, 450, 250}) note(NoteKind::kGoodbye, stop);
  EXPECT_THAT(holes_at_end(), ElementsAre(kUnheard));
}

TEST_F(SilentPartner, OnlyWhatWasOverBeforeItsLastWordIsConfirmed) {
  store(0, 50);
  end_at(60);
  store(show.cuts(show.starts[75], show.starts[400]), Joint::kFollowsEnd);
  end_at(400);
  EXPECT_FALSE(is_unheard({.event = "1"}));
  EXPECT_FALSE(is_unheard({.to = to_local_time(kShowBegins + 1s)}));
  EXPECT_TRUE(is_unheard({.event = "2", .to = "0:04"}));
  EXPECT_TRUE(is_unheard({.event = "2", .from = "0:08"}));
  EXPECT_TRUE(is_unheard({}));
}

TEST_F(SilentPartner, TheLastEventMayBeOneThatOnlyItHas) {
  start_with_partners();
  store(0, 50);
  end_at(60);
  Ledger ledger;
  const auto doubts_after = [&](const Ledger::Entry& facts) {
    ledger.add(2, facts);
    EXPECT_TRUE(write_ledger(folder, ledger));
    EXPECT_FALSE(is_unheard({.event = "1"}));
    EXPECT_EQ(is_unheard({}), is_unheard({.event = "last"}));
    return is_unheard({.event = "last"});
  };
  EXPECT_FALSE(doubts_after({})) << "a server's start has opened it";
  EXPECT_TRUE(doubts_after({.begun = true}));
  EXPECT_FALSE(doubts_after({.recording = EventId{}, .empty = true}));
}

TEST_F(SilentPartner, ItCountsFromTheLastPictureToTheEnd) {
  store(0, 50);
  end_at(150);
  EXPECT_THAT(holes_at_end(), ElementsAre(kUnheard));
}

TEST_F(SilentPartner, ItCountsForInputThatWasOnlyKept) {
  start_with_partners();
  read(show, 0, 200);
  sweep();
  EXPECT_TRUE(is_unheard({.event = "last"}));
}

TEST_F(SilentPartner, ItDoesNotCountForAnEventWithoutPartners) {
  store(show.cuts(show.starts[200], show.starts[300]), Joint::kRestarts);
  end_at(300);
  EXPECT_FALSE(is_unheard({.event = "1"}));
}

// The partner falls silent at `since`, etcd forgets, and the stream has 200 frames.
class LostEtcd : public AbsentPartner {
 protected:
  bool is_in_doubt(int since, NoteKind answer, int answered) {
    fs::remove_all(folder);
    last = term = 0;
    store(0, 200);
    const SegmentId number = (kShowBegins + since * kFrameTime).time_since_epoch() / 1ms;
    EXPECT_TRUE(write_note(folder, NoteKind::kCutOff, number));
    EXPECT_TRUE(
        write_note(folder, {.kind = answer, .number = number, .time = kShowBegins + answered * kFrameTime}));
    EXPECT_TRUE(answer != NoteKind::kBlank || write_note(folder, NoteKind::kMet, number));
    end_at(600);
    return !holes_at_end().empty();
  }
};

TEST_F(LostEtcd, APartnerWithANewDiskLeavesTheEndInDoubtOnlyIfTheStreamStoppedWithIt) {
  EXPECT_FALSE(is_in_doubt(50, NoteKind::kBlank, 700));
  EXPECT_TRUE(is_in_doubt(200, NoteKind::kBlank, 700));
  EXPECT_FALSE(is_in_doubt(350, NoteKind::kBlank, 700));
}

TEST_F(LostEtcd, ASilentPartnerLeavesItInDoubtOnlyIfTheStreamStoppedBeforeEtcdWasBack) {
  EXPECT_FALSE(is_in_doubt(50, NoteKind::kMet, 150));
  EXPECT_TRUE(is_in_doubt(50, NoteKind::kMet, 300));
}

}  // namespace
}  // namespace mixcast::testing
