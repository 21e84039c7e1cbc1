// An export fails while a partner that has not been heard may have what the recording lacks.

#include "origin/api/export_trial.h"
#include "origin/archive/evidence.h"
#include "tests/recording/kept.h"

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
  [[nodiscard]] api::ExportTrial::Holes holes_at_end() const {
    for (api::ExportTrial trial{folder, 1};;) {
      if (const auto found = trial.poll(*read_catalog(folder))) return *found;
    }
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

TEST_F(AbsentPartner, ABlindStartLeavesTheNextEventWhole) {
  ASSERT_TRUE(write_note(folder, NoteKind::kBlind, kShowBegins.time_since_epoch() / 1ms));
  store(0, 100);
  end_at(100);
  store(show.cuts(show.starts[200], show.starts[300], 1min), Joint::kFollowsEnd);
  EXPECT_THAT(holes({.event = "2"}), IsEmpty());
}

TEST_F(AbsentPartner, ItMayHaveGoneOnWhereAServerWithoutEtcdStops) {
  store(0, 200);
  ASSERT_TRUE(write_note(folder, NoteKind::kCutOff, (kShowBegins + 2s).time_since_epoch() / 1ms));
  end_at(300);
  EXPECT_THAT(holes({.event = "1"}), ElementsAre(HasSubstr("may have published more after")));
  EXPECT_EQ(holes_at_end(), holes({.event = "1"}));
  meet(NoteKind::kCutOff);
  EXPECT_THAT(holes({.event = "1"}), IsEmpty());
  EXPECT_FALSE(may_be_in_doubt(*read_catalog(folder), 1));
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

}  // namespace
}  // namespace mixcast::testing
