// Each server has a transcoder of its own, so their lower rungs resume at different keyframes.

#include "tests/join/servers.h"
#include "tests/recording/encoders.h"

namespace mixcast::testing {
namespace {

using encoders::Frames;
using encoders::without;

constexpr int kRungPid = 0x102;
constexpr int kBreak = 8 * kGop;

// After a reconnect, timestamps begin anew. After a transcoder's crash they go on.
Bytes show_of(const std::string& rate, bool reconnects) {
  const auto part = [&](const std::string& picture, int seconds) {
    return encode({.picture = picture,
                   .audio = fmt::format("anoisesrc=r=48000:seed={}", seconds),
                   .codecs = fmt::format("-t {} -map 0 -c:v libx264 -bf 0 -s:v:1 128x72 -b:v:1 {} -c:a aac "
                                         "-program st=0:st=1 -program st=2:st=1",
                                         seconds, rate)});
  };
  return reconnects ? join({part(kMoving, 8), part(kMoving + std::string{",hflip"}, 10)}) : part(kMoving, 18);
}

Frames rung_of(ByteView stream) {
  Frames pictures;
  for (AccessUnit& unit : read_units(stream)) {
    if (unit.pid == kRungPid) pictures.push_back(std::move(unit.bytes));
  }
  return pictures;
}

// Each GOP is all one server's, and at most so many are missing at the break.
void expect_whole_gops(const Frames& got, const std::array<Frames, 2>& made, int most_missing) {
  const auto missing = static_cast<int>(std::ssize(made[0]) - std::ssize(got)) / kGop;
  ASSERT_TRUE(0 <= missing && missing <= most_missing) << missing;
  ASSERT_EQ(std::ssize(got), std::ssize(made[0]) - std::int64_t{missing} * kGop);
  for (int at = 0; at < std::ssize(got); at += kGop) {
    EXPECT_TRUE(std::ranges::any_of(made, [&](const Frames& all) {
      return std::ranges::equal(std::span{got}.subspan(at, kGop),
                                std::span{all}.subspan(at < kBreak ? at : at + missing * kGop, kGop));
    })) << at;
  }
}

struct Pair {
  std::array<Bytes, 2> shows;
  std::array<Frames, 2> rungs{rung_of(shows[0]), rung_of(shows[1])};

  explicit Pair(bool reconnects) : shows{show_of("100k", reconnects), show_of("120k", reconnects)} {}

  // Each server's rung lacks so many GOPs, and the export changes servers at those pictures.
  void expect_joined(std::array<int, 2> missing, const std::set<int>& seams) const {
    SCOPED_TRACE(::testing::PrintToString(std::pair{missing, seams}));
    std::array<std::vector<Segment>, 2> takes;
    std::array<std::vector<Clip>, 2> clips;
    for (const int server : {0, 1}) {
      takes[server] =
          numbered(cuts_of(without(shows[server], kRungPid, kBreak, kBreak + missing[server] * kGop)), 0, 0);
      for (const Segment& each : takes[server]) clips[server].push_back(Clip::all_of(each, server));
    }
    const auto read = [&](const Clip& clip) {
      return *std::ranges::lower_bound(takes[clip.stretch], clip.segment, {}, &Segment::id);
    };
    std::vector<Segment> joined;
    joiner::Stitcher stitcher{joiner::Stamps::kContinued, read, [&](const Segment& clip) {
                                joined.push_back(clip);
                                return Result<>{};
                              }};
    const auto around = [&](int server, int from) {
      return std::vector(clips[server].begin() + from, clips[server].begin() + from + kPicturesAroundSeam);
    };
    int most_missing = INT32_MAX;
    for (int at = 0, server = 0; at < std::ssize(clips[0]); ++at) {
      const int old = std::exchange(server, seams.contains(at) ? 1 - server : server);
      if (at >= kBreak + missing[server] * kGop) most_missing = std::min(most_missing, (at - kBreak) / kGop);
      Clip clip = clips[server][at];
      if (const int from = at - static_cast<int>(kPicturesAroundSeam); old != server)
        clip.seam = std::make_shared<Seam>(
            Seam{around(old, from), around(old, at), around(server, from), around(server, at)});
      std::ignore = stitcher.add(clip, read(clip));
    }
    std::ignore = stitcher.finish();
    EXPECT_THAT(stitcher.unproved(), ::testing::IsEmpty());
    expect_whole_gops(rung_of(bytes_of(joined)), rungs, most_missing);
  }
};

TEST(RungCut, RungsThatResumeApartKeepEveryPictureThatAired) {
  for (const bool reconnects : {true, false}) {
    SCOPED_TRACE(reconnects);
    const Pair pair{reconnects};
    for (const std::array<int, 2> missing : {std::array{2, 1}, {1, 2}, {3, 0}, {0, 3}, {2, 2}}) {
      for (const int seam : {3, 26, 40, 60}) pair.expect_joined(missing, {kBreak + seam});
      pair.expect_joined(missing, {kBreak + 26, kBreak + 44});
    }
  }
}

}  // namespace
}  // namespace mixcast::testing
