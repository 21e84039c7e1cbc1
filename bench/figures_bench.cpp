// What the viewers' reports cost an origin with 45 edges, late in an event.
#include <benchmark/benchmark.h>

#include <nlohmann/json.hpp>

#include "edge/report/chronicle.h"
#include "edge/report/pulse.h"

namespace mixcast {
namespace {

constexpr int kEdges = 45;
constexpr int kSavePeriodS = 5;

void advance(Chronicle::Second& second) {
  ++second.time_s;
  for (tracking::NamedFigures& server : second.servers) {
    for_each_count([](auto& count) { count += 1'000'000; }, server.figures.experience.totals);
    server.figures.experience.heads.playing = 22'222;
  }
}

// An iteration is five seconds of the event: all that is heard, one save, and one look at the report.
void five_seconds(benchmark::State& state) {
  const EventKey key = real_crypto().event_key({});
  Chronicle::Second second{.ladder = {{"1080p"}, {"720p"}, {"480p"}, {"360p"}}};
  for (int i = 0; i < kEdges; ++i)
    second.servers.push_back({"edge-" + std::to_string(i), {.region = "region-" + std::to_string(i % 6)}});
  Chronicle chronicle;
  Pulse pulse;
  for (int i = 0; i < 1150; ++i) {
    advance(second);
    chronicle.note(second);
  }
  std::array<std::uint8_t, kMaxDatagram> buffer;
  const ByteView sent = ByteView{buffer}.first(
      tracking::encode({}, tracking::sign_figures(real_crypto(), key, second.servers[0].figures), buffer));
  for ([[maybe_unused]] auto iteration : state) {
    for (int i = 0; i < kSavePeriodS; ++i) {
      for (int edge = 0; edge < kEdges; ++edge) {
        const auto heard = std::get<tracking::SentFigures>(tracking::decode({}, sent).value());
        MIXCAST_CHECK(tracking::is_authentic(real_crypto(), {.key = key.channel}, heard));
      }
      advance(second);
      pulse.note(Instant{second.time_s * 1s}, second.servers);
      benchmark::DoNotOptimize(std::pair{pulse.describe(), pulse.vitals()});
      chronicle.note(second);
    }
    benchmark::DoNotOptimize(chronicle.stored());
    if (state.range(0) != 0) benchmark::DoNotOptimize(chronicle.describe().dump());
  }
}
BENCHMARK(five_seconds)->ArgName("looks")->Arg(0)->Arg(1)->Iterations(5)->Unit(benchmark::kMillisecond);

}  // namespace
}  // namespace mixcast
