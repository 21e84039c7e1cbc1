// Sound whose timestamps are uneven, or whose format changes.

#include "base/random.h"
#include "media/restamp.h"
#include "origin/past/site_export.h"
#include "tests/recording/encoders.h"

namespace mixcast::testing::encoders {
namespace {

constexpr std::int64_t kTicksPerMs = kTsTicksPerSecond / 1000;

// `error_ms` gets the number of each frame of sound.
Bytes misdated(ByteView clip, const std::function<std::int64_t(int)>& error_ms) {
  return edited(clip, kSoundPid, [&](int frame, ByteSpan packet) {
    shift_timestamps(packet, error_ms(frame) * kTicksPerMs);
    return true;
  });
}

// With its frames back to back, as a browser plays them, unless `resampling` says otherwise.
double seconds_in_mp4(const std::vector<Bytes>& connections, const std::string& resampling = "1000") {
  const Scratch scratch;
  EXPECT_EQ(export_recording(event_of(connections), scratch / "all.mp4").value(), Omissions{});
  const Bytes samples =
      filter("ffmpeg -v error -xerror -i /dev/stdin -ac 1 -af aresample=" + resampling + " -f u8 -",
             contents(scratch / "all.mp4"));
  return static_cast<double>(samples.size()) / 1000;
}

std::vector<Bytes> descriptors_of_sound(ByteView stream) {
  std::vector<Bytes> all;
  ProgramTables tables;
  for (const TsPacket packet : ts_packets(stream)) {
    tables.observe(packet);
    const ElementaryStream* sound = tables.first(ElementaryStream::Kind::kAudio);
    if (sound != nullptr && (all.empty() || all.back() != sound->descriptors))
      all.push_back(sound->descriptors);
  }
  return all;
}

Bytes opus(int channels) { return encoder({48}, {"eng"}, fmt::format("-c:a libopus -ac {}", channels)); }

TEST(ExportedSound, JitteringTimestampsAddNoSilence) {
  const Bytes clip = encoder({48}, {"eng"}, "-t 20");
  const double whole = seconds_in_mp4({clip});
  for (const int most_ms : {8, 10}) {
    Random random(most_ms);
    const auto error_ms = [&](int) { return static_cast<int>(random.below(2 * most_ms + 1)) - most_ms; };
    EXPECT_NEAR(seconds_in_mp4({misdated(clip, error_ms)}), whole, 0.015) << most_ms;
  }
}

TEST(ExportedSound, TimestampsThatLeapAndSlowlyReturnAddNoSilence) {
  const Bytes clip = encoder({48}, {"eng"});
  for (const int leap_ms : {15, 200}) {
    const auto error_ms = [&](int frame) { return frame < 120 ? leap_ms * ((120 - frame) % 20) / 20 : 0; };
    EXPECT_NEAR(seconds_in_mp4({misdated(clip, error_ms)}), seconds_in_mp4({clip}), 0.015) << leap_ms;
  }
}

TEST(ExportedSound, ShortGapsAreFilledOnceTheyAddUp) {
  const Bytes clip = encoder({48}, {"eng"});
  const auto error_ms = [](int frame) { return 3 * std::min(frame, 100); };
  EXPECT_NEAR(seconds_in_mp4({misdated(clip, error_ms)}), seconds_in_mp4({clip}) + 0.3, 0.046);
}

TEST(ExportedSound, AnMp4HasAllOfOpusThatChangesItsChannels) {
  EXPECT_NEAR(seconds_in_mp4({opus(2), opus(6), opus(2)}, "1000:async=1"), 9.1, 0.15);
  EXPECT_NEAR(seconds_in_mp4({opus(8), opus(1), opus(6)}), 9.1, 0.15);
}

TEST(ExportedSound, AnMp4HasAllOfSoundThatChangesItsCodec) {
  EXPECT_NEAR(seconds_in_mp4({encoder({48}, {"eng"}), opus(2), encoder({48}, {"eng"}, "-c:a ac3")}), 9.1,
              0.15);
}

TEST(ExportedSound, Ac3ThatChangesItsChannelsBecomesAacInAnMp4) {
  for (const auto& [codec, channels] : {std::pair{"ac3", 2}, {"ac3", 6}, {"eac3", 2}, {"eac3", 6}}) {
    const auto sent = [name = codec](int count) {
      return encoder({48}, {"eng"}, fmt::format("-b:a:0 192k -c:a {} -ac {}", name, count));
    };
    const Scratch scratch;
    ASSERT_EQ(export_recording(event_of({sent(2), sent(channels)}), scratch / "all.mp4").value(),
              Omissions{});
    const Bytes said = filter(
        "ffprobe -v error -select_streams a -show_entries stream=codec_name -of default=nw=1:nk=1 /dev/stdin",
        contents(scratch / "all.mp4"));
    EXPECT_EQ((std::string{said.begin(), said.end()}), fmt::format("{}\n", channels == 2 ? codec : "aac"));
  }
}

TEST(ExportedSound, TablesFollowOpusThatChangesItsChannels) {
  const std::vector connections{opus(2), opus(6)};
  const std::vector<Bytes> sent = descriptors_of_sound(join({connections[0], connections[1]}));
  EXPECT_EQ(descriptors_of_sound(Exported{event_of(connections)}.file), sent);
}

TEST(ExportedSound, ASiteHasAacOfWhatBrowsersCannotPlay) {
  // A tone in the second of each three seconds.
  const auto sent = [](const std::string& codec) {
    return encoder({48}, {"fra"},
                   "-af aeval='sin(3000*t)/2*between(t\\,1\\,2)':c=same -b:a 192k -c:a " + codec);
  };
  const Bytes ac3 = sent("ac3 -ac 6");
  for (const std::vector<Bytes>& connections : {std::vector{ac3, without(ac3, kSoundPid, 5, 25)},
                                                {sent("libopus -ac 2"), sent("libopus -ac 6")},
                                                {sent("aac"), sent("eac3")},
                                                {sent("aac -mpegts_flags latm"), sent("mp2 -ar 44100")}}) {
    const Scratch scratch;
    ASSERT_EQ(past::export_site(event_of(connections), scratch / "site"), Omissions{});
    for (const int first : {1, 4}) {
      const auto chunk = [&](int number) {
        return contents(scratch / fmt::format("site/r0/{}.ts", first + number));
      };
      const Bytes part = join({chunk(0), chunk(1), chunk(2)});
      const Bytes said = filter(
          "ffprobe -v error -select_streams a -show_entries stream=codec_name:stream_tags -of flat -", part);
      EXPECT_THAT((std::string{said.begin(), said.end()}), ::testing::ContainsRegex("\"aac\".*\"fra\""));
      const Bytes samples = filter("ffmpeg -v error -xerror -i - -ac 1 -ar 4000 -f u8 -", part);
      const auto is_loud = [](int sample) { return std::abs(sample - 128) > 8; };
      EXPECT_NEAR(std::ranges::find_if(samples, is_loud) - samples.begin(), 4000, 400) << first;
      EXPECT_NEAR(std::find_if(samples.rbegin(), samples.rend(), is_loud).base() - samples.begin(), 8000, 400)
          << first;
    }
  }
}

}  // namespace
}  // namespace mixcast::testing::encoders
