// Any text is refused, or is playlists that can be followed. Any bytes are a segment that can be passed on.
#include "origin/ingest/hls/cursor.h"
#include "origin/ingest/hls/interleaver.h"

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
  if (!lineup) return 0;
  Interleaver interleaver{*lineup};
  MIXCAST_CHECK(interleaver.add({}, {.bytes = {data, data + size}, .duration = 2s, .target = 2s}));
  MIXCAST_CHECK(interleaver.poll(Instant{1min}).size() % kTsPacketBytes == 0 && interleaver.is_empty());
  return 0;
}
