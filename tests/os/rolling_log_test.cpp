#include "platform/os/rolling_log.h"

#include <gmock/gmock.h>

#include <fstream>
#include <future>

#include "tests/support/scratch.h"

namespace mixcast {
namespace {

// A stream whose bytes count up.
class Rolling : public ::testing::Test {
 protected:
  void open(std::size_t inherited = 0) {
    log.emplace(
        folder, inherited, [this] { return untaken.load(); },
        [this](const std::string& why) { failure.set_value(why); });
  }
  void add() { log->add(Bytes{stream.emplace_back(stream.size())}); }
  [[nodiscard]] Bytes logged() const { return LeftLog::read(folder, {}, SIZE_MAX).value_or(LeftLog{}).head; }
  bool adds_until(const std::function<bool()>& holds) {
    for (const Instant limit = host_now() + 1min; host_now() < limit; std::this_thread::sleep_for(50ms)) {
      if (holds()) return true;
      add();
    }
    return false;
  }
  // Which writes all that it has.
  void close() { log.reset(); }

  const testing::Scratch scratch;
  const Path folder = scratch / "";
  std::atomic<std::size_t> untaken = 0;
  std::promise<std::string> failure;
  Bytes stream;
  std::optional<RollingLog> log;
};

TEST_F(Rolling, ItKeepsAllThatItsReaderHasYetToTakeAndThenOnlyTheEnd) {
  untaken = SIZE_MAX;
  open();
  ASSERT_TRUE(adds_until([&] { return std::filesystem::exists(folder / "3.ts"); }));
  EXPECT_TRUE(std::filesystem::exists(folder / "0.ts"));
  untaken = 0;
  ASSERT_TRUE(adds_until([&] { return !std::filesystem::exists(folder / "1.ts"); }));
  close();
  const Bytes end = logged();
  ASSERT_FALSE(end.empty());
  EXPECT_TRUE(std::ranges::equal(end, ByteView{stream}.last(end.size())));
}

TEST_F(Rolling, ASuccessorGoesOnAfterWhatIsThere) {
  for (int run = 0; run < 3; ++run) {
    open(stream.size());
    add();
    close();
  }
  EXPECT_EQ(logged(), stream);
}

TEST_F(Rolling, ATailStandsUntilTheStreamGoesOn) {
  open();
  for (const Bytes& tail : {Bytes{200, 201}, Bytes{202}}) {
    add();
    log->set_tail(tail);
    Bytes both = stream;
    both.insert(both.end(), tail.begin(), tail.end());
    for (const Instant limit = host_now() + 1min; logged() != both;) ASSERT_LT(host_now(), limit);
  }
  add();
  close();
  EXPECT_EQ(logged(), stream);
}

TEST_F(Rolling, AfterAFailedWriteItSaysSoAndHasNoGap) {
  open();
  ASSERT_TRUE(adds_until([&] { return !logged().empty(); }));
  std::filesystem::create_symlink("/dev/full", folder / "1.ts");
  std::future<std::string> told = failure.get_future();
  ASSERT_TRUE(adds_until([&] { return told.wait_for(0s) == std::future_status::ready; }));
  EXPECT_THAT(told.get(), ::testing::HasSubstr("No space left"));
  add();
  close();
  const Bytes end = logged();
  ASSERT_FALSE(end.empty());
  EXPECT_TRUE(std::ranges::equal(end, ByteView{stream}.last(end.size())));
}

TEST_F(Rolling, ItIsShortUntilTheDiskHasTakenABacklog) {
  untaken = SIZE_MAX;
  open();
  ASSERT_TRUE(adds_until([&] { return !logged().empty(); }));
  EXPECT_FALSE(log_is_short(folder));
  std::filesystem::create_symlink("/dev/full", folder / "1.ts");
  ASSERT_TRUE(adds_until([&] { return log_is_short(folder); }));
  std::filesystem::remove(folder / "1.ts");
  close();
  EXPECT_EQ(logged(), stream);
  EXPECT_FALSE(log_is_short(folder));
}

TEST_F(Rolling, WhatItHasOfABacklogStaysWhenItGivesUpOnTheRest) {
  untaken = SIZE_MAX;
  open();
  ASSERT_TRUE(adds_until([&] { return !logged().empty(); }));
  std::filesystem::create_symlink("/dev/full", folder / "1.ts");
  ASSERT_TRUE(adds_until([&] { return log_is_short(folder); }));
  const Bytes had = read_log_file(folder / "0.ts", {}, false).value();
  for (int twice = 0; twice < 2; ++twice) log->add(Bytes(65 << 20));
  close();
  std::filesystem::remove(folder / "1.ts");
  EXPECT_EQ(logged(), had);
  EXPECT_TRUE(log_is_short(folder));
}

TEST_F(Rolling, ItGivesABacklogBack) {
  untaken = SIZE_MAX;
  open();
  ASSERT_TRUE(adds_until([&] { return std::filesystem::exists(folder / "1.ts"); }));
  add();
  EXPECT_EQ(log->fetch(1, stream.size() - 1).value(), Bytes(stream.begin() + 1, stream.end()));
}

TEST_F(Rolling, DamageAnywhereIsAGapAndCostsOnlyItsBlock) {
  const std::array<Bytes, 3> blocks{Bytes(20, 1), Bytes(20, 2), Bytes(20, 3)};
  const LogFormat format{.gap = {255}};
  Bytes sound;
  for (const Bytes& block : blocks) append_log_block(sound, block);
  const auto read = [&](const Bytes& file, bool is_last) {
    std::ofstream{folder / "0.ts"}.write(reinterpret_cast<const char*>(file.data()), std::ssize(file));
    return read_log_file(folder / "0.ts", format, is_last).value();
  };
  const Bytes whole = read(sound, true);
  for (std::size_t at = 0; at < sound.size(); ++at) {
    Bytes file = sound;
    file[at] ^= 0x40;
    Bytes named;
    for (std::size_t index = 0; index < blocks.size(); ++index)
      std::ranges::copy(index == at * blocks.size() / sound.size() ? format.gap : blocks[index],
                        std::back_inserter(named));
    EXPECT_THAT(read(file, true), ::testing::AnyOf(named, whole)) << at;
  }
  sound.resize(sound.size() - 5);
  EXPECT_EQ(read(sound, true), Bytes(whole.begin(), whole.end() - 5))
      << "A crash may cut the last write short.";
  EXPECT_EQ(read(sound, false).back(), 255);
}

}  // namespace
}  // namespace mixcast
