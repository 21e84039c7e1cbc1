// edge_bench [CORES [PHONES [STREAMS]]]: whom does a real `mixcast edge` on so many cores admit, and does it
// serve them? Phones take the whole video by DTLS and SCTP, and streams by HTTPS. All come from one IP
// address, as behind a carrier's NAT. They and the origin run on the other cores that this program may use.
#include <sched.h>
#include <sys/wait.h>

#include <csignal>
#include <thread>

#include "base/crypto/hex.h"
#include "lab/client/real_client.h"
#include "lab/run/process.h"
#include "lab/run/static_site.h"
#include "lab/source/transport_stream.h"
#include "tests/support/scratch.h"

namespace mixcast {
namespace {

constexpr Duration kStartUp = 3s;
constexpr Duration kRamp = 10s;
constexpr Duration kSettling = 8s;
constexpr Duration kMeasured = 10s;
constexpr Duration kTurn = 10ms;
// A viewer whose playout delay grows plays up to 8% slower.
constexpr double kServedShare = 0.9;
constexpr std::uint32_t kCarrier = 0x7f100001;

struct Crowd {
  int cores = 1;
  int phones = 20;
  int streams = 20;
};

// The segments that one fan has played, before and while it is measured.
struct Tally {
  int before = 0;
  int measured = 0;
};

// Moves this thread, and what it starts, to the first `count` of these cores, or else to the others.
int use_cores(const cpu_set_t& allowed, int count, bool first) {
  cpu_set_t chosen{};
  for (int core = 0, seen = 0; core < CPU_SETSIZE; ++core) {
    if (CPU_ISSET(core, &allowed) && (seen++ < count) == first) CPU_SET(core, &chosen);
  }
  MIXCAST_CHECK(sched_setaffinity(0, sizeof chosen, &chosen) == 0);
  return CPU_COUNT(&chosen);
}

// A tracker, an origin with room for little but the edge, and the edge. They have a loopback address of their
// own.
class Servers {
 public:
  Servers() : channel_(lab::output_of({kProgram, "keygen", "--out", scratch_ / "key"})->substr(0, 64)) {
    Pipe input = Pipe::open();
    input_ = std::move(input.writing);
    pids_.push_back(
        lab::spawn({kProgram, "tracker", "--channel", channel_, "--listen", tracker().to_string()}, {})
            .value());
    pids_.push_back(lab::spawn({kProgram, "origin", "--key", scratch_ / "key", "--data", scratch_ / "data",
                                "--listen", at(7001).to_string(), "--tracker", tracker().to_string(),
                                "--upload-kbps", "5000", "--input", "-"},
                               {.input = std::move(input.reading)})
                        .value());
  }
  Servers(const Servers&) = delete;
  ~Servers() {
    for (const pid_t pid : pids_) {
      kill(pid, SIGKILL);
      waitpid(pid, nullptr, 0);
    }
  }

  pid_t start_edge() {
    const http::Certificate certificate = lab::make_certificate(scratch_ / "").value();
    const std::string line =
        lab::output_of({kProgram, "edge-credential", "edge", "--key", scratch_ / "key"}).value();
    return pids_.emplace_back(
        lab::spawn({kProgram, "edge", fmt::format("mixcast://{}/{}", tracker().to_string(), channel_),
                    "--credential", line.substr(0, line.find('\n')), "--upload-kbps", "40000000", "--listen",
                    edge().to_string(), "--web", edge().to_string(), "--metrics", at(9100).to_string(),
                    "--web-cert", certificate.chain, "--web-key", certificate.key},
                   {})
            .value());
  }

  void feed(const std::vector<lab::Frame>& frames, Instant start) const {
    const Bytes stream = lab::render_stream(frames, 1);
    for (const lab::Frame& frame : frames) {
      std::this_thread::sleep_for(start + frame.due - host_now());
      MIXCAST_CHECK(::write(input_.get(), &stream[frame.offset], frame.size) > 0);
    }
  }

  [[nodiscard]] const std::string& channel() const { return channel_; }
  [[nodiscard]] static Address tracker() { return at(7000); }
  [[nodiscard]] static Address edge() { return at(7800); }

 private:
  static constexpr const char* kProgram = MIXCAST_BIN_DIR "/mixcast";
  static Address at(std::uint16_t port) { return Address::v4(0x7f010000 + getpid() % 0x80000, port); }

  testing::Scratch scratch_;
  std::string channel_;
  Fd input_;
  std::vector<pid_t> pids_;
};

// Returns how many segments from the edge it has played.
int play(lab::RealClient& fan) {
  fan.turn();
  int played = 0;
  while (const auto event = fan.poll_event()) played += std::holds_alternative<Played>(*event);
  return fan.lacks_edge() ? 0 : played;
}

// Runs every `stride`th fan from `first` on. Phones and streams arrive mixed.
void watch(const Servers& servers, const Crowd& crowd, Instant start, std::pair<int, int> part,
           std::span<Tally> tallies) {
  const auto [first, stride] = part;
  lab::ClientConfig phone{.secluded = true};
  phone.page.viewer = {
      .channel = *from_hex(servers.channel()), .trackers = {Servers::tracker()}, .max_upload = Rate{}};
  const lab::ClientConfig stream{.page = {phone.page.viewer, Servers::edge(), {Servers::edge()}},
                                 .udp = false};
  const int all = crowd.phones + crowd.streams;
  const Instant measured_from = start + kRamp + kSettling;
  std::deque<lab::RealClient> fans;
  int next = first;
  for (Instant began = host_now(); began < measured_from + kMeasured; began = host_now()) {
    for (; next < all && began >= start + kRamp * next / all; next += stride) {
      const bool is_phone = (next + 1) * crowd.phones / all > next * crowd.phones / all;
      fans.emplace_back(began, UdpSocket::bind(Address::v4(kCarrier, 0)).value(), is_phone ? phone : stream);
    }
    for (std::size_t i = 0; i < fans.size(); ++i) {
      Tally& tally = tallies[first + i * stride];
      (began < measured_from ? tally.before : tally.measured) += play(fans[i]);
    }
    std::this_thread::sleep_for(began + kTurn - host_now());
  }
}

double cpu_seconds(pid_t pid) {
  clockid_t clock{};
  timespec time{};
  MIXCAST_CHECK(clock_getcpuclockid(pid, &clock) == 0 && clock_gettime(clock, &time) == 0);
  return static_cast<double>(time.tv_sec) + static_cast<double>(time.tv_nsec) / 1e9;
}

void run(const Crowd& crowd) {
  cpu_set_t allowed{};
  sched_getaffinity(0, sizeof allowed, &allowed);
  use_cores(allowed, crowd.cores, false);
  Servers servers;
  use_cores(allowed, crowd.cores, true);
  const pid_t edge = servers.start_edge();
  const int threads = use_cores(allowed, crowd.cores, false);

  const Duration length = kStartUp + kRamp + kSettling + kMeasured;
  const auto frames = lab::plan_frames({}, length, 1);
  const Instant start = host_now();
  std::vector<Tally> tallies(crowd.phones + crowd.streams);
  std::vector<std::jthread> crew;
  crew.emplace_back([&] { servers.feed(frames, start); });
  for (int i = 0; i < threads; ++i)
    crew.emplace_back([&, i] { watch(servers, crowd, start + kStartUp, {i, threads}, tallies); });
  std::this_thread::sleep_for(start + length - kMeasured - host_now());
  const std::array before{cpu_seconds(edge), cpu_seconds(getpid())};
  std::this_thread::sleep_for(kMeasured);
  const std::array used{cpu_seconds(edge) - before[0], cpu_seconds(getpid()) - before[1]};
  crew.clear();

  const double due = static_cast<double>(frames.size()) * to_seconds(kMeasured) / to_seconds(length);
  const auto admitted = std::ranges::count_if(tallies, [](const Tally& each) { return each.before > 0; });
  const auto served = std::ranges::count_if(
      tallies, [&](const Tally& each) { return each.before > 0 && each.measured >= kServedShare * due; });
  fmt::print(
      "edge with {} cores, offered {} phones and {} streams: {} began to play, and {} of them played on; it "
      "used {:.2f} cores, and the clients {:.2f} of {}\n",
      crowd.cores, crowd.phones, crowd.streams, admitted, served, used[0] / to_seconds(kMeasured),
      used[1] / to_seconds(kMeasured), threads);
  std::erase_if(tallies, [](const Tally& each) { return each.before == 0; });
  MIXCAST_CHECK(!tallies.empty());
  std::ranges::sort(tallies, {}, &Tally::measured);
  const Tally median = tallies[tallies.size() / 2];
  fmt::print("of the segments that were due, the worst played {:.0f}% and the median {:.0f}%\n",
             100 * tallies.front().measured / due, 100 * median.measured / due);
}

}  // namespace
}  // namespace mixcast

int main(int count, char** words) {
  mixcast::claim_open_files();
  std::signal(SIGPIPE, SIG_IGN);
  mixcast::Crowd crowd;
  if (count > 1) crowd.cores = std::stoi(words[1]);
  if (count > 2) crowd.phones = std::stoi(words[2]);
  if (count > 3) crowd.streams = std::stoi(words[3]);
  mixcast::run(crowd);
}
