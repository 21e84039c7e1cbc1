#include <gmock/gmock.h>

#include <fstream>
#include <regex>

#include "base/crypto/crypto.h"
#include "origin/ingest/whip/session.h"
#include "tests/support/scratch.h"

namespace mixcast::ingest::whip {
namespace {

// For as long as it lives, this shell command is in FFmpeg's place.
class FakeFfmpeg {
 public:
  explicit FakeFfmpeg(std::string_view command) {
    const std::filesystem::path ffmpeg = scratch_ / "ffmpeg";
    std::ofstream{ffmpeg} << "#!/bin/sh\nexec " << command << '\n';
    std::filesystem::permissions(ffmpeg, std::filesystem::perms::owner_all);
    setenv("PATH", (ffmpeg.parent_path().string() + ":" + path_).c_str(), 1);
  }
  ~FakeFfmpeg() { setenv("PATH", path_.c_str(), 1); }

 private:
  const testing::Scratch scratch_;
  const std::string path_ = std::getenv("PATH");
};

// The log of a session that ends after `silence`, with that command in FFmpeg's place.
std::string log_with(std::string_view converter, Duration silence = 0s) {
  const FakeFfmpeg fake{converter};
  auto remuxer = Remuxer::start(true, {});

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

TEST(WhipSession, AudioThatIsNotConvertedIsMarkedForTheExport) {
  const FakeFfmpeg fake{"sleep 30"};
  auto remuxer = Remuxer::start(true, {});
  ::testing::internal::CaptureStdout();
  {
    Stage stage{{.marks_connections = true}};
    const Offer offer{.sections = {{.kind = "video", .payload_type = 96}}};
    Session{"a publisher", offer, std::move(remuxer.value()), stage.claim("a publisher", [] {})}.finish(
        host_now());
  }
  const std::string stream = ::testing::internal::GetCapturedStdout();
  EXPECT_TRUE(std::ranges::any_of(ts_packets(bytes_of(stream)), [](const TsPacket& packet) {
    return ConnectionMark::parse(packet).value_or(ConnectionMark{}).kind ==
           ConnectionMark::Kind::kInputMissing;
  }));
}

Remuxer with_two_seconds_of_silence() {
  Remuxer remuxer = Remuxer::start(true, {}).value();
  for (int index = 0; index < 100; ++index)
    remuxer.add({.is_video = false, .time = 1s + 20ms * index, .bytes = {0xf8, 0xff, 0xfe}});
  return remuxer;
}

void expect_all_audio_though_the_first_converter(std::string_view does) {
  const FakeFfmpeg fails_once{fmt::format(
      R"(sh -c 'mkdir "$0.ran" && exec {}; PATH=${{PATH#*:}} exec ffmpeg "$@"' "$0" "$@")", does)};
  Remuxer remuxer = with_two_seconds_of_silence();
  std::int64_t ticks = 0;
  for (const AccessUnit& frame : read_units(remuxer.finish())) ticks += frame.duration;
  EXPECT_NEAR(static_cast<double>(ticks) / kTsTicksPerSecond, 2, 0.05);
  EXPECT_FALSE(remuxer.is_converting());
  EXPECT_TRUE(remuxer.unconverted().empty());
}

TEST(WhipSession, AnotherConverterDeliversWhatOneThatHangsHasKept) {
  expect_all_audio_though_the_first_converter("sleep 30");
}

TEST(WhipSession, AndWhatOneThatDiesHasKept) { expect_all_audio_though_the_first_converter("sed d"); }

TEST(WhipSession, AudioThatNoConverterDeliversIsSetAside) {
  const FakeFfmpeg fake{"sed d"};
  const testing::Scratch data;
  std::filesystem::create_directory(data / "ahead");
  ::testing::internal::CaptureStderr();
  Stage stage{{.log_folder = data / "ahead"}};
  const Offer offer{.sections = {{.kind = "video", .payload_type = 96}}};
  Session{"a publisher", offer, with_two_seconds_of_silence(), stage.claim("a publisher", [] {})}.finish(
      host_now());
  const std::string log = ::testing::internal::GetCapturedStderr();
  std::smatch file;
  ASSERT_TRUE(std::regex_search(log, file, std::regex{"lost the last audio .* is in (.*)"})) << log;
  EXPECT_EQ(read_file(file.str(1), SIZE_MAX).value().size(), (2 + 100) * kTsPacketBytes);
}

TEST(WhipSession, ASlowConverterMayFinish) {
  EXPECT_THAT(log_with("sleep 2"), ::testing::Not(::testing::HasSubstr("lost the last audio")));
}

TEST(WhipSession, AnEndThatNeverCameIsLogged) {
  const auto says_so = ::testing::HasSubstr("a publisher has broken off (no packet came in its last");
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
