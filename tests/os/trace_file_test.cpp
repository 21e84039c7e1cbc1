#include "platform/os/trace_file.h"

#include <gmock/gmock.h>
#include <sys/stat.h>

#include <nlohmann/json.hpp>

#include "tests/support/scratch.h"

namespace mixcast::testing {
namespace {

using nlohmann::json;

void trace_into(const Path& path, TraceLimits limits, const std::function<void()>& decide) {
  const auto file = TraceFile::open(path, limits).value();
  const TraceScope tracing{file.get()};
  decide();
}

TEST(Trace, EachDecisionIsAJsonLine) {
  const Scratch scratch;
  trace_into(scratch / "trace", {}, [] {
    MIXCAST_TRACE("order.placed", {"lane", 3}, {"urgent", true}, {"age_ms", 120ms}, {"share", 0.5},
                  {"rate_kbps", Rate::kbps(2500)}, {"peer", PeerId{0xbeef}}, {"why", "a \"quote\"\n\xff"});
  });

  json line = json::parse(contents(scratch / "trace"));
  EXPECT_EQ(line.erase("t_ms"), 1);
  EXPECT_EQ(line, json::parse(R"({"what": "order.placed", "lane": 3, "urgent": true, "age_ms": 120,
    "share": 0.5, "rate_kbps": 2500, "peer": "000000000000beef", "why": "a \"quote\"\n\u00ff"})"));
}

TEST(Trace, FieldsAreNotEvaluatedWithoutATracer) {
  int evaluated = 0;
  MIXCAST_TRACE("order.placed", {"lane", ++evaluated});
  EXPECT_EQ(evaluated, 0);
}

TEST(Trace, APipeThatNobodyReadsHoldsNothingUp) {
  const Scratch scratch;
  ASSERT_EQ(mkfifo((scratch / "pipe").c_str(), 0600), 0);
  trace_into(scratch / "pipe", {}, [] {
    for (int i = 0; i < 50'000; ++i) MIXCAST_TRACE("repair.ordered", {"segment", i});
  });
}

TEST(Trace, SaysHowManyLinesItHadNoRoomFor) {
  const Scratch scratch;
  trace_into(scratch / "trace", {.waiting_bytes = 0}, [] { MIXCAST_TRACE("order.placed"); });

  const json line = json::parse(contents(scratch / "trace"));
  EXPECT_EQ(line["what"], "trace.lost");
  EXPECT_EQ(line["lines"], 1);
}

TEST(Trace, AFullFileMakesWayForANewOne) {
  const Scratch scratch;
  trace_into(scratch / "trace", {.file_bytes = 10}, [] { MIXCAST_TRACE("order.placed"); });

  EXPECT_EQ(json::parse(contents(scratch / "trace.1"))["what"], "order.placed");
  EXPECT_THAT(contents(scratch / "trace"), ::testing::IsEmpty());
}

}  // namespace
}  // namespace mixcast::testing
