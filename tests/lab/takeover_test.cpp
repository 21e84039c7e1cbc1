// What the checker of promise 1 allows where a successor goes on.

#include <gmock/gmock.h>

#include <numeric>

#include "base/term.h"
#include "lab/check/exact.h"
#include "lab/record/fingerprint.h"
#include "lab/run/origin_log.h"

namespace mixcast::lab {
namespace {

// Each frame is a segment. The origin is killed at 3 s, with frames 88 and 89 stored but not announced.
class AtATakeover : public testing::Test {
 protected:
  AtATakeover() {
    for (int frame = 0; frame < 90; ++frame) one[id_of(frame)] = other[id_of(frame)] = listed(frame);
  }

  static SegmentId id_of(int frame) { return 1000 + frame; }
  [[nodiscard]] Listed listed(int frame) const {
    const Frame& each = source.frames[frame];
    return {each.size, sha256_of(ByteView{source.bytes}.subspan(each.offset, each.size))};
  }
  [[nodiscard]] int breaks() const {
    Record record({.mode = Mode::kProcesses, .duration = 6s}, 1);
    const auto announce = [&](const std::vector<int>& frames, SegmentId id) {
      OriginLog log{{0s, Duration::max()}};
      for (const int frame : frames) {
        const auto [size, sha256] = listed(frame);
        log.add_event(source.frames[frame].due + 1ms,
                      {{"event", "published"}, {"segment", id++}, {"bytes", size}, {"sha256", sha256}});
      }
      log.publish_into(record.publications, source);
    };
    announce(origins, id_of(0));
    announce(successors, id_of(0) + kTermSpan);
    record.unannounced = find_unannounced(record.publications.all(), one, other, source);
    record.takeovers = {fault};
    check_published_is_input(record, record.tallies[0].violations);
    return record.tallies[0].violations.count(Promise::kExact);
  }
  static std::vector<int> frames(int from, int to) {
    std::vector<int> all(to - from);
    std::iota(all.begin(), all.end(), from);
    return all;
  }

  const SourceStream source = make_source({.duration = 6s});
  std::vector<int> origins = frames(0, 88);
  std::vector<int> successors = frames(90, 180);
  Listing one, other;
  TakeoverCost fault{3s, "origin_crash"};
};

TEST_F(AtATakeover, TheStreamMayGoOnAfterWhatBothDisksGotAsTheOriginDied) { EXPECT_EQ(breaks(), 0); }

TEST_F(AtATakeover, AFrameBeyondThatIsALoss) {
  successors = frames(91, 180);
  EXPECT_EQ(breaks(), 1);
}

TEST_F(AtATakeover, SoIsOneThatEitherDiskLacks) {
  for (Listing* disk : {&one, &other}) {
    for (const int frame : {88, 89}) {
      disk->erase(id_of(frame));
      EXPECT_EQ(breaks(), 1);
      (*disk)[id_of(frame)] = listed(frame);
    }
  }
}

TEST_F(AtATakeover, OrThatTheDisksHoldOtherBytesFor) {
  other[id_of(89)] = listed(88);
  EXPECT_EQ(breaks(), 1);
  one[id_of(89)] = listed(88);
  EXPECT_EQ(breaks(), 1);
}

TEST_F(AtATakeover, OrThatTheOriginHadLongWithheld) {
  origins = frames(0, 70);
  EXPECT_EQ(breaks(), 1);
}

TEST_F(AtATakeover, AHandoverExcusesNothing) {
  fault.cause = "origin_handover";
  EXPECT_EQ(breaks(), 1);
}

TEST_F(AtATakeover, NorIsALossOrARepeatWithinATermExcused) {
  for (const int next : {86, 88}) {
    origins = frames(0, 87);
    origins.push_back(next);
    successors = frames(next + 1, 180);
    EXPECT_EQ(breaks(), 1) << next;
  }
}

}  // namespace
}  // namespace mixcast::lab
