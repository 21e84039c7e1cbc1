// No name crashes a relay, and no answer a browser, even where every signature holds.
#include "lab/stand_in_crypto.h"
#include "protocol/cdn/names.h"
#include "protocol/mesh/segments/layout.h"

using namespace mixcast;

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  const ByteView bytes{data, size};
  std::ignore = safety::Object::parse(std::string{bytes.begin(), bytes.end()});
  Reader in{bytes};
  const auto body = Body::read({lab::gullible_crypto()}, in);
  MIXCAST_CHECK(!body || std::ranges::equal(body->whole(), bytes.first(size - in.remaining())));
  return 0;
}
