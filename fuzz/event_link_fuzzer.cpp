// A link that parses prints as text that parses to the same.
#include "host/event_link.h"

#include "base/check.h"

using namespace mixcast;

extern "C" int LLVMFuzzerTestOneInput(const char* data, std::size_t size) {
  // Also between a good beginning and a good end, which the search would take long to find.
  const std::string text{data, size};
  for (const std::string& each : {text, "mixcast://" + text + "/" + std::string(64, 'a')}) {
    const auto link = EventLink::parse(each);
    if (!link) continue;
    const EventLink again = EventLink::parse(link->to_string()).value();
    MIXCAST_CHECK(again.trackers == link->trackers && again.channel == link->channel);
  }
  return 0;
}
