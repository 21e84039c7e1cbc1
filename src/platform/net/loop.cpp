#include "platform/net/loop.h"

#include <sys/prctl.h>

#include <algorithm>

#include "platform/os/stop.h"

namespace mixcast {
namespace {

constexpr std::size_t kMaxOthers = 4;
// Room for all that a batch of requests may cause: a tracker sends a dozen datagrams for one.
constexpr std::size_t kMaxSendsPerTurn = 16 * UdpSocket::kBatch;
// A timer waits for the socket to be read empty, since the answer that it gives up on may be in there.
// Under a flood that never happens.
constexpr Duration kMaxWakeupHold = 10ms;
// A process that is paused in the middle of a turn has composed datagrams for hosts that have since given it
// up. Sent late, they would count on top of its new neighbors, and of theirs.
constexpr Duration kLongestTurn = 1s;

timespec time_until(Instant deadline) {
  const Instant now = host_now();
  const Duration wait = std::clamp(deadline, now, now + 1s) - now;
  return {.tv_sec = wait / 1s, .tv_nsec = (wait % 1s).count() * 1000};
}

}  // namespace

Loop::Loop(UdpSocket& socket, Node& node, const LoopOptions& options)
    : socket_(socket), node_(node), puts_off_stop_(options.puts_off_stop) {
  if (options.send_threads > 0) sender_.emplace(socket, options.send_threads);
  if (!options.batches) return;
  batcher_.emplace();
  prctl(PR_SET_TIMERSLACK, Batcher::kSlack / 1ns);
}

void Loop::turn(Instant deadline, std::span<pollfd> others) {
  const Instant began = host_now();
  const bool readable = sleep(deadline, others);
  slept_ += host_now() - began;
  const std::size_t received = readable ? receive() : 0;
  more_to_read_ = received == UdpSocket::kBatch;
  wake();
  if (stop_requested() && !(puts_off_stop_ && puts_off_stop_())) stop();
  transmit();
}

void Loop::transmit() {
  const Instant now = host_now();
  std::size_t count = 0;
  for (; count < kMaxSendsPerTurn; ++count) {
    const auto transmit = node_.poll_transmit(now, socket_.send_buffer());
    if (host_now() - now > kLongestTurn) {
      socket_.discard();
      more_to_send_ = true;
      return;
    }
    if (!transmit) break;
    const auto source = socket_.source_for(transmit->to);
    sender_ ? sender_->queue(*transmit, socket_.send_buffer(), source)
            : socket_.queue(transmit->to, transmit->size, source);
  }
  sender_ ? sender_->flush() : socket_.flush();
  more_to_send_ = count == kMaxSendsPerTurn;
}

void Loop::stop() {
  if (std::exchange(stopping_, true)) return;
  node_.handle_stop(host_now());
  transmit();
}

// Returns whether the socket is worth reading.
bool Loop::sleep(Instant deadline, std::span<pollfd> others) {
  MIXCAST_CHECK(others.size() <= kMaxOthers);
  if (batcher_ && batcher_->flowing() && !more_to_read_ && !more_to_send_) {
    // While nobody waits on the socket, whoever delivers a datagram has nobody to wake either.
    const timespec timeout = time_until(batcher_->next_turn() - Batcher::kSlack);
    nanosleep(&timeout, nullptr);
    return true;
  }
  std::array<pollfd, 2 + kMaxOthers> fds{{{socket_.fd(), POLLIN}, {stopping_ ? -1 : stop_fd(), POLLIN}}};
  std::ranges::copy(others, fds.begin() + 2);
  const timespec timeout = time_until(more_to_send_ ? kLongAgo : std::min(deadline, node_.next_wakeup()));
  const bool interrupted = ppoll(fds.data(), 2 + others.size(), &timeout, nullptr) < 0;
  std::copy_n(fds.begin() + 2, others.size(), others.begin());
  return interrupted || fds[0].revents != 0;
}

std::size_t Loop::receive() {
  const auto datagrams = socket_.receive();
  const Instant now = host_now();
  if (batcher_) batcher_->note_turn(now, !datagrams.empty());
  for (const Datagram& datagram : datagrams) node_.handle_datagram(now, datagram);
  return datagrams.size();
}

void Loop::wake() {
  const Instant now = host_now();
  const bool due = now >= node_.next_wakeup();
  wakeup_held_since_ = std::min(wakeup_held_since_, now);
  if (due && more_to_read_ && now - wakeup_held_since_ < kMaxWakeupHold) return;
  wakeup_held_since_ = kNever;
  if (due) node_.handle_wakeup(now);
}

}  // namespace mixcast
