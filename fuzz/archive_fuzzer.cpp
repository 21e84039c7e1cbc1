// A chunk is written, then partly overwritten and perhaps cut short. Nothing is made up, and nothing that
// lies before the damage is lost.
#include <fuzzer/FuzzedDataProvider.h>

#include "base/random.h"
#include "origin/archive/index.h"

using namespace mixcast;

namespace {

struct Written {
  Bytes bytes;
  std::vector<Segment> segments;  // Numbered from 0.
  std::vector<std::pair<std::size_t, std::size_t>> commits{
      {0, 0}};  // The bytes and segments so far, after each.
};

// Any bytes, or a true record for the very place that the media will have, under a salt that the fuzzer
// picks.
Bytes some_media(FuzzedDataProvider& input, std::size_t offset) {
  Bytes media = input.ConsumeBytes<std::uint8_t>(input.ConsumeIntegralInRange<std::size_t>(0, 64));
  if (!input.ConsumeBool()) return media;
  return encode_commit(std::array{Segment{.media = media}}, Salt{input.ConsumeIntegral<std::uint64_t>()},
                       offset);
}

Written write_chunk(FuzzedDataProvider& input, Salt salt) {
  const std::size_t header = encode_commit(std::array{Segment{}}, salt, 0).size();
  Written written;
  while (input.ConsumeBool()) {
    const std::size_t first = written.segments.size();
    std::size_t offset = written.bytes.size();
    do {
      written.segments.push_back(
          {.id = std::ssize(written.segments), .media = some_media(input, offset + header)});
      offset += header + written.segments.back().media.size();
    } while (input.ConsumeBool());
    const Bytes records =
        encode_commit(std::span{written.segments}.subspan(first), salt, written.bytes.size());
    written.bytes.insert(written.bytes.end(), records.begin(), records.end());
    written.commits.emplace_back(written.bytes.size(), written.segments.size());
  }
  return written;
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  // As on a disk, the salt is drawn anew for each chunk, so what one run learns is of no use in the next.
  const Salt salt{std::hash<std::string>{}({data, data + size})};
  MIXCAST_CHECK(parse_chunk({data, size}, salt).end <= size);
  MIXCAST_CHECK(parse_chunk({data, size}, std::nullopt).end <= size);

  // An entry of the index whose tag is right.
  const Bytes record = encode_commit(std::array{Segment{.media = {data, data + size}}}, Salt{}, 0);
  Bytes entry(4);
  Writer{entry}.u32(record.size());
  entry.insert(entry.end(), record.begin(), record.end());
  MIXCAST_CHECK(parse_index(entry).size() == 1 && parse_index({data, size}).size() <= size);

  FuzzedDataProvider input{data, size};
  Written written = write_chunk(input, salt);
  const auto damage_at = input.ConsumeIntegralInRange<std::size_t>(0, written.bytes.size());
  // Damage is noise, not forgery: a fuzzer that watches comparisons would learn a record's tag.
  Random noise{input.ConsumeIntegral<std::uint8_t>()};
  const auto damage_end = input.ConsumeIntegralInRange(damage_at, written.bytes.size());
  const bool zeros = input.ConsumeBool();
  for (std::size_t i = damage_at; i < damage_end; ++i) written.bytes[i] = zeros ? 0 : noise.below(256);
  written.bytes.resize(input.ConsumeIntegralInRange(damage_at, written.bytes.size() + 64));

  const Chunk chunk = parse_chunk(written.bytes, salt);
  for (const Segment& segment : chunk.segments)
    MIXCAST_CHECK(segment.media == written.segments.at(segment.id).media);
  for (const auto& [bytes, segments] : written.commits)
    MIXCAST_CHECK(bytes > damage_at || segments <= chunk.segments.size());
  MIXCAST_CHECK(std::ranges::is_sorted(chunk.segments, {}, &Segment::id));
  return 0;
}
