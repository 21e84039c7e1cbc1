#include "origin/ingest.h"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/wait.h>

#include <condition_variable>

#include "origin/archive/kept/cut_queue.h"
#include "origin/control/advice.h"
#include "platform/os/backlog.h"
#include "tests/roles/ingesting.h"
#include "tests/support/packets.h"
#include "tests/support/scratch.h"

namespace mixcast::testing {
namespace {

using ::testing::HasSubstr;

TEST_F(Ingesting, AMinuteOfInputWaitsForTheOrigin) {
  write(keyframe(3));
  for (int i = 0; i < 600; ++i) write(frame(1));

  EXPECT_EQ(ingest.poll_cut().value().media, keyframe(3));
  for (int i = 0; i < 600; ++i) ASSERT_EQ(ingest.poll_cut().value().media, frame(1));
}

TEST_F(Ingesting, WhatCameBeforeTheFirstKeyframeIsNamedOnce) {
  for (int i = 0; i < 3; ++i) write(join({tables(), counted(frame(1, false, i * 100ms))}));
  write(join({tables(), counted(frame(1, true, 300ms))}));
  EXPECT_THAT(ingest.poll_warning().value_or(""), HasSubstr("3 pictures that came before"));
  write(counted(frame(1, false, 400ms)));
  EXPECT_EQ(ingest.poll_warning(), std::nullopt);
}

TEST_F(Ingesting, LagThatIsPlayedAsLiveIsNamed) {
  announce_clear_line(source.writing.get(), true);
  write(keyframe(1));
  Duration time{};
  for (int i = 0; i < 100; ++i) write(counted(frame(1, false, time += 100ms)));
  EXPECT_EQ(ingest.poll_warning(), std::nullopt);
  EXPECT_FALSE(ingest.flaw(now));
  for (int i = 0; i < 250; ++i) write(counted(frame(1, false, time += 80ms)));
  const std::vector<Advice> advice = advise({.uplink = Rate::kbps(1000), .holdup = ingest.flaw(now)});
  ASSERT_EQ(advice.size(), 1);
  EXPECT_EQ(advice[0].headline, "May be behind live");
  EXPECT_EQ(advice[0].severity, Advice::Severity::kWarning);
  EXPECT_THAT(ingest.poll_warning().value_or(""), HasSubstr("behind the clock"));
  EXPECT_EQ(ingest.poll_warning(), std::nullopt);
}

TEST_F(Ingesting, AStopWaitsForWhatIsQueuedBehindABacklog) {
  // A stop owes nothing to a writer that this machine has held up. Only the writer's own time decides that.
  for (Duration took = 1h; took > 400ms;) {
    source = Pipe::open();
    const Instant began = host_now();
    Ingest stopping{began, source.reading.get()};
    write_all(source.writing.get(), keyframe(300));
    std::jthread queue{[&] {
      std::this_thread::sleep_for(30ms);
      write_all(source.writing.get(), frame(1));
      took = host_now() - began;
    }};
    stopping.catch_up_and_close();
    queue.join();
    std::size_t read = 0;
    while (const auto cut = stopping.poll_cut()) read += cut->size;
    EXPECT_TRUE(took > 400ms || read == keyframe(300).size() + frame(1).size()) << read;
  }
}

TEST_F(Ingesting, AStopReadsAllThatTheWriterHasWritten) {
  Ingest stopping{host_now(), source.reading.get()};
  write_all(source.writing.get(), keyframe(300));
  for (int i = 0; i < 10; ++i) write_all(source.writing.get(), frame(1));
  // It comes only to a stop that waits for it, however long this machine holds either thread up.
  const std::jthread queue{[&](const std::stop_token& over) {
    std::mutex mutex;
    std::unique_lock lock{mutex};
    std::condition_variable_any{}.wait_for(lock, over, 1min, [] { return false; });
    write_all(source.writing.get(), frame(1));
  }};
  stopping.catch_up_and_close();
  std::size_t read = 0;
  while (const auto cut = stopping.poll_cut()) read += cut->size;
  EXPECT_EQ(read, keyframe(300).size() + 10 * frame(1).size()) << "The last frame was not written in time.";
}

TEST_F(Ingesting, ABacklogThatAStopLeavesInThePipeIsALoss) {
  std::vector<Instant> losses;
  ingest.keep_losses([&](Instant after, Instant) { losses.push_back(after); });
  const Instant born = now;
  write(keyframe(3));
  write_all(source.writing.get(), frame(300));
  ingest.close(now);
  EXPECT_THAT(losses, ::testing::ElementsAre(born));
}

TEST_F(Ingesting, ABacklogThatAnEndGivesUpIsOneLoss) {
  int losses = 0;
  ingest.keep_losses([&](Instant, Instant) { ++losses; });
  write(keyframe(3));
  announce_backlog(source.writing.get(), true);
  EXPECT_TRUE(ingest.owes_backlog(now));
  EXPECT_EQ(losses, 0);
  for (const Duration later : {11s, 12s}) EXPECT_FALSE(ingest.owes_backlog(now + later));
  EXPECT_EQ(losses, 1);
}

TEST_F(Ingesting, InputWhoseDateIsInDoubtReachesTheKeeperInTime) {
  std::size_t kept = 0;
  Ingest keeping{now, source.reading.get(), [&](const Cut& cut) { kept += cut.size; }};
  std::deque<std::size_t> sent{0, 0, 0, 0, 0};  // So far, at each of the last frames.
  for (int index = 0; index < 150; ++index) {
    const Bytes picture = index == 0 ? keyframe(1) : counted(frame(1, false, index * 40ms));
    write_all(source.writing.get(), picture);
    ASSERT_TRUE(keeping.advance(now, true));
    sent.push_back(sent.back() + picture.size());
    sent.pop_front();
    for (const Instant until = now + (index == 75 ? 4s : 40ms); now < until;)
      ASSERT_TRUE(keeping.advance(now += 5ms, false));
    ASSERT_GE(kept, sent.front()) << "What was read 0.2 s ago, at frame " << index;
  }
}

TEST_F(Ingesting, AStopSavesMoreOfABacklogThanCanWaitToBePublished) {
  std::size_t saved = 0;
  Ingest stopping{host_now(), source.reading.get(), [&](const Cut& cut) { saved += cut.size; }};
  const Bytes picture = keyframe(300);
  constexpr int kPictures = 700;  // 39 MB.
  announce_backlog(source.writing.get(), true);
  const std::jthread queue{[&] {
    for (int i = 0; i < kPictures; ++i) write_all(source.writing.get(), picture);
    source.writing = {};
  }};
  stopping.save_backlog(host_now() + 2min);
  EXPECT_EQ(saved, kPictures * picture.size());
  for (Bytes rest(picture.size()); read(source.reading.get(), rest.data(), rest.size()) > 0;) continue;
}

TEST_F(Ingesting, AStopReadsTheLittleThatWaitsAndSaysNothing) {
  Ingest stopping{host_now(), source.reading.get()};
  write_all(source.writing.get(), keyframe(3));
  stopping.catch_up_and_close();
  EXPECT_EQ(stopping.poll_cut().value_or(Cut{}).media, keyframe(3));
  EXPECT_EQ(stopping.poll_warning(), std::nullopt);
}

TEST_F(Ingesting, AStopNamesTheBacklogThatItLeaves) {
  announce_backlog(source.writing.get(), true);
  ingest.catch_up_and_close();
  EXPECT_THAT(ingest.poll_warning().value_or(""), HasSubstr("lost input"));
}

TEST_F(Ingesting, AnEndWaitsForABacklogThoughThePipeIsEmptyAtEachLook) {
  write(keyframe(3));
  announce_backlog(source.writing.get(), true);
  for (int i = 0; i < 600; ++i, write(frame(1))) {
    ASSERT_TRUE(ingest.owes_backlog(now));
    ingest.close_once_read(now);
    ASSERT_FALSE(ingest.ended());
  }
  announce_backlog(source.writing.get(), false);
  EXPECT_FALSE(ingest.owes_backlog(now));
  ingest.close_once_read(now);
  EXPECT_TRUE(ingest.ended());
  EXPECT_EQ(ingest.poll_warning(), std::nullopt);
}

TEST_F(Ingesting, AnEndJustAfterAPauseWaitsForTheWriterToWake) {
  write(keyframe(3));
  EXPECT_TRUE(ingest.owes_backlog(now += 3s));
  ingest.close_once_read(now);
  ASSERT_FALSE(ingest.ended());
  const Instant came = now;
  for (int i = 0; i < 5; ++i) write(frame(1));
  EXPECT_GT(ingest.caught_up_at(), came);
  EXPECT_FALSE(ingest.owes_backlog(now));
  ingest.close_once_read(now);
  EXPECT_TRUE(ingest.ended());
  EXPECT_EQ(ingest.poll_warning(), std::nullopt);
}

TEST_F(Ingesting, PausesAfterAnEndPutItOffOnlyByTheirLength) {
  write(keyframe(3));
  int pauses = 0;
  for (; pauses < 20 && ingest.owes_backlog(now += 3s); ++pauses) write(frame(1));
  EXPECT_EQ(pauses, 4);
  EXPECT_EQ(ingest.poll_warning().value_or("").find("lost input"), std::string::npos);
}

// To the kernel, a process that waits for the CPU is as runnable as this one, which spins.
TEST_F(Ingesting, AnEndWaitsForAWriterThatGetsNoCpu) {
  const Bytes last = frame(1);
  const Pipe go = Pipe::open();
  const pid_t writer = fork();
  if (writer == 0) {
    alarm(60);
    announce_writer(source.writing.get());
    while (unread_bytes(go.reading.get()) == 0) continue;
    write_all(source.writing.get(), last);
    _exit(0);
  }
  for (const Instant until = host_now() + 30s; !writer_has_work(source.reading.get()) && host_now() < until;)
    std::this_thread::sleep_for(1ms);
  write(keyframe(3));
  ingest.close_once_read(now += 3s);
  for (int i = 0; i < 50; ++i) {
    EXPECT_TRUE(ingest.owes_backlog(now += 100ms));
    ingest.close_once_read(now);
  }
  EXPECT_FALSE(ingest.ended());

  write_all(go.writing.get(), last);
  waitpid(writer, nullptr, 0);
  ASSERT_TRUE(ingest.advance(now, true));
  ingest.close_once_read(now);
  EXPECT_TRUE(ingest.ended());
  EXPECT_EQ(ingest.poll_cut().value().media, keyframe(3));
  EXPECT_EQ(ingest.poll_cut().value().media, last);
}

TEST_F(Ingesting, AnEncoderThatFallsBehindIsNamed) {
  write(keyframe(3));
  for (int i = 1; i <= 50; ++i) write(frame(1, false, i * 100ms));
  EXPECT_EQ(ingest.poll_warning(), std::nullopt);
  for (int i = 1; i <= 100; ++i) write(frame(1, false, 5s + i * 50ms));
  EXPECT_THAT(ingest.poll_warning().value_or(""), HasSubstr("s late"));
}

TEST_F(Ingesting, AnEndWaitsForAPausedWriterAndNamesOneThatStaysSo) {
  Ingest ending{now, source.reading.get(), {}, [] { return true; }};
  for (int i = 0; i < 90; ++i) ASSERT_TRUE(ending.owes_backlog(now += 100ms));
  EXPECT_FALSE(ending.owes_backlog(now + 2s));
  EXPECT_THAT(ending.poll_warning().value_or(""), HasSubstr("lost input"));
}

TEST_F(Ingesting, AStopJustAfterAPauseWaitsForTheWriterToWake) {
  const Instant began = host_now();
  Ingest{began - 3s, source.reading.get()}.catch_up_and_close();
  EXPECT_GE(host_now() - began, 400ms);
}

TEST_F(Ingesting, AnEndNamesABacklogThatNeverComes) {
  announce_backlog(source.writing.get(), true);
  EXPECT_TRUE(ingest.owes_backlog(now));
  EXPECT_FALSE(ingest.owes_backlog(now + 11s));
  EXPECT_THAT(ingest.poll_warning().value_or(""), HasSubstr("lost input"));
}

TEST_F(Ingesting, ALoneEndWaitsForAnOriginThatHasNoRoomHoweverLong) {
  for (write(keyframe(3)); ingest.interest().fd >= 0;) write(frame(300));
  write(frame(300));
  EXPECT_TRUE(ingest.owes_backlog(now));
  EXPECT_TRUE(ingest.owes_backlog(now + 1h));
}

TEST_F(Ingesting, AllOfABacklogIsBornBeforeItHasCaughtUp) {
  write(keyframe(3));
  EXPECT_EQ(ingest.caught_up_at(), kLongAgo);
  write_all(source.writing.get(), frame(2000));
  ASSERT_TRUE(ingest.advance(now, true));
  ASSERT_TRUE(ingest.advance(now += 100ms, true));
  ingest.close(now);
  while (const auto cut = ingest.poll_cut()) EXPECT_LT(cut->born, ingest.caught_up_at());
  EXPECT_GT(ingest.caught_up_at(), now);
}

TEST_F(Ingesting, BeyondItsBoundTheSourceHasToWait) {
  write(keyframe(3));
  const Bytes large = frame(300);
  std::size_t written = 0;
  for (; ingest.interest().fd >= 0 && written < 64U << 20; written += large.size()) write(large);
  EXPECT_LT(written, 33U << 20);

  EXPECT_EQ(ingest.poll_cut().value().media, keyframe(3));
  while (const auto cut = ingest.poll_cut()) written -= cut->size;
  EXPECT_LE(written, large.size());
  EXPECT_GE(ingest.interest().fd, 0);
}

// The source's clock stands still only while the disk works.
TEST_F(Ingesting, ThreeMinutesOfLiveInputAreReadWhileTheOriginWaits) {
  Scratch scratch;
  KeeperThread keeper{{scratch / ""}};
  CutQueue queue{keeper};
  now = host_now() - 1h;
  Ingest waiting{now, source.reading.get(), std::bind_front(&KeeperThread::add_cut, &keeper)};
  const auto turn = [&](bool waits) {
    std::this_thread::sleep_for(1ms);
    queue.advance(now, waits);
  };
  Bytes input;
  for (const Instant began = now; now - began < 3min;) {
    const Bytes tenth = input.empty() ? keyframe(3) : frame(166);  // 2.5 Mbit/s.
    input.insert(input.end(), tenth.begin(), tenth.end());
    ASSERT_GE(waiting.interest().fd, 0);
    ASSERT_EQ(::write(source.writing.get(), tenth.data(), tenth.size()), std::ssize(tenth));
    ASSERT_TRUE(waiting.advance(now, true) && waiting.advance(now += 100ms, false));
    for (queue.advance(now, true); waiting.has_cut(); queue.add(*waiting.poll_cut())) {
      while (!queue.has_room()) turn(true);
    }
  }
  Bytes published;
  for (; !queue.empty(); turn(false)) {
    while (const auto cut = queue.poll())
      published.insert(published.end(), cut->media.begin(), cut->media.end());
  }
  EXPECT_TRUE(published == input);
}

TEST_F(Ingesting, ABacklogIsCutByItsDatesWithNothingLeftOut) {
  write(keyframe(3));
  for (int i = 0; i < 9; ++i) write(counted(frame(1)));
  while (ingest.has_cut()) std::ignore = ingest.poll_cut();

  const Instant paused = now;
  Bytes backlog;
  for (int i = 0; i < 30; ++i) backlog = join({backlog, counted(frame(1))});
  now += 3s;
  ASSERT_EQ(::write(source.writing.get(), backlog.data(), backlog.size()), std::ssize(backlog));
  ASSERT_TRUE(ingest.advance(now, true));
  close();

  Bytes media;
  while (const auto cut = ingest.poll_cut()) {
    EXPECT_EQ(cut->born, paused + 100ms * (media.size() / kTsPacketBytes));
    EXPECT_LE(cut->size, 10 * kTsPacketBytes);
    media = join({media, cut->media});
  }
  EXPECT_EQ(media, backlog);
}

TEST_F(Ingesting, TheFirstInputIsOldThoughItCameInAPauseJustAfterASleep) {
  const Instant paused = now;
  write_all(source.writing.get(), join({keyframe(3), frame(1)}));
  ASSERT_TRUE(ingest.advance(now += 10s, false));  // As that sleep had found.
  ingest.close_once_read(now);
  close();
  EXPECT_LT(ingest.poll_cut().value().born, paused + 1s);
}

// Without its tables it would be no place to begin, and a pair would record nothing until the next.
TEST_F(Ingesting, TheFirstKeyframeKeepsItsTablesAfterASlowStart) {
  now += 1s;
  write(frame(3));
  write(keyframe(3));
  close();
  const Cut first = ingest.poll_cut().value();
  EXPECT_TRUE(first.keyframe);
  EXPECT_EQ(TsPacket{ByteView{first.media}.first(kTsPacketBytes)}.pid(), kPatPid);
}

TEST_F(Ingesting, AFewBytesOfTextAreNotTs) {
  write({'h', 'i'});
  close();
  EXPECT_THAT(outcome.error(), HasSubstr("not MPEG-TS"));
}

TEST_F(Ingesting, InputWithoutAKeyframeIsAnError) {
  write(join({tables(), frame(5)}));
  close();
  EXPECT_THAT(outcome.error(), HasSubstr("no keyframe"));
}

TEST_F(Ingesting, JunkInAGoodStreamIsSkippedAndCounted) {
  write(join({keyframe(3), noise(5'000, 1), frame(3)}));
  ASSERT_TRUE(outcome);
  EXPECT_THAT(ingest.poll_warning().value_or(""), HasSubstr("left out 5000 bytes"));
  EXPECT_EQ(ingest.poll_cut().value().media, join({keyframe(3), frame(3)}));
}

TEST_F(Ingesting, AReadErrorEndsTheInputAndWhatCameBeforeIsKept) {
  write(keyframe(3));
  ASSERT_GE(dup2(Fd{::open("/", O_RDONLY)}.get(), source.reading.get()), 0);
  outcome = ingest.advance(now, true);
  ASSERT_FALSE(outcome);
  EXPECT_THAT(outcome.error(), HasSubstr("cannot read the input"));
  EXPECT_TRUE(ingest.ended());
  EXPECT_EQ(ingest.poll_cut().value().media, keyframe(3));
}

TEST_F(Ingesting, LostPacketsAreNamedAlsoJustBeforeTheEnd) {
  const auto counted = [](int counter) {
    Bytes bytes = packet(kVideoPid);
    bytes[3] |= counter % 16;
    return bytes;
  };
  write(keyframe(1));
  for (int counter = 1; counter < 40; ++counter) write(counted(counter));
  EXPECT_FALSE(ingest.poll_warning());
  write(counted(47));
  EXPECT_THAT(ingest.poll_warning().value_or(""), HasSubstr("the input has a gap"));
  write(counted(49));
  EXPECT_FALSE(ingest.poll_warning());
  close();
  EXPECT_THAT(ingest.poll_warning().value_or(""), HasSubstr("the input has a gap"));
}

}  // namespace
}  // namespace mixcast::testing
