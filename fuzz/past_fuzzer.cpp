// No name or file of the past crashes an edge, even where the signature holds.
#include "edge/past/format.h"

using namespace mixcast;

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  static const EventKey key = real_crypto().event_key({});
  static const past::SliceName name{"1", "r0", 1};
  const std::string text{data, data + size};
  const auto parsed = past::SliceName::parse(text);
  MIXCAST_CHECK(!parsed || parsed->to_string() == text);
  MIXCAST_CHECK(!past::verify_head(key.channel, text) && !past::verify_slice(key.channel, name, text));
  const auto head = past::verify_head(key.channel, past::sign_index(key, past::kHeadName, {data, size}));
  std::ignore = head && head->covers(name);
  std::ignore = past::verify_slice(key.channel, name, past::sign_index(key, name.to_string(), {data, size}));
  return 0;
}
