// What anyone may ask of a relay's site, by the lines of the input: HLS and the safety net. With tickets, no
// request that the fuzzer can make gets video.
#include <sstream>

#include "base/crypto/hex.h"
#include "edge/http/hls_site.h"
#include "edge/http/net_site.h"
#include "lab/stand_in_crypto.h"

using namespace mixcast;

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  static const EventKey key = lab::stand_in_crypto().event_key({});
  const Channel channel{lab::stand_in_crypto(), key.channel};
  const bool open = size % 2 == 0;
  Instant now{1h};
  HlsSite hls{key.channel, {}};
  NetSite net{key.channel};
  hls.set_entry({.open = open, .issuer = Key{1}});
  net.set_run(open ? Beacon{} : Beacon{.tickets = ticket::PublicKeys{}});
  for (SegmentId id = 1; id <= 8; ++id) {
    Segment segment{id, EventTime{1h} + id * 600ms, id % 2 == 1, 188, Bytes(188, 0x47)};
    if (segment.keyframe) segment.chunk = ChunkMark{.previous_ms = 1200};
    hls.show(Played{segment});
    net.add(now, Body::sign(channel, key, {.id = id, .size = 188, .keyframe = segment.keyframe}, segment, {}),
            {});
  }

  std::istringstream lines{std::string{data, data + size}};
  for (std::string line; std::getline(lines, line); now += 10ms) {
    const std::size_t mark = std::min(line.find('?'), line.size());
    const http::Request request{.path = line.substr(0, mark),
                                .query = line.substr(std::min(mark + 1, line.size()))};
    const int status = hls.respond(now, EventTime{1h}, request).status;
    // The fuzzer would be slow to guess the folder.
    const std::string path = line.starts_with('/') ? line : fmt::format("{}/{}", to_hex(key.channel), line);
    const int net_status = net.respond(now, std::string{NetSite::kRoot} + path).status;
    MIXCAST_CHECK(open || (status != 200 && net_status != 200));
  }
  return 0;
}
