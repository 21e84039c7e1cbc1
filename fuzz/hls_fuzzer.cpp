// Any text is refused, or is playlists that can be followed. Any bytes are a segment that can be passed on.
#include "origin/ingest/hls/cursor.h"
#include "origin/ingest/hls/interleaver.h"
#include "origin/ingest/hls/mp4_segment.h"

using namespace mixcast;
using namespace mixcast::ingest::hls;

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  const std::string text = "#EXTM3U\n" + std::string{data, data + size};
  const auto lineup =
      parse_master(text).and_then([](const Master& master) { return choose_lineup(master, "own.m3u8", {}); });
  Cursor cursor{true};
  for (const std::size_t length : {text.size() / 2, text.size(), text.size() / 3}) {
    const auto playlist = parse_playlist(text.substr(0, length));
    if (!playlist) continue;
    for (const Entry& entry : cursor.review({}, *playlist).entries) cursor.pass(entry);
  }
  Bytes file{data, data + size};
  if (const auto segment = Mp4Segment::read(file)) {
    segment->show_later(file, segment->earliest_showing());
    std::ignore = segment->lacking_in(ByteView{file}.first(size - size % kTsPacketBytes));
  }
  if (!lineup) return 0;
  Interleaver interleaver{*lineup};
  std::ignore = interleaver.add({}, {.bytes = {data, data + size}, .duration = 2s, .target = 2s});
  for (const Muxer::Paced& paced : interleaver.poll(Instant{1min}))
    MIXCAST_CHECK(paced.packets.size() % kTsPacketBytes == 0);
  MIXCAST_CHECK(interleaver.is_empty());
  return 0;
}
