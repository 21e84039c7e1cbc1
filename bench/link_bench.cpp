// What a link costs: sealing and opening one datagram, and a handshake for both sides together.
#include <benchmark/benchmark.h>

#include "lab/stand_in_crypto.h"
#include "protocol/link/links.h"

namespace mixcast {
namespace {

constexpr LinkConfig kViewer{.max_links = 32};

struct Pair {
  explicit Pair(const Crypto& crypto) : caller(crypto, kViewer, {1}), callee(crypto, kViewer, {2}) {}

  bool relay(Links& from, Links& to) {
    const auto transmit = from.poll_transmit(now, buffer);
    if (transmit) deliver(to, transmit->size);
    return transmit.has_value();
  }

  bool deliver(Links& to, std::size_t size) {
    return to.handle_datagram(now, {address, ByteSpan{buffer}.first(size), now}).has_value();
  }

  void connect() {
    now += 1s;
    caller.dial(now, {address, callee.self()});
    while (relay(caller, callee) && relay(callee, caller)) continue;
    link = caller.poll_opened().value().link;
  }

  Links caller;
  Links callee;
  LinkId link = 0;
  Instant now;
  Address address = Address::v4(1, 1);
  std::array<std::uint8_t, kMaxDatagram> buffer{};
};

void seal(benchmark::State& state, const Crypto& crypto) {
  Pair pair{crypto};
  pair.connect();
  for (auto _ : state) benchmark::DoNotOptimize(pair.caller.seal(pair.link, pair.buffer, state.range(0)));
}
BENCHMARK_CAPTURE(seal, real, real_crypto())->Arg(40)->Arg(1200);

void seal_and_open(benchmark::State& state, const Crypto& crypto) {
  Pair pair{crypto};
  pair.connect();
  for (auto _ : state) {
    MIXCAST_CHECK(pair.deliver(pair.callee, pair.caller.seal(pair.link, pair.buffer, state.range(0)).size));
  }
}
BENCHMARK_CAPTURE(seal_and_open, real, real_crypto())->Arg(40)->Arg(1200);
BENCHMARK_CAPTURE(seal_and_open, stand_in, lab::stand_in_crypto())->Arg(1200);

void handshake(benchmark::State& state, const Crypto& crypto) {
  Pair pair{crypto};
  for (auto _ : state) {
    pair.connect();
    pair.caller.close(pair.link);
  }
}
BENCHMARK_CAPTURE(handshake, real, real_crypto());
BENCHMARK_CAPTURE(handshake, stand_in, lab::stand_in_crypto());

}  // namespace
}  // namespace mixcast
