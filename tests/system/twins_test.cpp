// Two origins with one key, and without partners.

#include <set>

#include "platform/os/pipe.h"
#include "tests/system/stage.h"

namespace mixcast::testing {
namespace {

using Twins = Stage;

TEST_F(Twins, ThatHaveWaitedForTheirTrackerShareNoNumber) {
  constexpr std::size_t kBacklog = 188 * 5000;
  tracker.reset();
  std::deque<Program> origins;
  std::vector<Fd> inputs;
  for (const char* name : {"a", "b"}) {
    Pipe pipe = Pipe::open();
    lab::Command command = origin_command(free_address());
    std::ranges::replace(command, data.string(), (scratch / name).string());
    origins.emplace_back(command, lab::Streams{.input = std::move(pipe.reading)});
    inputs.push_back(std::move(pipe.writing));
  }
  for (const Fd& input : inputs) ASSERT_TRUE(write_all(input.get(), ByteView{stream}.first(kBacklog)));
  const auto waits = [](const Program& each) {
    return each.errors().find("no tracker") != std::string::npos;
  };
  ASSERT_TRUE(run_until([&] { return std::ranges::all_of(origins, waits); }));
  run_for(1s);

  tracker.emplace(lab::Command{"tracker", "--channel", channel, "--listen", tracker_address});
  const auto publishes = [](const Program& each) { return !each.events("published").empty(); };
  ASSERT_TRUE(run_until([&] { return std::ranges::any_of(origins, publishes); }));
  run_for(1s);
  std::set<SegmentId> numbers;
  for (const Program& origin : origins) {
    for (const Json& line : origin.events("published"))
      ASSERT_TRUE(numbers.insert(line["segment"].get<SegmentId>()).second) << line;
  }
}

}  // namespace
}  // namespace mixcast::testing
