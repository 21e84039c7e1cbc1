// A match of which nothing was published.

#include "origin/archive/spooled_event.h"

#include "origin/archive/evidence.h"
#include "origin/archive/retention.h"
#include "tests/recording/kept.h"
#include "tests/recording/trial.h"

namespace mixcast::testing {
namespace {

class SpooledEvent : public Kept {
 protected:
  // The first of two events is published.
  SpooledEvent() {
    start(false);
    store(0, 100);
    for (const int event : {1, 2}) {
      end_at(event * event * 100);
      ledger.add(event, {.ordered = kShowBegins + event * event * 100 * kFrameTime});
    }
    EXPECT_TRUE(write_ledger(folder, ledger));
  }
  bool second_has_input() {
    sweep();
    const Catalog catalog = read_catalog(folder).value();
    return has_spooled_input(folder, span_of(2, ledger, catalog).value(), catalog).value();
  }

  Ledger ledger;
};

TEST_F(SpooledEvent, IsExportedByTheRecordingThatTheLedgerNames) {
  const Footage match = film({.encoder = 2}, 100);
  read(match, 0, 100, 8s);
  ASSERT_TRUE(second_has_input());
  ledger.add("2.spooled");
  const Excerpt excerpt{.event = std::to_string(ledger.recording_of(2).ordinal)};
  EXPECT_TRUE(exports(match.stream, excerpt));
  EXPECT_THAT(holes(excerpt), ::testing::IsEmpty());
}

TEST_F(SpooledEvent, ThatIsAPairsFirstNeedsNobodyToVouchForIt) {
  std::filesystem::remove_all(folder);
  std::filesystem::create_directories(folder);
  last = 0;
  start(false);
  ASSERT_TRUE(VouchFile::open(folder));
  read(show, 0, 100);
  sweep();
  end_at(150);
  Ledger own;
  for (const bool is_closed : {false, true}) {
    own.add(1, {.ordered = kShowBegins + 150 * kFrameTime});
    if (is_closed) own.add(1, {.recording = EventId{}});
    ASSERT_TRUE(write_ledger(folder, own));
    EXPECT_EQ(Recording::open(folder, {.event = "1000001"}).value().open_end().has_value(), !is_closed);
  }
}

TEST_F(SpooledEvent, InputThatRunsOnAfterAnEndIsNone) {
  read(show, 0, 200);
  EXPECT_FALSE(second_has_input());
}

TEST_F(SpooledEvent, ItsEndHasNoHoleOnceItIsPruned) {
  read(film({.encoder = 2}, 100), 0, 100, 8s);
  ASSERT_TRUE(second_has_input());
  store(show.cuts(show.starts[200], show.starts[300], 1min), Joint::kFollowsEnd);
  for (const int from : {300, 400}) store(show.cuts(show.starts[from], show.starts[from + 100], 1min));
  ASSERT_TRUE(prune_archive(folder, 0));
  ASSERT_TRUE(files().empty());
  for (const std::uint32_t recording : {1U, Ledger::kSpooledBase + 2})
    EXPECT_THAT(try_export(folder, recording), ::testing::IsEmpty());
}

TEST_F(SpooledEvent, ItsEndHasAHoleIfItsInputIsLostButNotIfThatHasMadeRoom) {
  read(film({.encoder = 2}, 100), 0, 100, 8s);
  ASSERT_TRUE(second_has_input());
  const Path file = files().at(0);
  std::filesystem::remove(file);
  EXPECT_FALSE(try_export(folder, Ledger::kSpooledBase + 2).empty());
  give_up_kept(file, file);
  EXPECT_THAT(try_export(folder, Ledger::kSpooledBase + 2), ::testing::IsEmpty());
}

}  // namespace
}  // namespace mixcast::testing
