#include "origin/control/notifier.h"

#include <gtest/gtest.h>

namespace mixcast {
namespace {

using enum Advice::Severity;
using Lines = std::vector<std::string>;

Lines lines_of(const std::vector<api::Notification>& news) {
  Lines lines;
  for (const api::Notification& each : news)
    lines.push_back(
        each.data.contains("kind")
            ? fmt::format("{} {} {}", each.type, each.data.value("kind", ""), each.data.value("severity", ""))
            : each.type);
  return lines;
}

TEST(Notifier, TheEncoderIsBlamedOnlyIfNoOtherCauseIsKnown) {
  const auto message_with = [](const Advice& advice) {
    Notifier notifier;
    EXPECT_EQ(lines_of(notifier.weigh({.has_input = true})), Lines{"event.on_air"});
    for (const api::Notification& each : notifier.weigh({.advice = {advice}})) {
      if (each.data.value("kind", "") == "off_air") return each.data.value("message", "");
    }
    return std::string{};
  };
  EXPECT_EQ(message_with({Advice::Topic::kNoFitServer, kFault, "No second disk", "Bring it back."}),
            "Bring it back.");
  EXPECT_EQ(message_with({Advice::Topic::kDisk, kWarning, "Disk nearly full", "Free some room."}),
            "Nothing is being published. Check the encoder.");
}

TEST(Notifier, WaitingForTheFirstVideoIsNoTroubleButLosingItIs) {
  Notifier notifier;
  EXPECT_EQ(lines_of(notifier.weigh({})), Lines{});
  EXPECT_EQ(lines_of(notifier.weigh({.has_input = true})), Lines{"event.on_air"});
  EXPECT_EQ(lines_of(notifier.weigh({.has_input = true})), Lines{});
  EXPECT_EQ(lines_of(notifier.weigh({})), Lines{"trouble.began off_air fault"});
  EXPECT_EQ(lines_of(notifier.weigh({.has_input = true})),
            (Lines{"trouble.ended off_air fault", "event.on_air"}));
}

TEST(Notifier, AHandoverIsToldOnlyByTheSuccessor) {
  Notifier notifier;
  EXPECT_EQ(lines_of(notifier.weigh({.has_input = true, .stands_by = true})), Lines{});
  EXPECT_EQ(lines_of(notifier.weigh({.has_input = true})), Lines{"event.on_air"});
  EXPECT_EQ(lines_of(notifier.weigh({.stands_by = true})), Lines{});
}

TEST(Notifier, TroubleIsToldAgainOnlyWhenItBecomesAFault) {
  Notifier notifier;
  const auto disk = [&](Advice::Severity severity, const char* text) {
    return lines_of(notifier.weigh({.advice = {{Advice::Topic::kDisk, severity, "Disk", text}}}));
  };
  EXPECT_EQ(disk(kTip, "a day left"), Lines{});
  EXPECT_EQ(disk(kWarning, "59 minutes left"), Lines{"trouble.began disk warning"});
  EXPECT_EQ(disk(kWarning, "58 minutes left"), Lines{});
  EXPECT_EQ(disk(kFault, "full"), Lines{"trouble.began disk fault"});
  EXPECT_EQ(lines_of(notifier.close(1)), Lines{"trouble.ended disk fault"});
}

}  // namespace
}  // namespace mixcast
