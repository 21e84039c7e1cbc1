// Any keyframe interval up to 8 s, with scene cuts and reconnects from the first picture on.

#include <gmock/gmock.h>

#include <cmath>

#include "base/random.h"
#include "tests/support/known_issue.h"
#include "tests/support/marked_hls.h"
#include "tests/support/packed_segments.h"

namespace mixcast::testing {
namespace {

constexpr Duration kFrame = 40ms;

std::vector<Segment> draw_event(Random& random, int gop) {
  Chunker origin;
  std::vector<Segment> segments;
  Duration shift = 1h;
  for (int number = 0, last_keyframe = -gop; number < 4000; ++number) {
    const bool reconnects = random.chance(0.002);
    shift += reconnects ? 1min : 0s;
    const bool is_keyframe = reconnects || number == last_keyframe + gop || random.chance(0.01);
    if (is_keyframe) last_keyframe = number;
    const Bytes media =
        join({is_keyframe ? tables() : Bytes{}, frame(1, is_keyframe, number * kFrame + shift)});
    const EventTime born{1'800'000'000s + number * kFrame};
    segments.push_back(marked(origin, {number, born, is_keyframe, media.size(), media}));
  }
  return segments;
}

// What all versions of all servers' playlists have said, but for the target duration.
class Playlists {
 public:
  void add(const Segment& segment, Hls& server) {
    const auto text = server.playlist();
    server.add(segment);
    if (server.playlist() == text) return;
    std::vector<ListedChunk> chunks = listed_by(server);
    const auto first = first_.try_emplace(&server, chunks.front().sequence).first->second;
    const ListedChunk front = chunks.front();
    EXPECT_GE(front.sequence, front_[&server].sequence);
    if (front.sequence > front_[&server].sequence) front_[&server] = front;
    targets.insert(front.target);
    double length = 0;
    for (ListedChunk& chunk : chunks) {
      EXPECT_LE(std::round(chunk.seconds), std::exchange(chunk.target, 0));
      // A joiner's first second lacks the silence for the time before, and so has other digests.
      EXPECT_TRUE(*bytes_.try_emplace(chunk.name, server.chunk(chunk.name)).first->second ==
                  *server.chunk(chunk.name));
      if (chunk.sequence > first + 2) {  // A chunk lasts at least 400 ms.
        EXPECT_EQ(names_.try_emplace(chunk.sequence, chunk.name).first->second, chunk.name);
      }
      chunk.name.resize(chunk.name.find_first_of("_."));
      EXPECT_EQ(seen_.try_emplace(chunk.sequence, chunk).first->second, chunk);
      length += chunk.seconds;
    }
    // What has left the playlist cannot return when the target grows.
    EXPECT_TRUE(front.sequence == first || length > 3 * front_[&server].target - 0.001);
  }

  std::set<std::int64_t> targets;

 private:
  std::map<std::int64_t, ListedChunk> seen_;
  std::map<std::int64_t, std::string> names_;
  std::map<std::string, std::shared_ptr<const std::string>> bytes_;  // By name.
  std::map<const Hls*, std::int64_t> first_;
  std::map<const Hls*, ListedChunk> front_;  // As it was listed when it came to the front.
};

TEST(HlsAgreement, ServersAgreeOnAnyKeyframesAndKeepTheirTargetDuration) {
  int grown = 0;
  for (int seed = 0; seed < 20 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Random random(seed);
    const int joins = static_cast<int>(random.below(1000));
    const int gop = 10 + static_cast<int>(random.below(200));
    Hls early;
    Hls late;
    Playlists playlists;
    for (const Segment& segment : draw_event(random, gop)) {
      playlists.add(segment, early);
      if (segment.id >= joins) playlists.add(segment, late);
    }
    EXPECT_GE(listed_by(late).size(), 8);
    EXPECT_EQ(listed_by(late), listed_by(early));
    // A chunk passes over a keyframe in its first 400 ms.
    EXPECT_LE(*playlists.targets.rbegin(), std::max(std::round(to_seconds(gop * kFrame + 400ms)), 2.0));
    grown += playlists.targets.size() > 1 ? 1 : 0;
  }
  EXPECT_LE(grown, 12);
  known_issue([&] { EXPECT_EQ(grown, 0); });
}

}  // namespace
}  // namespace mixcast::testing
