// Two inputs end with the same picture, but their audio lags behind it by different times, as with WHIP.

#include "tests/join/servers.h"
#include "tests/join/studio.h"

namespace mixcast::testing {
namespace {

// The audio from `held` on comes after the last picture, and that from `lost` on never comes.
std::vector<Cut> with_late_audio(const Bytes& stream, Duration held, Duration lost) {
  Bytes prompt;
  Bytes late;
  for (Duration time{}; const TsPacket packet : ts_packets(stream)) {
    const bool is_audio = packet.pid() == kSoundPid;
    if (is_audio) time = std::max(time, joiner::duration_of(packet.dts().value_or(0)));
    if (is_audio && time >= lost) continue;
    std::ranges::copy(packet.bytes(), std::back_inserter(is_audio && time >= held ? late : prompt));
  }
  return cuts_of(join({prompt, late}));
}

TEST(LastAudio, ComesFromTheInputWhoseAudioReachesFurthest) {
  const Bytes stream = encode({});
  const Duration end = kSeconds * 1s;
  const std::vector<Cut> whole = with_late_audio(stream, end - 300ms, end + 1s);
  const std::vector<Cut> cut_short = with_late_audio(stream, end - 1s, end - 150ms);
  for (const bool is_published : {true, false}) {
    Servers servers;
    servers.act(is_published ? whole : cut_short);
    servers.stand_by(is_published ? cut_short : whole);
    const Servers::Export result = servers.exported();
    EXPECT_FALSE(result.fails);
    EXPECT_EQ(differences(essence_of(result.stream, false), essence_of(stream, false)), "") << is_published;
  }
}

TEST(LastAudio, IsKeptThoughTheOtherInputHasALaterPicture) {
  const Bytes stream = encode({.codecs = "-c:v libx264 -bf 0 -c:a aac"});
  const Duration end = kSeconds * 1s;
  const std::vector<Cut> less_audio = with_late_audio(stream, end - 1s, end - 400ms);
  Bytes less_video;
  for (int pictures = 0; const TsPacket packet : ts_packets(stream)) {
    pictures += packet.pid() == kVideoPid && packet.starts_unit() ? 1 : 0;
    if (packet.pid() != kVideoPid || pictures < kSeconds * kGop - 2)
      std::ranges::copy(packet.bytes(), std::back_inserter(less_video));
  }
  for (const bool is_published : {true, false}) {
    Servers servers;
    servers.act(is_published ? cuts_of(less_video) : less_audio);
    servers.stand_by(is_published ? less_audio : cuts_of(less_video));
    const Servers::Export result = servers.exported();
    EXPECT_FALSE(result.fails);
    EXPECT_EQ(differences(essence_of(result.stream, false), essence_of(stream, false)), "") << is_published;
  }
}

}  // namespace
}  // namespace mixcast::testing
