// What the disk adds to a segment's age: commits of one frame, at the pace of frames, in $TMPDIR.

#include <benchmark/benchmark.h>

#include <thread>

#include "origin/archive/archive.h"
#include "tests/support/scratch.h"

namespace mixcast {
namespace {

void commit_a_frame(benchmark::State& state) {
  const testing::Scratch scratch;
  Disk disk;
  Archive archive = Archive::open(scratch / "archive", disk).value();
  std::vector<double> ages_ms;
  SegmentId id = 0;
  Instant due = host_now();
  for (auto _ : state) {
    const std::array frame{testing::noise_segment(id, id % 30 == 0 ? 46'000 : 9'200)};
    ++id;
    due += 33ms;
    std::this_thread::sleep_for(due - host_now());
    MIXCAST_CHECK(archive.commit(frame));
    ages_ms.push_back(to_ms(host_now() - due));
    state.SetIterationTime(ages_ms.back() / 1e3);
  }
  std::ranges::sort(ages_ms);
  state.counters["p50_ms"] = ages_ms[ages_ms.size() / 2];
  state.counters["p99_ms"] = ages_ms[ages_ms.size() * 99 / 100];
}

BENCHMARK(commit_a_frame)->Iterations(300)->UseManualTime()->Unit(benchmark::kMillisecond);

}  // namespace
}  // namespace mixcast
