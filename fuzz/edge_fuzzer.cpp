// The text that an edge reads, by the lines of the input: a credential, and the options of an HTTP stream.
// Nothing that the fuzzer can make passes for a credential or a ticket.
#include <sstream>

#include "base/crypto/hex.h"
#include "edge/credential_text.h"
#include "edge/http/stream_site.h"

using namespace mixcast;

extern "C" int LLVMFuzzerTestOneInput(const char* data, std::size_t size) {
  static const EventKey key = real_crypto().event_key({});
  static const auto secrets = ticket::Secrets::of_event(real_crypto(), key, Key{1});
  StreamSite site{key.channel};
  site.set_event(EventState{.beacon = {{.tickets = secrets.public_keys()}}, .secrets = secrets});
  site.set_bandwidth(Rate::kbps(100'000));
  const std::string path = std::string{StreamSite::kRoot} + to_hex(key.channel);

  std::istringstream lines{std::string{data, size}};
  for (std::string line; std::getline(lines, line);) {
    MIXCAST_CHECK(!read_credential(key.channel, line) &&
                  !read_credential(key.channel, "mixcast-edge:" + line));
    MIXCAST_CHECK(site.respond(Instant{1h}, EventTime{1h}, {.path = path, .query = line}).status != 200);
  }
  return 0;
}
