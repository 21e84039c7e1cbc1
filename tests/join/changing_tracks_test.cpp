// A failover comes just as the encoder changes its audio, and datagrams reach a server out of order.

#include "tests/join/servers.h"
#include "tests/join/studio.h"

namespace mixcast::testing {
namespace {

Bytes remuxed(const Bytes& stream, const std::string& flags) {
  return filter("ffmpeg -v error -analyzeduration 20M -i - -map 0 -c copy " + flags + " -f mpegts -", stream);
}

// The primary dies before each of those pictures in turn.
void expect_whole_failovers(const std::vector<Cut>& primary, const std::vector<Cut>& standby,
                            const Bytes& show, std::pair<int, int> pictures) {
  const auto sent = essence_of(show, false);
  for (int dies = pictures.first; dies < pictures.second; ++dies) {
    Servers servers;
    servers.act({primary.begin(), primary.begin() + dies});
    servers.act(standby);
    const Servers::Export result = servers.exported();
    EXPECT_FALSE(result.fails) << dies;
    EXPECT_EQ(differences(essence_of(result.stream, false), sent), "") << dies;
  }
}

TEST(ChangingTracks, AFailoverAsTheAudioBeginsLosesNothing) {
  const Bytes show =
      encode({.audio = std::string{kNoise} + ",asetpts=PTS+8/TB", .codecs = "-t 12 -c:v libx264 -c:a aac"});
  const std::array inputs{cuts_of(remuxed(show, kPrompt)), cuts_of(remuxed(show, ""))};
  for (int pair = 0; pair < 4; ++pair) {
    SCOPED_TRACE(pair);
    expect_whole_failovers(inputs[pair / 2], inputs[pair % 2], show, {196, 226});
  }
}

TEST(ChangingTracks, AFailoverAsTheAudioChangesItsPidLosesNothing) {
  const Bytes first = encode({.codecs = "-t 8 -c:v libx264 -c:a aac"});
  const Bytes second = encode({.picture = "testsrc=s=160x90:r=25",
                               .audio = "anoisesrc=r=48000:seed=2",
                               .codecs = "-t 8 -c:v libx264 -c:a aac"});
  const auto input = [&](const std::string& flags) {
    std::vector<Cut> cuts = cuts_of(remuxed(first, flags));
    std::ranges::copy(cuts_of(remuxed(second, flags + " -streamid 1:300"), 8s), std::back_inserter(cuts));
    return cuts;
  };
  const std::array inputs{input(kPrompt), input("")};
  for (int pair = 0; pair < 4; ++pair) {
    SCOPED_TRACE(pair);
    expect_whole_failovers(inputs[pair / 2], inputs[pair % 2], bytes_of(inputs[0]), {196, 226});
  }
  SCOPED_TRACE("the standby has only the second encoder");
  expect_whole_failovers(inputs[1], {inputs[1].begin() + 200, inputs[1].end()}, bytes_of(inputs[0]),
                         {200, 226});
}

TEST(Reordering, TheStandbysInputMendsSwappedAndRepeatedDatagrams) {
  constexpr std::ptrdiff_t kDatagram = 7 * kTsPacketBytes;
  const Bytes show = encode({.codecs = "-t 8 -c:v libx264 -b:v 150k -c:a aac"});
  const auto sent = essence_of(show, false);
  for (int round = 0; round < setting("ROUNDS", 120); ++round) {
    Bytes spoilt = show;
    const auto first = spoilt.begin() + (60 + round / 3) * kDatagram;
    if (round % 3 == 2) {
      const Bytes again{first, first + kDatagram};
      spoilt.insert(first + 2 * kDatagram, again.begin(), again.end());
    } else {
      std::rotate(first, first + kDatagram, first + (2 + round % 3) * kDatagram);
    }
    std::vector<Cut> cuts = cuts_of(spoilt);
    for (std::size_t i = 1; i < cuts.size(); ++i) cuts[i].born = std::max(cuts[i].born, cuts[i - 1].born);
    Servers servers;
    servers.act(cuts);
    servers.stand_by(cuts_of(show));
    const Servers::Export result = servers.exported();
    EXPECT_FALSE(result.fails) << round;
    EXPECT_EQ(differences(essence_of(result.stream, false), sent), "") << round;
  }
}

}  // namespace
}  // namespace mixcast::testing
