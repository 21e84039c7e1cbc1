#include "lab/run/pipe_reader.h"

#include <sys/epoll.h>

#include <array>
#include <string>

#include "base/check.h"

namespace mixcast::lab {

PipeReader::PipeReader(RunClock clock)
    : clock_(clock),
      poller_(epoll_create1(EPOLL_CLOEXEC)),
      thread_([this](const std::stop_token& stop) { work(stop); }) {}

void PipeReader::watch(Fd pipe, Sink sink) {
  Source& source = sources_.emplace_back(Source{std::move(pipe), std::move(sink)});
  epoll_event interest{.events = EPOLLIN, .data{.ptr = &source}};
  MIXCAST_CHECK(epoll_ctl(poller_.get(), EPOLL_CTL_ADD, source.pipe.get(), &interest) == 0);
}

void PipeReader::work(const std::stop_token& stop) {
  constexpr int kStopCheckMs = 20;
  make_thread_urgent();
  std::array<epoll_event, 64> ready;
  for (int count = 0; count > 0 || !stop.stop_requested();) {
    count = epoll_wait(poller_.get(), ready.data(), ready.size(), kStopCheckMs);
    for (int i = 0; i < count; ++i) read_from(*static_cast<Source*>(ready[i].data.ptr));
    // Waking us for each line would cost the writers more than this costs the stamps.
    if (count < std::ssize(ready)) std::this_thread::sleep_for(200us);
  }
}

void PipeReader::read_from(Source& source) {
  std::array<char, 1 << 16> chunk;
  const ssize_t size = read(source.pipe.get(), chunk.data(), chunk.size());
  if (size > 0) return source.sink(clock_.now(), {chunk.data(), static_cast<std::size_t>(size)});
  // Closing alone would not do: a child that is being started holds a copy.
  epoll_ctl(poller_.get(), EPOLL_CTL_DEL, source.pipe.get(), nullptr);
  source.pipe = {};
}

PipeReader::Sink by_line(PipeReader::Sink sink) {
  return [sink = std::move(sink), held = std::string{}](Duration at, std::string_view bytes) mutable {
    held += bytes;
    std::size_t begin = 0;
    for (std::size_t end; (end = held.find('\n', begin)) != std::string::npos; begin = end + 1) {
      sink(at, std::string_view{held}.substr(begin, end - begin));
    }
    held.erase(0, begin);
  };
}

}  // namespace mixcast::lab
