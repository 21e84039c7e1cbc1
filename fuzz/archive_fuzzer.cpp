// A chunk is written, then partly overwritten and perhaps cut short. Nothing is made up, and nothing that
// lies before the damage is lost.
#include <fuzzer/FuzzedDataProvider.h>

#include "archive/archive_chunk.h"
#include "base/random.h"

using namespace mixcast;

namespace {

struct Written {
  Bytes bytes;
  std::vector<Segment> segments;  // Numbered from 0.
  std::vector<std::pair<std::size_t, std::size_t>> commits{
      {0, 0}};  // The bytes and segments so far, after each.
};

// It may look like a record in all but the CRC after the magic, which the fuzzer could learn and so forge.
Bytes some_media(FuzzedDataProvider& input, Random& unforeseeable) {
  Bytes media = input.ConsumeBytes<std::uint8_t>(input.ConsumeIntegralInRange<std::size_t>(0, 64));
  const std::string text{media.begin(), media.end()};
  for (auto at = text.find("MXSG"); at != std::string::npos; at = text.find("MXSG", at + 1)) {
    for (std::size_t i = at + 4; i < std::min(at + 8, media.size()); ++i) media[i] = unforeseeable.next();
  }
  return media;
}

Written write_chunk(FuzzedDataProvider& input, Random unforeseeable) {
  Written written;
  while (input.ConsumeBool()) {
    const std::size_t first = written.segments.size();
    do
      written.segments.push_back(
          {.id = std::ssize(written.segments), .media = some_media(input, unforeseeable)});
    while (input.ConsumeBool());
    const Bytes records = encode_commit(std::span{written.segments}.subspan(first), written.bytes.size());
    written.bytes.insert(written.bytes.end(), records.begin(), records.end());
    written.commits.emplace_back(written.bytes.size(), written.segments.size());
  }
  return written;
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  MIXCAST_CHECK(parse_chunk({data, size}).end <= size);

  FuzzedDataProvider input{data, size};
  Written written = write_chunk(input, Random{std::hash<std::string>{}({data, data + size})});
  const auto damage_at = input.ConsumeIntegralInRange<std::size_t>(0, written.bytes.size());
  // Damage is noise, not forgery: a fuzzer that watches comparisons would learn a record's CRC.
  Random noise{input.ConsumeIntegral<std::uint8_t>()};
  const auto damage_end = input.ConsumeIntegralInRange(damage_at, written.bytes.size());
  const bool zeros = input.ConsumeBool();
  for (std::size_t i = damage_at; i < damage_end; ++i) written.bytes[i] = zeros ? 0 : noise.below(256);
  written.bytes.resize(input.ConsumeIntegralInRange(damage_at, written.bytes.size() + 64));

  const Chunk chunk = parse_chunk(written.bytes);
  for (const Segment& segment : chunk.segments)
    MIXCAST_CHECK(segment.media == written.segments.at(segment.id).media);
  for (const auto& [bytes, segments] : written.commits)
    MIXCAST_CHECK(bytes > damage_at || segments <= chunk.segments.size());
  MIXCAST_CHECK(std::ranges::is_sorted(chunk.segments, {}, &Segment::id));
  return 0;
}
