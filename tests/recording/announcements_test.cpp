// Every segment that a term goes on from gets a `published` line, and none comes twice at one server.

#include "origin/announcements.h"

#include <nlohmann/json.hpp>

#include "tests/recording/kept.h"
#include "tests/support/known_issue.h"

namespace mixcast::testing {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

// The first term has stored 50 segments, and this server takes the second.
class Announced : public Kept {
 protected:
  Announced() {
    for (Segment& segment : stored) segment.run = {stored.front().id, 1, kEvent};
    EXPECT_TRUE(Archive::open_copies(folder, disk)->commit(stored));
  }

  // The frames that get a line, negative where that says `inherited`.
  std::vector<SegmentId> take_over(EventId event = kEvent) {
    Announcements announcements{events, folder, {}};
    const Segment first{
        .id = number_at(kShowBegins, ++term + 1), .previous = stored.back().id, .run{0, term + 1, event}};
    announcements.note_numbered(first.id, first.run.term);
    announcements.note_published(first);
    events.drain();
    std::vector<SegmentId> frames;
    for (std::string text; std::getline(lines, text);) {
      const auto line = nlohmann::json::parse(text);
      const SegmentId frame = line["segment"].get<SegmentId>() - stored.front().id;
      frames.push_back(line.contains("inherited") ? -frame : frame);
    }
    lines.clear();
    return frames;
  }
  void hear(int frame) { Announcements{events, folder, {}}.note_heard(stored[frame].id); }

  static constexpr EventId kEvent{1, kNumbered};
  std::vector<Segment> stored = numbered(show.cuts(0, show.starts[50]), 1);
  EventLog events = EventLog::open(scratch / "events").value();
  std::ifstream lines{scratch / "events"};
};

TEST_F(Announced, AreAPartnersSegmentsBeyondItsLastWordAndOnlyOnce) {
  hear(46);
  EXPECT_THAT(take_over(), ElementsAre(-47, -48, -49));
  EXPECT_THAT(take_over(), IsEmpty());
}

TEST_F(Announced, AreNoneOfWhichThePartnerHasSpoken) {
  hear(49);
  EXPECT_THAT(take_over(), IsEmpty());
}

TEST_F(Announced, AreNoneOfAnotherEvent) {
  hear(46);
  EXPECT_THAT(take_over({2, kNumbered}), IsEmpty());
}

TEST_F(Announced, AreThoseThatARebootedServerGoesOnFrom) {
  hear(46);
  Announcements::forget(folder);
  known_issue([&] { EXPECT_THAT(take_over(), ::testing::Contains(-49)); });
}

TEST_F(Announced, AreTheServersOwnAsOrdinaryLines) {
  Announcements{events, folder, {}}.note_numbered(stored[48].id, 1);
  EXPECT_THAT(take_over(), ElementsAre(48, 49));
}

}  // namespace
}  // namespace mixcast::testing
