// One tracker process, on real sockets and with real cryptography, under a crowd of real TrackerClients.
// Each client has its own address in 127.0.0.0/8. Their knocks are dropped, so that all seem to be behind
// NAT and every candidate costs an introduction.
#include <sys/resource.h>
#include <sys/wait.h>

#include <future>
#include <queue>

#include "bench/tracker_rig.h"
#include "protocol/tracking/client/tracker_client.h"

namespace mixcast {
namespace {

constexpr int kCrowdThreads = 8;
constexpr std::uint32_t kFirstClientIp = 0x7f100000;

struct Trial {
  int joiners = 0;
  int per_second = 0;
  Duration length{};
};

// What one joiner saw. Times count from its start.
struct Outcome {
  Duration first_word = Duration::max();  // Candidates or retry-later.
  Duration introduced = Duration::max();  // The second round trip, with introductions sent.
  std::optional<Duration> told_to_wait;
  std::size_t candidates = 0;  // In the introduced batch.
};

// One thread's share of the joiners.
class Crowd {
 public:
  Crowd(const ChannelId& channel, const Address& tracker, int part)
      : channel_(channel), tracker_(tracker), first_ip_(kFirstClientIp + (part << 20)) {}

  std::vector<Outcome> run(const Trial& trial) {
    const Instant start = host_now();
    for (Instant now = start; now < start + trial.length; now = host_now()) {
      const auto due = std::min<double>(trial.joiners, to_seconds(now - start) * trial.per_second);
      while (static_cast<double>(joiners_.size()) < due / kCrowdThreads) join(now);
      for (; !timers_.empty() && timers_.top().first <= now; timers_.pop()) wake(timers_.top().second, now);
      if (!receive_some()) std::this_thread::sleep_for(100us);
    }
    return outcomes_;
  }

 private:
  struct Joiner {
    TrackerClient client;
    Instant started;
    Instant stated = started;
    Instant timer = kNever;
  };
  using Timer = std::pair<Instant, std::size_t>;

  void join(Instant now) {
    Seed seed{};
    Writer{seed}.u64(first_ip_ + joiners_.size());
    joiners_.push_back(
        {{now, real_crypto(), channel_, {tracker_}, PeerId{first_ip_ + joiners_.size()}, seed}, now});
    outcomes_.emplace_back();
    drive(joiners_.size() - 1, now);
  }

  void wake(std::size_t index, Instant now) {
    if (joiners_[index].timer > now) return;
    joiners_[index].timer = kNever;
    joiners_[index].client.handle_wakeup(now);
    if (now - joiners_[index].stated >= 2s) state(joiners_[index], now);
    drive(index, now + 1us);
  }

  // With each heartbeat: six suppliers, and six receivers.
  void state(Joiner& joiner, Instant now) {
    const Duration period = now - std::exchange(joiner.stated, now);
    tracking::Statement statement;
    for (tracking::Source& source : statement.sources) {
      source = {PeerId{first_ip_ + random_.below(joiners_.size())},
                static_cast<std::uint16_t>(random_.next())};
      statement.dealings.push_back(
          {PeerId{first_ip_ + random_.below(joiners_.size())}, period / tracking::kLanes, 1});
    }
    joiner.client.state(std::move(statement));
  }

  bool receive_some() {
    std::array<std::uint8_t, kMaxDatagram> buffer;
    for (int i = 0; i < 64; ++i) {
      const auto received = socket_.receive(buffer);
      if (!received) return false;
      const std::size_t index = received->first - first_ip_;
      if (index >= joiners_.size()) continue;  // It was meant for an earlier owner of the port.
      const Instant now = host_now();
      note_introduced(index, now, received->second);
      joiners_[index].client.handle_datagram(now, {tracker_, received->second, now});
      drive(index, now);
    }
    return true;
  }

  void note_introduced(std::size_t index, Instant now, ByteView datagram) {
    if (outcomes_[index].introduced != Duration::max()) return;
    const auto message = tracking::decode(channel_, datagram);
    const auto* reply = message ? std::get_if<tracking::Reply>(&*message) : nullptr;
    if (!reply || !reply->proven || !reply->batch) return;
    outcomes_[index].introduced = now - joiners_[index].started;
    outcomes_[index].candidates = reply->batch->candidates.size();
    joiners_[index].client.set_presence({.receiving = true, .spare_lanes = 4});
  }

  void drive(std::size_t index, Instant now) {
    Joiner& joiner = joiners_[index];
    Outcome& outcome = outcomes_[index];
    while (const auto news = joiner.client.poll_news()) {
      outcome.first_word = std::min(outcome.first_word, now - joiner.started);
      const auto* retry = std::get_if<RetryLater>(&*news);
      if (retry && !outcome.told_to_wait) outcome.told_to_wait = retry->after;
    }
    std::array<std::uint8_t, kMaxDatagram> buffer;
    while (const auto transmit = joiner.client.poll_transmit(now, buffer)) {
      if (transmit->to != tracker_) continue;
      socket_.send(first_ip_ + index, tracker_, ByteSpan{buffer}.first(transmit->size));
    }
    if (joiner.client.next_wakeup() >= joiner.timer) return;
    joiner.timer = joiner.client.next_wakeup();
    timers_.emplace(joiner.timer, index);
  }

  ChannelId channel_;
  Address tracker_;
  std::uint32_t first_ip_;
  Random random_{first_ip_};
  ManyAddressSocket socket_;
  std::deque<Joiner> joiners_;
  std::vector<Outcome> outcomes_;
  std::priority_queue<Timer, std::vector<Timer>, std::greater<>> timers_;
};

void print_outcomes(const std::vector<Outcome>& outcomes) {
  std::vector<Duration> first_word, introduced, waits;
  double candidates = 0;
  for (const Outcome& outcome : outcomes) {
    if (!outcome.told_to_wait) candidates += static_cast<double>(outcome.candidates);
    first_word.push_back(outcome.first_word);
    if (outcome.told_to_wait) waits.push_back(*outcome.told_to_wait);
    if (!outcome.told_to_wait) introduced.push_back(outcome.introduced);
  }
  print_spread("first_answer_ms", first_word);
  print_spread("introduced_ms", introduced);
  print_spread("retry_after_ms", waits);
  fmt::print("  introductions_per_joiner {:.1f}\n", candidates / static_cast<double>(introduced.size()));
}

// The tracker is forked first, so that its memory holds none of the crowd's.
void run(const Trial& trial, const EventKey& key, const Address& address, pid_t tracker) {
  fmt::print("{} joiners at {} a second, for {:.0f} s\n", trial.joiners, trial.per_second,
             to_seconds(trial.length));
  auto audience = std::async(std::launch::async, announce, key, std::vector{address}, trial.length + 1s);
  std::this_thread::sleep_for(500ms);
  std::vector<std::future<std::vector<Outcome>>> crowds;
  for (int part = 0; part < kCrowdThreads; ++part) {
    crowds.push_back(std::async(std::launch::async, [&, part] {
      return Crowd{key.channel, address, part}.run(trial);
    }));
  }
  std::vector<Outcome> outcomes;
  for (auto& crowd : crowds) std::ranges::copy(crowd.get(), std::back_inserter(outcomes));
  print_outcomes(outcomes);

  const int held = audience.get();
  rusage usage{};
  kill(tracker, SIGKILL);
  wait4(tracker, nullptr, 0, &usage);
  const auto seconds = [](timeval time) { return time.tv_sec + time.tv_usec / 1e6; };
  fmt::print("  viewers_held {}  tracker_peak_mib {:.0f}  tracker_cpu_s {:.1f} user + {:.1f} system\n", held,
             usage.ru_maxrss / 1024.0, seconds(usage.ru_utime), seconds(usage.ru_stime));
}

}  // namespace
}  // namespace mixcast

int main() {
  using namespace mixcast;
  const EventKey key = real_crypto().event_key(fresh_seed());
  const Address normal = free_address();
  const Address swamped = free_address();
  const pid_t first = start_tracker(key.channel, normal);
  const pid_t second = start_tracker(key.channel, swamped);
  run({.joiners = 200'000, .per_second = 20'000, .length = 12s}, key, normal, first);
  run({.joiners = 160'000, .per_second = 40'000, .length = 6s}, key, swamped, second);
}
