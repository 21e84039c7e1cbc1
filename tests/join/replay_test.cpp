// A file that is sent anew to the other server looks like an input that is some seconds late.

#include <gtest/gtest.h>

#include "tests/join/servers.h"

namespace mixcast::testing {
namespace {

TEST(Replay, AFileThatIsSentAnewToTheOtherServerIsNamed) {
  const Footage file = film({});
  for (const auto& [from, to, later] : {std::tuple{0, 75, 4000ms}, {0, 25, 1500ms}, {25, 100, 7500ms}}) {
    Servers servers;
    servers.act(file.cuts(file.starts[from], file.starts[to]));
    servers.act(file.cuts(0, file.stream.size(), later));
    EXPECT_TRUE(servers.exported().named) << later / 1ms;
  }
}

TEST(Replay, AnInputThatIsAsLateWhenTheFirstServerIsBackWasNoSecondShowing) {
  const Footage show = film({}, 500);
  Servers servers;
  servers.act(show.cuts(0, show.starts[75]));
  servers.act(show.cuts(0, show.stream.size(), 4s));
  servers.stand_by(show.cuts(show.starts[250], show.stream.size()));
  EXPECT_FALSE(servers.exported().named);
  EXPECT_TRUE(servers.exported().stream == show.stream);
}

TEST(Replay, TwoSuccessorsThatGoOnFromOneSegmentAreOneShowing) {
  const Footage show = film({});
  Editor editor;
  for (const auto& [term, from, to, lag] : {std::tuple{1U, 0, 60, 0s}, {2U, 60, 90, 0s}, {3U, 60, 300, 5s}}) {
    const SegmentId previous = from > 0 ? number_at(kShowBegins, 1) + from - 1 : 0;
    std::vector<Segment> run = numbered(show.cuts(show.starts[from], show.starts[to], lag), term, previous);
    if (from > 0) run.front().joint = Joint::kExact;
    for (TakeOffset source{TakeId{term}}; Segment & segment : run) {
      segment.source = std::exchange(source, source.plus(segment.size));
      editor.add(segment);
    }
  }
  EXPECT_EQ(editor.finish().clips.size(), 300);
  EXPECT_TRUE(editor.finish().guesses.empty());
}

}  // namespace
}  // namespace mixcast::testing
