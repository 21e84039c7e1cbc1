#include "tests/join/servers.h"
#include "tests/join/studio.h"

namespace mixcast::testing {
namespace {

constexpr int kSecondVideoPid = 0x102;

// As a muxer would write it that holds the second rung back by so many packets.
Bytes with_second_rung_later(ByteView stream, int packets) {
  std::multimap<int, TsPacket> order;
  for (int at = 0; const TsPacket packet : ts_packets(stream))
    order.emplace(at++ + (packet.pid() == kSecondVideoPid ? packets : 0), packet);
  Bytes all;
  for (const auto& [at, packet] : order) all.insert(all.end(), packet.bytes().begin(), packet.bytes().end());
  return all;
}

std::map<int, std::vector<Bytes>> units_by_pid(ByteView stream) {
  std::map<int, std::vector<Bytes>> tracks;
  for (AccessUnit& unit : read_units(stream)) tracks[unit.pid].push_back(std::move(unit.bytes));
  return tracks;
}

TEST(LadderJoin, EveryRungIsWholeThoughTwoMuxersInterleaveThemDifferently) {
  const Bytes prompt =
      encode({.codecs = "-map 0 -c:v libx264 -s:v:1 128x72 -c:a aac -program st=0:st=1 -program st=2:st=1"});
  const std::array inputs{cuts_of(prompt), cuts_of(with_second_rung_later(prompt, 60))};
  const auto sent = units_by_pid(prompt);
  ASSERT_EQ(sent.at(kSecondVideoPid).size(), kSeconds * kGop);
  for (int dies = 200; dies < 212; ++dies) {
    Servers servers;
    servers.act({inputs[dies % 2].begin(), inputs[dies % 2].begin() + dies});
    servers.act(inputs[1 - dies % 2]);
    const Servers::Export result = servers.exported(joiner::Stamps::kContinued);
    EXPECT_FALSE(result.named) << dies;
    EXPECT_TRUE(units_by_pid(result.stream) == sent) << dies;
  }
}

TEST(LadderJoin, ARungThatEachServerEncodesChangesAtAKeyframe) {
  const auto ladder = [](const std::string& rate) {
    return encode(
        {.codecs =
             "-map 0 -c:v libx264 -s:v:1 128x72 -c:a aac -program st=0:st=1 -program st=2:st=1 -b:v:1 " +
             rate});
  };
  const Bytes one = ladder("100k");
  const Bytes other = ladder("120k");
  const std::vector<Cut> cuts = cuts_of(one);
  for (const int dies : {210, 220}) {
    Servers servers;
    servers.act({cuts.begin(), cuts.begin() + dies});
    servers.act(cuts_of(other));
    const Servers::Export result = servers.exported(joiner::Stamps::kContinued);
    auto expected = units_by_pid(other);
    std::copy_n(units_by_pid(one)[kSecondVideoPid].begin(), 200, expected[kSecondVideoPid].begin());
    EXPECT_FALSE(result.named) << dies;
    EXPECT_TRUE(units_by_pid(result.stream) == expected) << dies;
  }
}

}  // namespace
}  // namespace mixcast::testing
