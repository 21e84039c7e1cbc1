#pragma once

#include <array>
#include <functional>
#include <map>
#include <set>

#include "base/random.h"
#include "lab/source/frames.h"
#include "origin/archive/high_water.h"
#include "origin/failover/io.h"

// A simulation of an event's origins with their real election, takeover, copying, numbering and trackers.
// The network, etcd, the disks, the encoder and the audience are models. docs/standby.md lists the checks.
namespace mixcast::lab::failover {

// The servers come first.
using Host = int;
inline constexpr Host kMostServers = 3;
inline constexpr Host kEtcd = 3;
inline constexpr Host kAudience = 4;  // And the tracker that stands apart, if there is one.
inline constexpr Host kHosts = 5;

inline constexpr Duration kStep = 5ms;
inline constexpr Duration kFrameTime = 40ms;
inline constexpr Instant kStart{1h};
inline constexpr int kTrackerSeats = 1000;  // Tables for a real audience take long to set up.

inline Address address_of(Host host) { return Address::v4(0x1e000001 + (host << 16), 7700); }
inline Host host_at(const Address& address) { return static_cast<Host>(address.v4_ip() >> 16 & 0xff); }
inline EventTime wall_clock_at(Instant now) { return EventTime{1'800'000'000s + (now - kStart)}; }

// A defect built in on purpose, to show that the checkers notice.
enum class Sabotage { kNone, kSameRank, kDiskDropsCopies, kDiskDropsNotes, kDiskHidesAge, kViewerTakesAll };

struct Setup {
  std::uint64_t seed = 0;
  int servers = 2;
  bool own_trackers = true;  // As with `mixcast broadcast`. Otherwise there is one, near the audience.
  bool even_if_unfit = false;
  Duration latency = 5ms;
  Duration disk_time = 5ms;
  Duration stock_time{};              // To read a large archive, at each start.
  Rate copy_rate = Rate::kbps(2000);  // The stream has about 80.
  std::array<Duration, kMostServers> input_lag{};
  Duration length = 2min;  // Of the encoder's stream.
  Duration keyframe_interval = 1s;
  bool two_encoders = false;      // The second server has one of its own.
  Duration step_back{};           // See Footage.
  std::optional<Duration> delay;  // As --delay-ms.
  Sabotage sabotage = Sabotage::kNone;
  // See run_schedule().
  bool harsh = false;
  bool snapshots = false;

  [[nodiscard]] std::vector<Address> trackers() const {
    if (!own_trackers) return {address_of(kAudience)};
    std::vector<Address> all;
    for (Host host = 0; host < servers; ++host) all.push_back(address_of(host));
    return all;
  }
};

// A frame of input, and when a server read it.
struct Reading {
  int frame = 0;
  Instant born;
  TakeOffset source;
};

struct Disk {
  std::map<SegmentId, Segment> segments;
  std::map<Instant, std::vector<Reading>> input;  // By the process's start. Published or not.
  Notes notes;
  Instant vouched_until = kLongAgo;
  HighWater key_mark;
  SegmentId id = 0;        // A copy has another.
  Instant since = kStart;  // It has had that id. A new folder gets one at its first start.
};

// Which way packets pass.
class Paths {
 public:
  // kCopies is TCP and the datagrams that carry segments, but not the heartbeats.
  enum Protocols { kUdp = 1, kTcp = 2, kBoth = 3, kDetours = 4, kCopies = kTcp | kDetours };

  // Cuts add up, and each is undone by one with `count` -1.
  void cut(Host from, Host to, Protocols protocols, int count) {
    if ((protocols & kUdp) != 0) udp_[from][to] += count;
    if ((protocols & kTcp) != 0) tcp_[from][to] += count;
    if ((protocols & kDetours) != 0) detours_[from][to] += count;
  }
  [[nodiscard]] bool udp(Host from, Host to) const { return udp_[from][to] == 0; }
  [[nodiscard]] bool detours(Host from, Host to) const { return detours_[from][to] == 0; }
  [[nodiscard]] bool udp_both_ways(Host one, Host other) const { return udp(one, other) && udp(other, one); }
  [[nodiscard]] bool tcp(Host one, Host other) const {
    return tcp_[one][other] == 0 && tcp_[other][one] == 0;
  }

 private:
  std::array<std::array<int, kHosts>, kHosts> udp_{};
  std::array<std::array<int, kHosts>, kHosts> tcp_{};
  std::array<std::array<int, kHosts>, kHosts> detours_{};
};

// One key of etcd, with compare-and-swap.
struct Etcd {
  standby::Record record;
  int down = 0;
  int electing = 0;  // It answers nobody, but what it has been asked to write may still be written later.
  std::vector<standby::EtcdCall> unanswered;  // While it was down.
  std::map<Term, SegmentId> alone_from;  // As last written in each term, even if it has been forgotten since.

  standby::Record serve(const standby::EtcdCall& call) {
    if (call.swap.revision == record.revision && call.seen == record) {
      record = call.swap;
      ++record.revision;
      alone_from[record.term] = record.alone_from;
    }
    return record;
  }
};

// Virtual time, and what is to happen in it.
class Agenda {
 public:
  [[nodiscard]] Instant now() const { return now_; }
  void after(Duration delay, std::function<void()> action) {
    actions_.emplace(now_ + delay, std::move(action));
  }
  // As if all had stood still.
  void skip(Duration span) { now_ += span; }
  void step() {
    for (now_ += kStep; !actions_.empty() && actions_.begin()->first <= now_;)
      actions_.extract(actions_.begin()).mapped()();
  }

 private:
  Instant now_ = kStart;
  std::multimap<Instant, std::function<void()>> actions_;
};

}  // namespace mixcast::lab::failover
