// The body of etcd's answer to a swap.
#include <nlohmann/json.hpp>

#include "origin/failover/host/etcd.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using mixcast::standby::Etcd;
  const std::string text{data, data + size};
  // Also where the entry belongs, a place that the fuzzer would be slow to find.
  for (const std::string& body : {text, R"({"responses":[{},{"response_range":{"kvs":[)" + text + "]}}]}"})
    std::ignore = Etcd::read_answer({size % 8 == 0 ? 503 : 200, body}).map(Etcd::entry_in);
  return 0;
}
