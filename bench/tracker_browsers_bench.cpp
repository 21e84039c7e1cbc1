// One tracker process under a crowd of synthetic browsers, each at its own address in 127.0.0.0/8 and 80 ms
// away.
//
//   tracker_browsers_bench [BROWSERS [JOINS_PER_SECOND [TRACKERS]]]
//
// It is one of TRACKERS, whose others are stand-ins with as many browsers each: they send it their copies and
// calls. It wants 8 cores, and 150 kB of memory for each browser.
#include <sys/wait.h>

#include <atomic>
#include <fstream>
#include <future>
#include <queue>

#include "bench/synthetic_browser.h"
#include "bench/tracker_rig.h"
#include "edge/tracker/load.h"

namespace mixcast {
namespace {

using namespace tracking;

constexpr int kCrowdThreads = 4;
constexpr std::uint32_t kFirstClientIp = 0x7f100000;
constexpr std::uint32_t kFirstIpElsewhere = 0x0a000000;
constexpr Duration kRoundTrip = 80ms;
constexpr Duration kHold = 30s;
constexpr Duration kRow = 5s;

struct Trial {
  int browsers = 0;
  int per_second = 0;
  int trackers = 0;
  EventKey key = real_crypto().event_key(fresh_seed());
  Address tracker = free_address();
  Instant start = host_now() + 500ms;
  Instant end = start + from_seconds(1.0 * browsers / per_second) + kHold;

  [[nodiscard]] double arrived(Instant now) const {
    return std::clamp<double>(to_seconds(now - start) * per_second, 0, browsers);
  }
};

// Since the last row.
struct Counts {
  std::atomic<int> admitted, asked, answered;
  std::atomic<std::int64_t> bytes;  // From the tracker, in whole IP packets.
  std::atomic<std::int64_t> crowd_lag_ms;
} counts;

// One thread's share of the browsers.
class Crowd {
 public:
  Crowd(const Trial& trial, int part) : trial_(trial), first_ip_(kFirstClientIp + (part << 20)) {
    SSL_CTX_set_options(context_.get(), SSL_OP_NO_QUERY_MTU);
    SSL_CTX_set_max_send_fragment(context_.get(), kMaxDatagram);
    SSL_CTX_set1_groups_list(context_.get(), "X25519:P-256:P-384");  // Chromium's.
  }

  // How long each waited for its first candidates.
  std::vector<Duration> run() {
    for (Instant now = host_now(); now < trial_.end; now = host_now()) {
      while (static_cast<double>(tabs_.size()) < trial_.arrived(now) / kCrowdThreads) join(now);
      for (; !timers_.empty() && timers_.top().first <= now; timers_.pop()) {
        if (tabs_[timers_.top().second].timer == timers_.top().first) turn(timers_.top().second, now, true);
      }
      send_due(now);
      if (!receive_some()) std::this_thread::sleep_for(200us);
    }
    return waits_;
  }

 private:
  struct Tab {
    SyntheticBrowser browser;
    Instant timer = kNever;
  };
  struct Delayed {
    Instant due;
    std::uint32_t ip;
    bool aside;
    Bytes bytes;
  };
  using Timer = std::pair<Instant, std::size_t>;

  void join(Instant now) {
    const std::size_t index = tabs_.size();
    const auto ip = static_cast<std::uint32_t>(first_ip_ + index);
    const auto send = [this, ip](ByteView datagram, bool aside) {
      delayed_.push_back({host_now() + kRoundTrip, ip, aside, {datagram.begin(), datagram.end()}});
    };
    const auto admitted = [this, index](Duration waited) {
      waits_[index] = waited;
      ++counts.admitted;
    };
    tabs_.push_back(
        {{now, context_.get(), trial_.key.channel, trial_.tracker, PeerId{ip}, {send, admitted}}});
    waits_.push_back(Duration::max());
    turn(index, now, false);
  }

  void turn(std::size_t index, Instant now, bool timed) {
    Tab& tab = tabs_[index];
    const Instant next = std::max(tab.browser.turn(now), now + 1ms);
    if (timed || next < tab.timer) timers_.emplace(tab.timer = next, index);
  }

  void send_due(Instant now) {
    for (; !delayed_.empty() && delayed_.front().due <= now; delayed_.pop_front()) {
      Delayed& each = delayed_.front();
      (each.aside ? aside_ : socket_).send(each.ip, trial_.tracker, each.bytes);
      counts.asked += each.aside;
      if ((now - each.due) / 1ms > counts.crowd_lag_ms) counts.crowd_lag_ms = (now - each.due) / 1ms;
    }
  }

  bool receive_some() {
    std::array<std::uint8_t, kMaxDatagram> buffer;
    while (const auto received = aside_.receive(buffer)) {
      ++counts.answered;
      counts.bytes += std::ssize(received->second) + trial_.tracker.header_bytes();
    }
    for (int i = 0; i < 256; ++i) {
      const auto received = socket_.receive(buffer);
      if (!received) return false;
      if (received->first - first_ip_ >= tabs_.size()) continue;  // For an earlier owner of the port.
      counts.bytes += std::ssize(received->second) + trial_.tracker.header_bytes();
      tabs_[received->first - first_ip_].browser.handle_datagram(host_now(), received->second);
      turn(received->first - first_ip_, host_now(), false);
    }
    return true;
  }

  const Trial& trial_;
  std::uint32_t first_ip_;
  std::shared_ptr<SSL_CTX> context_{SSL_CTX_new(DTLS_client_method()), SSL_CTX_free};
  ManyAddressSocket socket_;
  ManyAddressSocket aside_;
  std::deque<Tab> tabs_;
  std::vector<Duration> waits_;
  std::deque<Delayed> delayed_;
  std::priority_queue<Timer, std::vector<Timer>, std::greater<>> timers_;
};

// One socket for all the other trackers. It returns each call as one from the callee, so as many come as go.
class StandIns {
 public:
  explicit StandIns(const Trial& trial) : trial_(trial) {}

  [[nodiscard]] Address address(int number) const {
    return Address::v4(0x7f000001 + number, socket_.local_address().port);
  }

  void run() {
    for (Instant now = host_now(); now < trial_.end; now = host_now()) {
      for (auto some = socket_.receive(); !some.empty(); some = socket_.receive()) {
        for (const Datagram& datagram : some) handle(datagram);
      }
      const int audience = static_cast<int>(trial_.arrived(now)) * trial_.trackers;
      for (; secret_ && size_ < trial_.arrived(now) * (trial_.trackers - 1); ++size_) {
        requests_.emplace(now, size_);
        statements_.emplace(now + 1s, size_);
      }
      // A browser asks for candidates as often as its heartbeat is due, and that counts as one.
      repeat(now, requests_, Load::browser_heartbeat(audience), &StandIns::request_of);
      repeat(now, statements_, Load::heartbeat(audience), &StandIns::statement_of);
      socket_.flush();
      std::this_thread::sleep_for(1ms);
    }
  }

 private:
  using Turns = std::multimap<Instant, int>;

  void handle(const Datagram& datagram) {
    auto message = decode(trial_.key.channel, datagram.bytes);
    if (!message || datagram.from.port != trial_.tracker.port) return;
    counts.bytes += std::ssize(datagram.bytes) + datagram.from.header_bytes();
    if (const auto* copy = std::get_if<Copy>(&*message)) secret_ = copy->secret;
    if (const auto* errand = std::get_if<Errand>(&*message)) {
      const rtc::Envelope call = rtc::parse_envelope(errand->message).value();
      send(Errand{errand->secret, call.browser,
                  rtc::write_signal(rtc::Signal::kPassedOn, {errand->browser, call.text})});
    }
  }

  void repeat(Instant now, Turns& turns, Duration period, Copy (StandIns::*copy_of)(int) const) {
    while (!turns.empty() && turns.begin()->first <= now) {
      const int number = turns.extract(turns.begin()).mapped();
      turns.emplace(now + period, number);
      Copy copy = (this->*copy_of)(number);
      copy.secret = *secret_;
      copy.browser = {Address::v4(kFirstIpElsewhere + number, 0).ip, 1, true};
      copy.heartbeat = period;
      send(copy);
    }
  }

  // Its neighbors are far apart in the tracker's tables, as real ones are.
  [[nodiscard]] PeerId neighbor(int number, int i) const {
    return PeerId(kFirstIpElsewhere + (number + i * 7919) % size_);
  }
  [[nodiscard]] Copy request_of(int number) const {
    return {.request = Request{.id = neighbor(number, 0),
                               .round_trip = kRoundTrip,
                               .presence{.receiving = true, .spare_lanes = 4}}};
  }
  [[nodiscard]] Copy statement_of(int number) const {
    Statement statement;
    for (int lane = 0; lane < kLanes; ++lane) statement.sources[lane] = {neighbor(number, 1 + lane), 1};
    for (int i = 1; i <= 16; ++i) statement.dealings.push_back({neighbor(number, i), 100ms});
    return {.statement = statement};
  }
  void send(const Message& message) {
    socket_.queue(trial_.tracker, encode(trial_.key.channel, message, socket_.send_buffer()));
  }

  const Trial& trial_;
  UdpSocket socket_ = UdpSocket::bind(Address::v4(0, 0)).value();
  std::optional<std::uint64_t> secret_;
  int size_ = 0;
  Turns requests_;
  Turns statements_;
};

// Field `number` of a /proc/.../stat, counted from 1.
double stat_field(const std::string& folder, int number) {
  std::ifstream file{folder + "/stat"};
  std::string word;
  while (number-- > 0) file >> word;
  return std::stod(word);
}

double cpu_seconds(const std::string& folder) {
  return (stat_field(folder, 14) + stat_field(folder, 15)) / static_cast<double>(sysconf(_SC_CLK_TCK));
}

// A tracker's work is on one thread. Its others only send. If the crowd lags, this machine was the limit.
void print_rows(const Trial& trial, pid_t tracker) {
  const std::string process = fmt::format("/proc/{}", tracker),
                    thread = fmt::format("{}/task/{}", process, tracker);
  fmt::print("   s  browsers  joins/s  stun_answered  main_thread  cores    MiB  Mbit/s  crowd_lag_ms\n");
  double main_thread = 0, all_threads = 0;
  int browsers = 0;
  for (Instant at = trial.start + kRow; at <= trial.end; at += kRow) {
    std::this_thread::sleep_for(at - host_now());
    const auto rate = [](double& last, double total) {
      return (total - std::exchange(last, total)) / to_seconds(kRow);
    };
    const int admitted = counts.admitted.exchange(0);
    fmt::print("{:4}{:10}{:9}{:14.1f}%{:12.0f}%{:7.1f}{:7.0f}{:8.0f}{:14}\n", (at - trial.start) / 1s,
               browsers += admitted, admitted / (kRow / 1s),
               100.0 * counts.answered.exchange(0) / counts.asked.exchange(0),
               100 * rate(main_thread, cpu_seconds(thread)), rate(all_threads, cpu_seconds(process)),
               stat_field(process, 24) * getpagesize() / (1 << 20),
               counts.bytes.exchange(0) * 8e-6 / to_seconds(kRow), counts.crowd_lag_ms.exchange(0));
  }
}

void run(const Trial& trial) {
  const pid_t tracker = start_tracker(trial.key.channel, trial.tracker);
  fmt::print("{} browsers at {} a second, at each of {} trackers\n", trial.browsers, trial.per_second,
             trial.trackers);
  StandIns stand_ins{trial};
  std::vector trackers{trial.tracker};
  for (int i = 1; i < trial.trackers; ++i) trackers.push_back(stand_ins.address(i));
  auto audience = std::async(std::launch::async, announce, trial.key, trackers, trial.end - host_now());
  const std::jthread siblings{[&] { stand_ins.run(); }};
  std::vector<std::future<std::vector<Duration>>> crowds;
  for (int part = 0; part < kCrowdThreads; ++part)
    crowds.push_back(std::async(std::launch::async, [&, part] { return Crowd{trial, part}.run(); }));
  print_rows(trial, tracker);
  std::vector<Duration> waits;
  for (auto& crowd : crowds) std::ranges::copy(crowd.get(), std::back_inserter(waits));
  print_spread("first_candidates_ms", waits);
  fmt::print("  audience_counted {} of {}\n", audience.get(), trial.browsers * trial.trackers);
  kill(tracker, SIGKILL);
  waitpid(tracker, nullptr, 0);
}

}  // namespace
}  // namespace mixcast

int main(int count, char** words) {
  const auto number = [&](int place, int usual) { return place < count ? std::stoi(words[place]) : usual; };
  mixcast::run({.browsers = number(1, 20'000), .per_second = number(2, 330), .trackers = number(3, 10)});
}
