#include <gmock/gmock.h>

#include <fstream>

#include "origin/ingest/whip/session.h"
#include "tests/support/scratch.h"

namespace mixcast::ingest::whip {
namespace {

// The log of a session that ends after `silence`, with this shell command in FFmpeg's place.
std::string log_with(std::string_view converter, Duration silence = 0s) {
  const testing::Scratch scratch;
  const std::filesystem::path ffmpeg = scratch / "ffmpeg";
  std::ofstream{ffmpeg} << "#!/bin/sh\nexec " << converter << '\n';
  std::filesystem::permissions(ffmpeg, std::filesystem::perms::owner_all);
  const std::string path = std::getenv("PATH");
  setenv("PATH", (ffmpeg.parent_path().string() + ":" + path).c_str(), 1);
  auto remuxer = Remuxer::start(true, {});
  setenv("PATH", path.c_str(), 1);

  ::testing::internal::CaptureStderr();
  Stage stage;
  const Offer offer{.sections = {{.kind = "video", .payload_type = 96}}};
  const Instant end = host_now() + silence;
  Session{"a publisher", offer, std::move(remuxer.value()), stage.claim("a publisher", [] {})}.finish(end);
  return ::testing::internal::GetCapturedStderr();
}

TEST(WhipSession, AudioThatIsNotConvertedAtTheEndIsLogged) {
  const auto says_so = ::testing::HasSubstr("lost the last audio of a publisher");
  EXPECT_THAT(log_with("sleep 30"), says_so);
  EXPECT_THAT(log_with("sed d"), ::testing::Not(says_so));
}

TEST(WhipSession, ASlowConverterMayFinish) {
  EXPECT_THAT(log_with("sleep 2"), ::testing::Not(::testing::HasSubstr("lost the last audio")));
}

TEST(WhipSession, AnEndThatNeverCameIsLogged) {
  const auto says_so = ::testing::HasSubstr("lost whatever a publisher sent in its last");
  EXPECT_THAT(log_with("sed d", 14s), says_so);
  EXPECT_THAT(log_with("sed d"), ::testing::Not(says_so));
}

TEST(WhipSession, TheFarewellIsRepeatedUntilThePublishersConsentHasExpired) {
  const Instant end{1h};
  Instant now = end;
  std::vector<Duration> sent;
  for (Farewell farewell{now, [&] { sent.push_back(now - end); }}; now < end + 2min;)
    farewell.advance(now += 250ms);
  ASSERT_EQ(sent.size(), 40);
  EXPECT_EQ(sent.front(), 0s);
  EXPECT_GT(sent.back(), 35s);
}

}  // namespace
}  // namespace mixcast::ingest::whip
