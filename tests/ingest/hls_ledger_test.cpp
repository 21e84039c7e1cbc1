#include <gtest/gtest.h>

#include <fstream>

#include "hls_segments.h"
#include "origin/ingest/hls/interleaver.h"
#include "origin/ingest/hls/ledger_file.h"

namespace mixcast::ingest::hls {
namespace {

const Lineup kLineup{
    .tracks = {{.uri = "http://cdn.example/high", .program = 1, .height = 720, .rung_name = "720p"},
               {.uri = "http://cdn.example/low", .program = 2, .height = 360, .rung_name = "360p"}}};

Account account_after(int number) {
  Account account;
  account.add({.sequence = number}, 1);
  return account;
}

// Until `end`, both tracks' segments come by the clock, the lower's `late`. It begins where the ledger
// stands.
Ledger record(const Ledger& ledger, Duration late, Instant begin, Instant end, Bytes& out) {
  Interleaver muxer{kLineup};
  Bookkeeper books{ledger};
  std::array<int, 2> next{};
  for (const int track : {0, 1})
    next[track] =
        ledger.pages[track].account ? static_cast<int>(ledger.pages[track].account->next_number()) : 0;
  for (Instant now = begin; now < end; now += 20ms) {
    for (const std::size_t track : {0, 1}) {
      for (int& number = next[track]; number < 6 && Instant{number * 2s + track * late} <= now; ++number) {
        Download download{.track = track,
                          .bytes = made_up_segment(number * 2s),
                          .content = number + 1U,
                          .duration = 2s,
                          .target = 2s};
        std::ignore = books.pass(now, track, std::move(download), account_after(number), muxer);
      }
    }
    for (const Muxer::Paced& paced : muxer.poll(now))
      out.insert(out.end(), paced.packets.begin(), paced.packets.end());
    books.update(muxer);
  }
  return Ledger::decode(books.ledger().encode({}), {}).value();
}

TEST(HlsLedger, ARestartAtAnyMomentWritesEachFrameOnce) {
  for (const Duration late : {0ms, 700ms, 2500ms}) {
    for (Instant crash{100ms}; crash < Instant{13s}; crash += 730ms) {
      std::array<Bytes, 2> out;
      const Ledger ledger = record(Ledger{}.turned_to(kLineup), late, {}, crash, out[0]);
      record(ledger, late, crash + 1s, Instant{40s}, out[1]);
      for (const auto& [pid, count] :
           {std::pair{0x100, kPictures}, {0x101, kPictures}, {kSoundPid, kSounds}}) {
        std::vector<AccessUnit> frames = frames_of(out[0], pid);
        std::ranges::move(frames_of(out[1], pid), std::back_inserter(frames));
        ASSERT_EQ(frames.size(), 6 * count) << pid << " at " << crash.time_since_epoch().count();
        for (int at = 0; at < 6 * count; ++at) ASSERT_EQ(frames[at].dts, at * 2 * kTsTicksPerSecond / count);
      }
    }
  }
}

TEST(HlsLedger, PicturesThatARestartLeavesWithoutTheirKeyframeAreALoss) {
  const auto resume_after = [](int picture) {
    return Interleaver{kLineup}.add({}, {.bytes = made_up_segment(0s),
                                         .duration = 2s,
                                         .target = 2s,
                                         .resumes = true,
                                         .recorded = {{0x100, picture * 9000}}});
  };
  EXPECT_TRUE(resume_after(17));
  EXPECT_FALSE(resume_after(11));
}

TEST(HlsLedger, ATrackOfAnotherLineupFindsItsPageByAddressOrElseByKind) {
  Ledger ledger = Ledger{}.turned_to(kLineup);
  for (const int track : {0, 1}) ledger.pages[track].account = account_after(track);
  const Ledger turned =
      ledger.turned_to({.tracks = {{.uri = "http://cdn.example/high?new", .program = 1, .height = 1080},
                                   {.uri = "http://cdn.example/2", .program = 2, .height = 720},
                                   {.uri = "http://cdn.example/3", .program = 3, .height = 360}}});
  EXPECT_EQ(turned.pages[0].account, account_after(0));
  EXPECT_EQ(turned.pages[1].account, std::nullopt);
  EXPECT_EQ(turned.pages[2].account, account_after(1));
}

TEST(HlsLedger, ItsFileHasTheNewestWholeOneOrSaysThatItIsDamaged) {
  const Path path = std::filesystem::temp_directory_path() / fmt::format("hls-ledger-{}", getpid());
  EXPECT_EQ(LedgerFile::read(path).value(), std::nullopt);
  for (const std::uint64_t site : {1, 2, 3}) LedgerFile{path}.write({.site = site}, true);
  EXPECT_EQ(LedgerFile::read(path).value().value().site, 3);
  const auto spoil = [&](int at) { std::fstream{path}.seekp(at) << "torn"; };
  spoil((128 << 10) + 22);
  EXPECT_EQ(LedgerFile::read(path).value().value().site, 2);
  spoil(22);
  EXPECT_FALSE(LedgerFile::read(path));
  std::filesystem::remove(path);
}

}  // namespace
}  // namespace mixcast::ingest::hls
