// What the origin's side of the input calls a loss, and what it keeps until that is stored.
#include <gmock/gmock.h>
#include <sys/wait.h>

#include <csignal>

#include "media/pes_writer.h"
#include "platform/os/backlog.h"
#include "tests/roles/ingesting.h"
#include "tests/support/packets.h"

namespace mixcast::testing {
namespace {

using ::testing::StartsWith;

class InputLoss : public Ingesting {
 protected:
  InputLoss() {
    ingest.keep_losses([this](Instant, Instant) { ++marks; });
    ingest.keep_early_sound([this](const Cut& cut) { early_sound = join({early_sound, cut.media}); });
  }
  ~InputLoss() override {
    if (writer == 0) return;
    kill(writer, SIGKILL);
    waitpid(writer, nullptr, 0);
  }

  // It is asleep, and has nothing in any socket.
  void start_writer() {
    put_off_roll_call(source.reading.get());
    const Pipe ready = Pipe::open();
    writer = fork();
    if (writer == 0) {
      announce_writer(source.writing.get());
      write_all(ready.writing.get(), Bytes{1});
      for (;;) pause();
    }
    char byte = 0;
    ASSERT_EQ(read(ready.reading.get(), &byte, 1), 1);
    write(join({ConnectionMark{.at = now}.packet(), keyframe(3)}));
  }
  void hold_writer() const {
    kill(writer, SIGSTOP);
    waitpid(writer, nullptr, WUNTRACED);
  }

  // Half a second of AAC.
  Bytes write_sound() {
    Bytes all = tables();
    for (int index = 0; index < 24; ++index) {
      const Bytes adts{0xff, 0xf1, 0x4c, 0x80, 0x01, 0x1f, 0xfc, 0};
      const std::int64_t ticks = 1920 * index;
      append_pes(all, kSoundPid, counter, {0xc0, {.stamps = {{ticks, ticks}}}, adts});
    }
    write(all);
    outcome = ingest.advance(now += 300ms, false);
    return all;
  }

  pid_t writer = 0;
  int marks = 0;
  Bytes early_sound;
};

TEST_F(InputLoss, AnEndThatTheWriterDoesNotConfirmIsOne) {
  start_writer();
  hold_writer();
  EXPECT_TRUE(ingest.owes_backlog(now));
  EXPECT_FALSE(ingest.owes_backlog(now + 11s));
  EXPECT_THAT(ingest.poll_warning().value_or(""), StartsWith("lost input"));
  EXPECT_EQ(marks, 1);
}

TEST_F(InputLoss, SoIsAStop) {
  start_writer();
  hold_writer();
  ingest.save_backlog(host_now());
  EXPECT_THAT(ingest.poll_warning().value_or(""), StartsWith("lost input"));
  EXPECT_EQ(marks, 1);
}

TEST_F(InputLoss, AnEndThatItConfirmsLateIsNone) {
  start_writer();
  hold_writer();
  EXPECT_TRUE(ingest.owes_backlog(now));
  kill(writer, SIGCONT);
  for (const Instant limit = host_now() + 1min; ingest.owes_backlog(now);) ASSERT_LT(host_now(), limit);
  EXPECT_EQ(ingest.poll_warning(), std::nullopt);
  EXPECT_EQ(marks, 0);
}

TEST_F(InputLoss, ABacklogThatAStopLeavesInAPipeIsMarkedAsWellAsLogged) {
  announce_backlog(source.writing.get(), true);
  ingest.catch_up_and_close();
  EXPECT_THAT(ingest.poll_warning().value_or(""), StartsWith("lost input"));
  EXPECT_EQ(marks, 1);
}

TEST_F(InputLoss, AStopKeepsTheSoundFromBeforeAKeyframeThatHasYetToCome) {
  ingest.keep_lone_sound();
  const Bytes sent = write_sound();
  EXPECT_TRUE(doubt_is_announced(source.writing.get())) << "A crash must find it in the log.";
  ingest.save_backlog(host_now());
  EXPECT_EQ(early_sound, sent);
}

TEST_F(InputLoss, WithPartnersNeitherAStopNorAnAdoptionMakesATakeOfSoundAlone) {
  const Bytes sent = write_sound();
  ingest.save_backlog(host_now());
  EXPECT_EQ(early_sound, Bytes{});
  EXPECT_TRUE(RestCutter({}, false).add(sent, true).empty());
  EXPECT_FALSE(RestCutter({}, true).add(sent, true).empty());
}

TEST_F(InputLoss, TheLogKeepsWhatTheDiskHasYetToTake) {
  write(keyframe(3));
  EXPECT_FALSE(doubt_is_announced(source.writing.get()));
  ingest.set_disk_is_behind(true);
  write(frame(1));
  EXPECT_TRUE(doubt_is_announced(source.writing.get()));
}

}  // namespace
}  // namespace mixcast::testing
