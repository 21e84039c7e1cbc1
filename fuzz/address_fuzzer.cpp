// An address that parses prints as text that parses to the same.
#include "base/address.h"

#include "base/check.h"

using namespace mixcast;

extern "C" int LLVMFuzzerTestOneInput(const char* data, std::size_t size) {
  const auto address = Address::parse({data, size});
  if (address) MIXCAST_CHECK(Address::parse(address->to_string()) == address);
  return 0;
}
