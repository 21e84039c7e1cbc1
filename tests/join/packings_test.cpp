#include "media/cutter.h"
#include "tests/join/servers.h"
#include "tests/support/packer.h"

namespace mixcast::testing {
namespace {

std::vector<Cut> cuts_of(const Bytes& stream, Duration length) {
  Cutter cutter;
  for (std::int64_t at = 0; const TsPacket packet : ts_packets(stream)) {
    const Instant now{kShowBegins.time_since_epoch() + length * at / std::ssize(stream)};
    cutter.handle_packet(now, now, packet);
    cutter.handle_wakeup(now);
    at += kTsPacketBytes;
  }
  cutter.handle_end();
  std::vector<Cut> cuts;
  while (auto cut = cutter.poll_cut()) cuts.push_back(std::move(*cut));
  return cuts;
}

std::array<std::vector<Bytes>, 2> units_of(const Bytes& stream) {
  std::array<std::vector<Bytes>, 2> tracks;
  for (const AccessUnit& unit : read_units(stream))
    tracks[unit.has_slice ? 0 : 1].emplace_back(unit.bytes.begin() + joiner::slices_begin(unit.bytes),
                                                unit.bytes.end());
  return tracks;
}

class Packings : public ::testing::Test {
 protected:
  // Returns whether the export has named its seam.
  bool take_over(const Packing& one, const Packing& other) {
    const Bytes first = Packer{clip, one}.stream();
    std::vector<Cut> cuts = cuts_of(first, 10s);
    cuts.resize(cuts.size() / 2 + Random{one.seed}.below(cuts.size() / 4));
    Servers servers;
    servers.act(cuts);
    servers.act(cuts_of(Packer{clip, other}.stream(), 10s));
    const Servers::Export result = servers.exported(joiner::Stamps::kContinued);
    const auto got = units_of(result.stream);
    const auto sent = units_of(first);
    EXPECT_TRUE(result.named || got == sent)
        << fmt::format("seed {}: {} of {} pictures, and {} of {} frames of audio", one.seed, got[0].size(),
                       sent[0].size(), got[1].size(), sent[1].size());
    return result.named;
  }

  CodedClip clip = encode_clip("-c:v libx264 -preset veryfast -c:a aac", 10);
};

TEST_F(Packings, AudioThatStraddlesPesPacketsIsJoinedExactly) {
  for (std::uint64_t seed = 0; seed < 20; ++seed) {
    const auto bytes = static_cast<int>(seed);
    EXPECT_FALSE(take_over({.seed = seed, .audio_pes_bytes = 300 + 97 * bytes},
                           {.audio_pes_bytes = 2000 - 83 * bytes, .offset = 500'000}))
        << seed;
  }
}

TEST_F(Packings, AnyTwoAreJoinedExactlyOrNamed) {
  int named = 0;
  for (std::uint64_t seed = 0; seed < 200; ++seed) {
    const Packing one = Packing::draw(seed);
    Packing other = Packing::draw(seed % 4 == 0 ? seed : seed + 1000);
    // These are the encoder's, and not the muxer's.
    other.audio_lead = one.audio_lead;
    if (seed % 10 != 1) other.video_pid = one.video_pid, other.audio_pid = one.audio_pid;
    named += take_over(one, other);
  }
  fmt::print("{} of 200 named\n", named);
}

}  // namespace
}  // namespace mixcast::testing
