#include "origin/ingest/stage.h"

#include <gtest/gtest.h>

#include <thread>

#include "platform/os/pipe.h"
#include "tests/support/packets.h"

namespace mixcast::ingest {
namespace {

TEST(Stage, AnEncoderThatWaitsForTheOriginIsNotSilent) {
  const Fd output{dup(STDOUT_FILENO)};
  const Pipe origin = Pipe::open();
  dup2(origin.writing.get(), STDOUT_FILENO);
  Stage stage;
  bool hung_up = false;
  const auto first = stage.claim("the first", [&] { hung_up = true; });
  Bytes video = testing::frame(1000);  // More than the pipe holds.
  std::jthread encoder{[&first, video] { first->write(video); }};
  std::this_thread::sleep_for(kYieldAfterSilence + 200ms);

  std::ignore = stage.claim("a spare", [] {});

  for (std::size_t left = video.size(); left > 0;) left -= read(origin.reading.get(), video.data(), left);
  encoder.join();
  dup2(output.get(), STDOUT_FILENO);
  EXPECT_FALSE(hung_up);
}

TEST(Stage, AnEncoderMayReconnectWhileTheTranscoderFinishes) {
  const Fd output{dup(STDOUT_FILENO)};
  const Pipe origin = Pipe::open();
  dup2(origin.writing.get(), STDOUT_FILENO);
  Stage stage{{.renditions = {{80, 100}}}};
  auto first = stage.claim("the first", [] {});
  first->write(testing::frame(3));
  std::jthread leaving{[&first] { first.reset(); }};
  std::this_thread::sleep_for(250ms);

  stage.wait_while_faltering();
  const bool is_taken = stage.claim("the next", [] {}) != nullptr;

  leaving.join();
  dup2(output.get(), STDOUT_FILENO);
  EXPECT_TRUE(is_taken);
}

}  // namespace
}  // namespace mixcast::ingest
