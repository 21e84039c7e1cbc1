// Any text is refused, or is playlists that can be followed. Any bytes are a segment that can be passed on.
#include "origin/ingest/hls/interleaver.h"
#include "origin/ingest/hls/ledger.h"
#include "origin/ingest/hls/mp4_segment.h"
#include "origin/ingest/hls/track_follower.h"

using namespace mixcast;
using namespace mixcast::ingest::hls;

namespace {

struct Fuzzed : TrackFollower::World {
  Instant now() override { return clock; }
  Result<Playlist> list() override { return parse_playlist(text, Judging::kByEntry); }
  Result<Download> fetch(const Entry& entry, Duration /*target*/, bool /*is_new*/) override {
    if (entry.media.uri.size() % 4 == 0) return fail("it is away");
    return Download{.content = digest_of(entry.media.uri)};
  }
  bool renew() override { return true; }
  void hand_on(std::optional<Download> /*download*/, const Account& account) override {
    MIXCAST_CHECK(Ledger::decode(Ledger{.pages = {{.account = account}}}.encode({}), {}).has_value());
  }
  void lose(const std::string& /*what*/) override {}
  void tell(const std::string& /*news*/) override {}

  std::string text;
  Instant clock;
};

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  const std::string text = "#EXTM3U\n" + std::string{data, data + size};
  const auto lineup =
      parse_master(text).and_then([](const Master& master) { return choose_lineup(master, "own.m3u8", {}); });
  Fuzzed packager;
  TrackFollower follower{packager, "", size % 2 == 0, {}};
  for (const std::size_t length : {text.size() / 2, text.size(), text.size() / 3, text.size() / 3}) {
    packager.text = text.substr(0, length);
    packager.clock = follower.poll() + 3s;
  }
  std::ignore = Ledger::decode({data, size}, {});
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
