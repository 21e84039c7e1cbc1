#include "edge/shard_thread.h"

#include <sys/eventfd.h>

#include "base/crypto/gcm.h"
#include "platform/net/loop.h"
#include "platform/os/stop.h"
#include "protocol/webrtc/gateway.h"
#include "protocol/webrtc/records.h"

namespace mixcast {
namespace {

constexpr Duration kBusyMemory = 1s;
// For a thread that is held up. Older ones could not be played any more.
constexpr std::size_t kMaxWaitingSegments = 1024;

// A DTLS record with one SCTP chunk of 16 bytes. That is a SACK without gaps, which a browser sends for every
// second packet and which tells us nothing, since we never send again. A heartbeat may be as long, but a
// channel that carries statuses needs none.
constexpr std::size_t kBareAcknowledgement = rtc::Records::kOverhead + 12 + 16;
// See UdpSocket::send_in_trains().
constexpr int kLanesForTrains = 20 * wire::kLanes;

Duration thread_cpu_time() {
  timespec clock{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &clock);
  return clock.tv_sec * 1s + clock.tv_nsec / 1000 * 1us;
}

}  // namespace

ShardThread::ShardThread(UdpSocket socket, const ShardConfig& config)
    : socket_(std::move(socket)),
      bell_(eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC)),
      thread_([this, config, tracer = TraceScope::tracer()](const std::stop_token& abandoned) {
        const TraceScope tracing{tracer};
        run(abandoned, config);
      }) {}

void ShardThread::update(const ShardConditions& conditions) {
  const std::scoped_lock lock{mutex_};
  mail_.conditions = conditions;
  eventfd_write(bell_.get(), 1);
}

void ShardThread::add(const std::shared_ptr<const Body>& body, const std::optional<Signature>& seal) {
  const std::scoped_lock lock{mutex_};
  if (mail_.segments.size() == kMaxWaitingSegments) mail_.segments.pop_front();
  mail_.segments.emplace_back(body, seal);
  eventfd_write(bell_.get(), 1);
}

ShardThread::Status ShardThread::status() {
  const std::scoped_lock lock{mutex_};
  return status_;
}

void ShardThread::run(const std::stop_token& abandoned, const ShardConfig& config) {
  leave_signals_to_others();
  socket_.answer_from_address_asked();
  socket_.ignore(rtc::Records::kApplicationData, kBareAcknowledgement);
  Shard shard{host_now(), server_crypto(), config, fresh_seed()};
  // Twice the viewers, since a channel outlasts its viewer.
  rtc::Gateway gateway{shard, real_crypto(), 2 * config.max_viewers, fresh_seed(),
                       std::bind_front(&Shard::counts_in, &shard)};
  Loop loop{socket_, gateway};
  while (!shard.finished() && (stop_requested() || !abandoned.stop_requested())) {
    std::array<pollfd, 1> bell{{{bell_.get(), POLLIN}}};
    loop.turn(kNever, bell);
    if (eventfd_t rings = 0; bell[0].revents == 0 || eventfd_read(bell_.get(), &rings) != 0) continue;
    read_mail(shard, loop.slept());
    loop.transmit();
  }
}

void ShardThread::read_mail(Shard& shard, Duration slept) {
  std::unique_lock lock{mutex_};
  Mail mail = std::exchange(mail_, {});
  lock.unlock();
  const Instant now = host_now();
  if (mail.conditions) {
    const double elapsed = to_seconds(now - std::exchange(measured_, now));
    const double awake = elapsed - to_seconds(slept - std::exchange(slept_, slept));
    const Duration ran = thread_cpu_time();
    const double memory = std::max(elapsed, to_seconds(kBusyMemory));
    busy_ += (awake - busy_ * elapsed) / memory;
    cpu_ += (to_seconds(ran - std::exchange(ran_, ran)) - cpu_ * elapsed) / memory;
    mail.conditions->busy = busy_;
    mail.conditions->busy_beside = not_waited_for(mail.conditions->busy_beside, busy_ - cpu_);
    shard.update(now, *mail.conditions);
    const ShardStats stats = shard.stats();
    socket_.send_in_trains(stats.lanes >= kLanesForTrains);
    const std::scoped_lock relock{mutex_};
    status_ = {stats, busy_, now, cpu_};
  }
  for (const auto& [body, seal] : mail.segments) shard.add(now, *body, seal);
}

}  // namespace mixcast
