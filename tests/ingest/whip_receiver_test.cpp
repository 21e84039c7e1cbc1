#include <gmock/gmock.h>

#include "base/random.h"
#include "origin/ingest/whip/receiver.h"

namespace mixcast::ingest::whip {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;

enum PayloadType { kVideo = 96, kRtx, kAudio };

void put(Bytes& out, int width, std::uint64_t value) {
  while (width-- > 0) out.push_back(value >> 8 * width);
}

Bytes rtp(PayloadType type, int sequence, std::uint32_t timestamp, const Bytes& payload, bool marker = true) {
  Bytes packet{0x80, static_cast<std::uint8_t>(type | (marker ? 0x80 : 0))};
  put(packet, 2, sequence);
  put(packet, 4, timestamp);
  put(packet, 4, type);
  if (type == kRtx) put(packet, 2, sequence);
  std::ranges::copy(payload, std::back_inserter(packet));
  return packet;
}

// A picture is three packets: an SPS, and a slice in two fragments. Every tenth is a keyframe. Both the
// sequence numbers and the timestamps soon wrap.
class WhipReceiver : public ::testing::Test {
 protected:
  static constexpr int kFirstSequence = 65'500;

  void send(int index, PayloadType type = kVideo) {
    const auto number = static_cast<std::uint8_t>(index / 3);
    const auto slice = [&](int flag) { return static_cast<std::uint8_t>(flag | (number % 10 == 0 ? 5 : 1)); };
    const std::array<Bytes, 3> parts{
        {{24, 0, 2, 0x67, 1}, {28, slice(0x80), 0x88}, {28, slice(0x40), number}}};
    receiver.handle_rtp(
        now, rtp(type, kFirstSequence + index, (number - 5) * 3600, parts[index % 3], index % 3 == 2));
  }

  void report(PayloadType source, std::uint64_t seconds, std::uint32_t timestamp, Duration late = 0s) {
    Bytes packet{0x80, 200, 0, 6};
    put(packet, 4, source);
    put(packet, 8, (seconds << 32) + (std::uint64_t{1} << 32) * (late / 1ms) / 1000);
    put(packet, 4, timestamp);
    put(packet, 8, 0);
    receiver.handle_rtcp(now, packet);
  }

  // Returns the packets that it asks for.
  std::vector<int> advance(Duration by) {
    now += by;
    const auto frames = receiver.poll_frames(now);
    for (const Receiver::Frame& frame : frames.value()) {
      if (frame.is_video) pictures.push_back(frame.bytes.back());
      if (!frame.is_video && audio_time != 0s) audio_steps.push_back(frame.time - audio_time);
      (frame.is_video ? picture_time : audio_time) = frame.time;
    }
    std::vector<int> asked;
    for (const Bytes& packet : receiver.poll_feedback(now)) {
      keyframe_requests += packet[1] == 206 ? 1 : 0;
      for (std::size_t at = 12; packet[1] == 205 && at < packet.size(); at += 4)
        asked.push_back(static_cast<std::uint16_t>((packet[at] << 8 | packet[at + 1]) - kFirstSequence));
    }
    return asked;
  }

  void send_picture() {
    for (const Bytes& part : {Bytes{0x67, 1}, Bytes{5, 0x88}})
      receiver.handle_rtp(now, rtp(kVideo, video_packets++, 3600 * sent_pictures, part, part[0] == 5));
    ++sent_pictures;
  }

  void send_sound() {
    receiver.handle_rtp(now, rtp(kAudio, sent_sounds, 1920 * sent_sounds, {1}));
    ++sent_sounds;
  }

  // Each 40 ms, a picture and a packet of sound.
  void stream(Duration span, bool with_video = true, bool with_audio = true) {
    for (const Instant end = now + span; now < end; advance(40ms)) {
      if (with_video) send_picture();
      if (with_audio) send_sound();
    }
  }

  void report_both(Duration video_late = 0s, Duration audio_late = 0s) {
    report(kVideo, 0, 3600 * sent_pictures, now.time_since_epoch() + video_late);
    report(kAudio, 0, 1920 * sent_sounds, now.time_since_epoch() + audio_late);
  }

  int video_packets = 0;
  int sent_pictures = 0;
  int sent_sounds = 0;
  std::vector<Duration> audio_steps;
  Instant now{1h};
  Receiver receiver{now,
                    {.sections = {{.kind = "video", .payload_type = kVideo, .rtx_payload_type = kRtx},
                                  {.kind = "audio", .payload_type = kAudio}},
                     .takes_lone_feedback = true,
                     .transport_number_id = 3}};
  std::vector<int> pictures;
  Duration picture_time{};
  Duration audio_time{};
  int keyframe_requests = 0;
};

TEST_F(WhipReceiver, LostPacketsAreAskedForUntilEveryPictureIsWhole) {
  Random line{1};
  for (int index = 0; index < 600; ++index) {
    if (index == 0 || index > 500 || !line.chance(0.2)) send(index);
    for (const int asked : advance(13ms)) {
      if (!line.chance(0.2)) send(asked, kRtx);
    }
  }
  ASSERT_EQ(pictures.size(), 200);
  EXPECT_TRUE(std::ranges::is_sorted(pictures));
  EXPECT_FALSE(receiver.take_loss());
}

TEST_F(WhipReceiver, APacketThatNeverComesCostsThePicturesUpToAKeyframeWhichIsAskedFor) {
  for (int index = 0; index < 30; ++index) send(index == 7 ? 6 : index);
  EXPECT_THAT(advance(10ms), ElementsAre(7));
  EXPECT_EQ(keyframe_requests, 0);
  advance(1s);
  EXPECT_EQ(keyframe_requests, 1);
  EXPECT_TRUE(receiver.take_loss());
  for (int index = 30; index < 36; ++index) send(index);
  advance(10ms);
  EXPECT_THAT(pictures, ElementsAre(0, 1, 10, 11));
}

TEST_F(WhipReceiver, SenderReportsPutAudioThatCameLateBesideItsPicture) {
  for (const int index : {0, 1, 2}) send(index);
  advance(400ms);
  receiver.handle_rtp(now, rtp(kAudio, 1, 7000, {1}));
  advance(0ms);
  EXPECT_EQ(audio_time - picture_time, 400ms);
  report(kVideo, 100, -5 * 3600);
  report(kAudio, 101, 7000 + 48'000);
  receiver.handle_rtp(now, rtp(kAudio, 2, 7960, {1}));
  for (const int index : {3, 4, 5}) send(index);
  advance(20ms);
  EXPECT_EQ(audio_time - picture_time, 20ms - 40ms);
  EXPECT_THAT(audio_steps, ElementsAre(20ms));
}

TEST_F(WhipReceiver, SoundWhoseClockStoodResumesBesideThePicture) {
  for (const Duration mute : {400ms, 2000ms, 5000ms, 60'000ms}) {
    for (const bool with_video : {true, false}) {
      stream(1s);
      report_both();
      stream(mute, with_video, false);
      if (!with_video) sent_pictures += static_cast<int>(mute / 40ms);
      audio_steps.clear();
      stream(400ms);
      EXPECT_EQ(audio_time, picture_time);
      ASSERT_EQ(audio_steps.size(), 10);
      EXPECT_EQ(audio_steps.front(), mute + 40ms);
    }
  }
}

TEST_F(WhipReceiver, ShortMutesDoNotAddUp) {
  stream(1s);
  report_both();
  for (const Duration between : {400ms, 120ms}) {
    for (int mutes = 0; mutes < 8; ++mutes) {
      stream(80ms, true, false);
      stream(between);
    }
    stream(400ms);
    EXPECT_EQ(audio_time, picture_time);
  }
}

TEST(LipSync, ReportsCountWhilePacketsComeInBatches) {
  LipSync sync;
  for (Duration time{}; time < 5s; time += 20ms) {
    const Instant now = Instant{} + (time / 100ms + 1) * 100ms;
    for (const auto track : {LipSync::Track::kVideo, LipSync::Track::kAudio}) {
      sync.note_packet(track, now, time);
      if (time == 2s) sync.note_report(track, track == LipSync::Track::kVideo ? 2600ms : 2000ms, time);
    }
    sync.advance(now);
  }
  EXPECT_EQ(sync.delay(LipSync::Track::kVideo), 600ms);
}

TEST(LipSync, JitterMovesNothing) {
  LipSync sync;
  Random line{1};
  Instant now{};
  for (Duration time{}; time < 1h; time += 20ms) {
    now = std::max<Instant>(now, Instant{} + time + static_cast<int>(line.below(120)) * 1ms);
    if (time % 40ms == 0s) sync.note_packet(LipSync::Track::kVideo, now, time);
    sync.note_packet(LipSync::Track::kAudio, now, time);
    sync.advance(now);
    ASSERT_FALSE(sync.holds_audio());
  }
  EXPECT_EQ(sync.delay(LipSync::Track::kAudio), 0s);
}

TEST_F(WhipReceiver, SoundThatWasOnlyHeldUpKeepsItsPlace) {
  stream(1s);
  stream(2s, true, false);
  while (sent_sounds < sent_pictures) send_sound();
  stream(1s);
  stream(2s, false, false);  // From here on the line is 2 s longer.
  stream(1s);
  EXPECT_EQ(audio_time, picture_time);
  EXPECT_THAT(audio_steps, ::testing::Each(40ms));
}

TEST_F(WhipReceiver, ReportsThatAreStampedLateMoveNothing) {
  for (int second = 1; second <= 60; ++second) {
    stream(1s);
    report_both(second % 3 == 0 ? 120ms : 5ms, second % 7 == 0 ? 90ms : 10ms);
    EXPECT_EQ(audio_time, picture_time);
  }
  EXPECT_THAT(audio_steps, ::testing::Each(40ms));
}

TEST_F(WhipReceiver, APictureWhoseClockStoodFollowsTheReportsAndCostsNoSound) {
  for (int second = 0; second < 15; ++second) {
    stream(1s, second < 4 || second > 8);
    report_both();
  }
  stream(40ms);
  EXPECT_LT(abs(audio_time - picture_time), 1ms);
  EXPECT_THAT(audio_steps, ::testing::Each(40ms));
}

TEST_F(WhipReceiver, ReportsOfTwoClocksAreIgnored) {
  for (int second = 0; second < 10; ++second) {
    stream(1s);
    report_both(0s, 1min);
  }
  EXPECT_EQ(audio_time, picture_time);
}

TEST_F(WhipReceiver, TheFirstPacketsAreAskedForToo) {
  for (int index = 4; index < 12; ++index) send(index);
  for (const int asked : advance(10ms)) {
    if (asked < 4) send(asked, kRtx);
  }
  advance(10ms);
  EXPECT_THAT(pictures, ElementsAre(0, 1, 2, 3));
  EXPECT_FALSE(receiver.take_loss());
}

TEST_F(WhipReceiver, FirstPacketsThatNeverComeAreALoss) {
  for (int index = 3; index < 33; ++index) send(index);
  advance(10ms);
  EXPECT_THAT(pictures, ElementsAre(10));
  EXPECT_TRUE(receiver.take_loss());
}

TEST_F(WhipReceiver, ALastPictureThatIsCutShortIsNamedApartFromALoss) {
  for (int index = 0; index < 5; ++index) send(index);
  advance(10ms);
  EXPECT_FALSE(receiver.take_loss());
  EXPECT_TRUE(receiver.poll_frames(kNever));
  EXPECT_TRUE(receiver.is_in_mid_picture());
  EXPECT_FALSE(receiver.take_loss());
}

TEST_F(WhipReceiver, BFramesAreRefusedByName) {
  for (const int index : {0, 1, 2, 3, 4, 5}) send(index);
  receiver.handle_rtp(now, rtp(kVideo, kFirstSequence + 6, -16'000, {1, 0x88}));
  const auto frames = receiver.poll_frames(now);
  EXPECT_THAT(frames ? "" : frames.error(), HasSubstr("B-frames"));
}

TEST_F(WhipReceiver, CongestionFeedbackNamesTheVideosSourceAndEachArrival) {
  for (const std::uint8_t number : {7, 9}) {
    Bytes packet = rtp(kVideo, number, 0, {0xbe, 0xde, 0, 1, 0x31, 0, number, 0});
    packet[0] |= 0x10;
    receiver.handle_rtp(now += 1ms, packet);
  }
  // Three packets from number 7, after 56,250 times 64 ms. The second is missing, and the others take 1 ms
  // each.
  const Bytes expected{0x8f, 205, 0, 6,    0,    0, 0,    1, 0, 0, 0, kVideo, 0, 7,
                       0,    3,   0, 0xdb, 0xba, 0, 0xe2, 0, 0, 4, 0, 4,      0, 0};
  EXPECT_FALSE(std::ranges::search(ByteView{receiver.poll_feedback(now).back()}, expected).empty());
}

}  // namespace
}  // namespace mixcast::ingest::whip
