#include "lab/run/feeder.h"

#include <gtest/gtest.h>

#include "lab/run/process.h"

namespace mixcast::lab {
namespace {

// When the frames were due that it reported as late. Its clock starts at 1 s, so all of them are.
std::vector<Duration> excused(std::size_t frame_bytes) {
  const SourceStream source{.frames{{0ms, 0, frame_bytes}, {100ms, 0, frame_bytes}},
                            .bytes = Bytes(frame_bytes)};
  Pipe pipe = Pipe::open();
  std::vector<Duration> late;
  std::jthread feeder =
      feed(source, std::move(pipe.writing), RunClock{1s}, 0s, 1s,
           [&](Duration, const Event& event) { late.emplace_back(event["due_us"].get<std::int64_t>()); });
  for (std::array<char, 4096> chunk; read(pipe.reading.get(), chunk.data(), chunk.size()) > 0;) continue;
  feeder.join();
  return late;
}

TEST(Feeder, ReportsItsOwnLatenessButNotWhatAFullPipeCauses) {
  EXPECT_EQ(excused(188), (std::vector<Duration>{0ms, 100ms}));
  EXPECT_EQ(excused(2 << 20), std::vector<Duration>{0ms});
}

}  // namespace
}  // namespace mixcast::lab
