// Any offer is refused, or gets an answer with a section for each of its own.
#include "base/check.h"
#include "origin/ingest/whip/sdp.h"

using namespace mixcast::ingest::whip;

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  const std::string head = "v=0\r\na=fingerprint:sha-256 " + std::string(64, 'a') + "\r\n";
  const std::string text{data, data + size};
  for (const std::string& lead :
       {std::string{}, head, head + "m=video 9 X 96\r\na=rtpmap:96 H264/90000\r\na="}) {
    const auto offer = parse_offer(lead + text);
    if (!offer) continue;
    const std::string answer = write_answer(*offer, {});
    std::size_t sections = 0;
    for (auto at = answer.find("\nm="); at != std::string::npos; at = answer.find("\nm=", at + 1)) ++sections;
    MIXCAST_CHECK(sections == offer->sections.size());
  }
  return 0;
}
