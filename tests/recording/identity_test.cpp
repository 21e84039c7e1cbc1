// Events keep the ordinals that their first runs chose, whatever is lost or pruned, and whoever ran them.

#include "origin/archive/archive_thread.h"
#include "origin/archive/lone_past.h"
#include "tests/recording/aging.h"
#include "tests/support/old_formats.h"

namespace mixcast::testing {
namespace {

using ::testing::Contains;
using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;
using ::testing::StartsWith;
namespace fs = std::filesystem;

using EventIdentity = Shows;

TEST_F(EventIdentity, TwoEventsWithOneOrdinalAreOfferedByTheirIds) {
  const Path first = store(0, 0, 1, 0);
  end();
  fs::rename(data, scratch / "other");
  store(100, 1, 2, 0);
  const SegmentId second = end();
  fs::copy(scratch / "other", data, fs::copy_options::recursive | fs::copy_options::skip_existing);

  ASSERT_THAT(names(), ElementsAre(StartsWith("1-"), StartsWith("1-")));
  EXPECT_THAT(Recording::open(data, {.event = "1"}).error(), HasSubstr("give " + names()[0]));
  EXPECT_EQ(open({.event = names()[0]}).clips().front().segment, first_in_chunk(first));
  EXPECT_EQ(open({.event = "last"}).clips().back().segment, second);
}

TEST_F(EventIdentity, AServerWithAnEmptyDiskThatTakesOverDoesNotSplitTheEvent) {
  store(0, 0, 1, 0);
  fs::rename(data, scratch / "other");
  store(50, 0, 2, last, Joint::kExact);
  end();
  fs::copy(scratch / "other", data, fs::copy_options::recursive | fs::copy_options::skip_existing);
  EXPECT_THAT(names(), ElementsAre("1"));
  EXPECT_EQ(open({.event = "1"}).clips().size(), 100);
}

TEST_F(EventIdentity, ALossOfOverHalfAnHourDoesNotSplitTheEvent) {
  store(0, 0min, 1, 0, Joint::kUnsaid);
  const Path lost = store(100, 20min, 1, last, Joint::kRestarts);
  store(200, 40min, 1, last, Joint::kRestarts);
  end();
  fs::remove(lost);
  EXPECT_THAT(names(), ElementsAre("1"));
  EXPECT_THAT(open({.event = "1"}).holes(), Contains(HasSubstr("missing")));
}

TEST_F(EventIdentity, AnOrdinalIsNotUsedAgainWhenAllOfItsEventIsLost) {
  store(0, 0, 1, 0);
  fs::remove(store(100, 1, 1, last, Joint::kRestarts));
  store(200, 2, 1, last, Joint::kRestarts);
  EXPECT_THAT(names(), ElementsAre("1", "3"));
}

TEST_F(EventIdentity, AnOriginThatStaysUpThroughALongBreakGoesOnWithItsEvent) {
  {
    ArchiveThread writer{Archive::open(data, disk).value(), KeyMark{scratch / "key", {}}};
    for (Segment& segment : numbered(show.cuts(0, show.starts[100]), 0)) {
      if (segment.born >= kShowBegins + 50 * kFrameTime) segment.born += 1h;
      writer.store(segment);
    }
    for (pollfd news = writer.interest(); writer.pending_bytes() > 0;)
      ASSERT_TRUE(::poll(&news, 1, 60'000) == 1 && writer.take_stored());
  }
  EXPECT_THAT(names(), ElementsAre("1"));
  EXPECT_EQ(open({.event = "1"}).clips().size(), 100);
  ASSERT_TRUE(prune_archive(data, 0));
  EXPECT_THAT(names(), ElementsAre("1"));
}

TEST_F(EventIdentity, AnEmptyFolderGoesOnWithTheMarkedEventAfterALongBreakAndNamesWhatItLacks) {
  const SegmentId marked = number_at(kShowBegins - 1h, 0);
  const EventId event{7, 0xabULL << 32 | kNumbered};
  KeyMark{scratch / "key", {}}.advance({marked, 0, kShowBegins - 1h, {}, event});
  {
    ArchiveThread writer{Archive::open(data, disk).value(), KeyMark{scratch / "key", {}}};
    std::vector<Segment> run = numbered(show.cuts(0, show.starts[50]), 0);
    LonePast past{.marked = marked, .marked_at = kShowBegins - 1h, .marked_event = event};
    ASSERT_TRUE(past.note_loss(data));
    past.link(run.front());
    ASSERT_TRUE(past.note_break(data, run.front()));
    for (const Segment& segment : run) writer.store(segment);
    for (pollfd news = writer.interest(); writer.pending_bytes() > 0;)
      ASSERT_TRUE(::poll(&news, 1, 60'000) == 1 && writer.take_stored());
  }
  EXPECT_THAT(open({.event = "7"}).holes(), Contains(HasSubstr("its beginning is missing")));
}

TEST_F(EventIdentity, AnEmptyOrOldDiskContinuesTheEventThatEtcdOrAPartnerNames) {
  for (const bool is_old : {false, true}) {
    is_old ? void(store(0, 0, 1, 0)) : void(fs::create_directory(data));
    const EventId running{7, 0x1235};
    Segment first{
        .id = number_at(kShowBegins, 9), .born = kShowBegins, .previous = number_at(kShowBegins, 8)};
    first.known = {first.previous, kShowBegins - 1s};
    first.run.event = running;
    EXPECT_EQ(choose_event(data, first), running);
    first.joint = Joint::kFollowsEnd;
    EXPECT_EQ(choose_event(data, first)->ordinal, 8);
  }
}

TEST_F(EventIdentity, TheKeysMarkNamesTheEventOfALostFolder) {
  const ChannelId channel{};
  KeyMark{scratch / "key", channel}.advance(
      {number_at(kShowBegins, 0) - 10, 0, kShowBegins - 1s, {}, {7, 0x1235}});
  {
    ArchiveThread writer{Archive::open(data, disk).value(), KeyMark{scratch / "key", channel}};
    for (const Segment& segment : numbered(show.cuts(0, show.starts[50]), 0)) writer.store(segment);
    for (pollfd news = writer.interest(); writer.pending_bytes() > 0;)
      ASSERT_TRUE(::poll(&news, 1, 60'000) == 1 && writer.take_stored());
  }
  EXPECT_THAT(names(), ElementsAre("7"));
}

// By its number alone, that end would be the lone show's.
TEST_F(EventIdentity, AnEndWhoseSegmentsNeverCameFailsItsOwnEventAndNoOther) {
  store(0, 0, 1, 0);
  const Note ended = end_note(number_at(last_born, 2) + 500, last_born + 20s, open().events().at(0).id);
  store(200, 2, 1, last, Joint::kRestarts);
  ASSERT_TRUE(write_note(data, ended));
  EXPECT_FALSE(open({.event = "1"}).holes().empty());
  EXPECT_THAT(open({.event = "2"}).holes(), IsEmpty());
}

TEST_F(EventIdentity, APruneGivesTheEventsOfAnOldArchiveTheirOrdinals) {
  identifies = false;
  store(0, 0, 1, 0);
  end_with_time();
  store(50, 0, 2, last, Joint::kExact);
  end_with_time();
  store(200, 1, 3, last, Joint::kFollowsEnd);
  ASSERT_THAT(names(), ElementsAre("1", "2"));
  ASSERT_TRUE(prune_recording(data, 0));
  EXPECT_THAT(names(), ElementsAre("2"));
}

TEST_F(EventIdentity, AMarkFromALaterEventFailsOnlyThatOne) {
  store(0, 0, 1, 0);
  end_with_time();
  const SegmentId first_end = last;
  store(100, 1, 3, last, Joint::kFollowsEnd);
  end_with_time();
  ASSERT_TRUE(mark_incomplete(data, "a break", first_end));
  EXPECT_THAT(open({.event = "1"}).holes(), IsEmpty());
  EXPECT_THAT(open({.event = "2"}).holes(), Contains(HasSubstr("incomplete")));
  EXPECT_THAT(open().holes(), Contains(HasSubstr("incomplete")));
}

TEST_F(EventIdentity, AnExportReadsItsEventAndTheChunksNextToIt) {
  for (int event = 0; event < 6; ++event) {
    store(50 * event, event, 1, last, Joint::kBeginsEvent);
    end_with_time();
  }
  const auto read_for = [&](const char* event) {
    std::vector<std::string> read;
    for (const Recording recording = open({.event = event}); const Event& each : recording.events())
      read.push_back(each.name);
    EXPECT_THAT(open({.event = event}).holes(), IsEmpty());
    return read;
  };
  EXPECT_THAT(read_for("3"), ElementsAre("2", "3", "4"));
  EXPECT_THAT(read_for("last"), ElementsAre("5", "6"));
}

}  // namespace
}  // namespace mixcast::testing
