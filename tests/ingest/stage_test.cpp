#include "origin/ingest/stage.h"

#include <gmock/gmock.h>

#include <thread>

#include "platform/os/backlog.h"
#include "platform/os/pipe.h"
#include "tests/support/packets.h"

namespace mixcast::ingest {
namespace {

using enum ConnectionMark::Kind;

// A stage whose output goes to a pipe, which nobody reads until the end.
class Staging : public ::testing::Test {
 protected:
  Staging() {
    std::fflush(stdout);
    dup2(origin_.writing.get(), STDOUT_FILENO);
  }

  void read_some() const {
    Bytes block(unread_bytes(origin_.reading.get()));
    std::ignore = read(origin_.reading.get(), block.data(), block.size());
  }
  Bytes finish(std::optional<Stage>& stage) {
    const std::jthread closing{[&] {
      stage.reset();
      dup2(output_.get(), STDOUT_FILENO);
      origin_.writing = {};
    }};
    Bytes all;
    Bytes block(1 << 16);
    for (ssize_t count = 0; (count = read(origin_.reading.get(), block.data(), block.size())) > 0;)
      all.insert(all.end(), block.begin(), block.begin() + count);
    return all;
  }

 private:
  const Fd output_{dup(STDOUT_FILENO)};
  Pipe origin_ = Pipe::open();
};

std::vector<std::pair<ConnectionMark::Kind, bool>> marks_in(ByteView output) {
  std::vector<std::pair<ConnectionMark::Kind, bool>> marks;
  for (const TsPacket packet : ts_packets(output)) {
    if (const auto mark = ConnectionMark::parse(packet)) marks.emplace_back(mark->kind, mark->resumes);
  }
  return marks;
}

TEST_F(Staging, AnEncoderThatWaitsForTheOriginIsNotSilent) {
  std::optional<Stage> stage{std::in_place, InputPlan{}, "", 128 << 20};
  bool hung_up = false;
  auto first = stage->claim("the first", [&] { hung_up = true; });
  std::atomic<bool> is_last = false;
  std::jthread encoder{[&, video = testing::frame(1000)] {
    // The spool's room, and what is on its way into the pipe.
    for (std::size_t sent = 0; sent < (128 << 20) + video.size(); sent += video.size()) first->write(video);
    is_last = true;
    first->write(video);
    first.reset();
  }};
  while (!is_last) std::this_thread::sleep_for(10ms);
  std::this_thread::sleep_for(kYieldAfterSilence + 200ms);

  std::ignore = stage->claim("a spare", [] {});

  while (stage->publisher()) read_some();
  encoder.join();
  finish(stage);
  EXPECT_FALSE(hung_up);
}

TEST_F(Staging, AnEncoderMayReconnectWhileTheTranscoderFinishes) {
  std::optional<Stage> stage{InputPlan{.renditions = {{80, 100}}}};
  stage->claim("the first", [] {})->write(testing::frame(3));

  const bool is_taken = stage->claim("the next", [] {}) != nullptr;

  finish(stage);
  EXPECT_TRUE(is_taken);
}

TEST_F(Staging, EachTurnIsMarkedAndNoEncoderCanForgeAMark) {
  std::optional<Stage> stage{InputPlan{.marks_connections = true}};
  std::ignore = stage->claim("in order", [] {});
  stage->claim("broken off", [] {})->write(ConnectionMark{kInputMissing}.packet());
  auto dropped = stage->claim("dropped", [] {});
  stage->drop_earlier(host_now());
  dropped.reset();
  for (const char* sender : {"by UDP", "by UDP", "from another port"})
    std::ignore = stage->claim_since(sender, host_now());

  const auto marks = marks_in(finish(stage));
  EXPECT_EQ(marks, (decltype(marks){{kBegan, false},
                                    {kLeft, false},
                                    {kBegan, false},
                                    {kLeft, false},
                                    {kBegan, false},
                                    {kLeft, false},
                                    {kBegan, false},
                                    {kLeft, false},
                                    {kBegan, true},
                                    {kLeft, false},
                                    {kBegan, false},
                                    {kLeft, false}}));
}

}  // namespace
}  // namespace mixcast::ingest
