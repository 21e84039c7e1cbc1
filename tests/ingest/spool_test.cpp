#include "origin/ingest/spool.h"

#include <gmock/gmock.h>

#include <csignal>

#include "origin/ingest/stage.h"
#include "platform/os/backlog.h"
#include "platform/os/pipe.h"
#include "tests/support/packets.h"

namespace mixcast::ingest {
namespace {

// For as long as it lives, what is written to that descriptor goes to a pipe.
class Diverted {
 public:
  explicit Diverted(int fd) : fd_(fd), before_(dup(fd)) {
    std::fflush(nullptr);
    dup2(pipe_.writing.get(), fd);
  }
  ~Diverted() { dup2(before_.get(), fd_); }

  [[nodiscard]] int fd() const { return pipe_.reading.get(); }
  [[nodiscard]] std::string read(std::size_t most) const {
    std::string text(most, '\0');
    text.resize(std::max<ssize_t>(::read(fd(), text.data(), most), 0));
    return text;
  }
  void hang_up() { pipe_.reading = {}; }

 private:
  int fd_;
  Fd before_;
  Pipe pipe_ = Pipe::open();
};

TEST(Spool, TheOriginIsToldOfABacklogUntilItsLastByteIsInThePipe) {
  const Bytes video = testing::frame(1000);
  std::size_t unannounced = 0;
  bool announced_after = true;
  {
    const Diverted origin{STDOUT_FILENO};
    std::optional<Spool> spool{InputPlan{}};
    spool->write(video);
    for (std::size_t left = video.size(); left > 0; left -= origin.read(4096).size()) {
      if (!backlog_is_announced(origin.fd())) unannounced += left - unread_bytes(origin.fd());
    }
    spool.reset();
    announced_after = backlog_is_announced(origin.fd());
  }
  EXPECT_EQ(unannounced, 0);
  EXPECT_FALSE(announced_after);
}

// The first line of the log, when so much comes for an origin that does not read.
std::string news_after(std::size_t bytes, std::size_t room) {
  const auto before = std::signal(SIGPIPE, SIG_IGN);
  const Bytes video = testing::frame(1000);
  std::string news;
  {
    Diverted origin{STDOUT_FILENO};
    const Diverted log{STDERR_FILENO};
    std::atomic<bool> over = false;
    Spool spool{{}, room};
    const std::jthread encoder{[&] {
      for (std::size_t sent = 0; sent < bytes && !over; sent += video.size()) spool.write(video);
      tell("all was taken");
    }};
    news = log.read(4096);
    over = true;
    origin.hang_up();
  }
  std::signal(SIGPIPE, before);
  return news;
}

TEST(Spool, ItHasRoomWhileTheMachineHas) {
  constexpr std::size_t kBytes = 320 << 20;
  EXPECT_EQ(news_after(kBytes, spool_room()), "all was taken\n");
}

TEST(Spool, ItSaysWhenItHasNoRoom) {
  EXPECT_THAT(news_after(4 << 20, 1 << 20), ::testing::StartsWith("lost the room"));
}

}  // namespace
}  // namespace mixcast::ingest
