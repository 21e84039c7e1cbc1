// A server with a new disk exports while it has only some of its partner's segments.

#include "base/random.h"
#include "tests/join/servers.h"
#include "tests/join/studio.h"

namespace mixcast::testing {
namespace {

std::vector<Bytes> pictures_in(ByteView stream) {
  std::vector<Bytes> pictures;
  for (const AccessUnit& unit : read_units(stream)) {
    const auto slices = static_cast<std::ptrdiff_t>(joiner::slices_begin(unit.bytes));
    if (unit.pid == kVideoPid) pictures.emplace_back(unit.bytes.begin() + slices, unit.bytes.end());
  }
  return pictures;
}

TEST(HalfCopied, TheExportHasItsPicturesOnceAndInOrder) {
  const Bytes show = encode({});
  const std::vector<Bytes> sent = pictures_in(show);
  const auto by_rtmp = [&](int start_s) {
    return filter(
        fmt::format(
            "ffmpeg -v error -i - -c copy {} -output_ts_offset {} -mpegts_transport_stream_id {} -f mpegts -",
            kPrompt, start_s, kRemuxedStreamId),
        show);
  };
  const std::array inputs{by_rtmp(0), by_rtmp(3)};
  Random random{static_cast<std::uint64_t>(setting("SEED", 1))};
  for (int round = 0; round < setting("ROUNDS", 100); ++round) {
    std::vector<Cut> first = cuts_of(round % 2 == 0 ? show : inputs[0]);
    first.resize(200 + random.below(50));
    Servers servers;
    servers.act(first);
    const Duration late = random.between(-900ms, 900ms);
    const std::size_t unheard = random.below(25);
    servers.act(cuts_of(round % 2 == 0 ? show : inputs[1], late), unheard);
    const std::size_t from = first.size() - 150 + random.below(180);
    const std::size_t count = 1 + random.below(200);
    servers.lack_segments(from, count);
    servers.lack_start_of_spares(random.below(3) * random.below(120));
    const Servers::Export result = servers.exported();
    std::vector<std::ptrdiff_t> numbers;
    for (const Bytes& picture : pictures_in(result.stream)) {
      if (const auto found = std::ranges::find(sent, picture); found != sent.end())
        numbers.push_back(found - sent.begin());
    }
    EXPECT_GE(numbers.size(), sent.size() - count - kGop);
    const auto step = std::ranges::adjacent_find(numbers, std::greater_equal{});
    EXPECT_TRUE(step == numbers.end()) << fmt::format("round {}: {} follows {}", round, step[1], step[0]);
  }
}

}  // namespace
}  // namespace mixcast::testing
