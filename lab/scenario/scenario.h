#pragma once

#include <array>
#include <cstdint>
#include <filesystem>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "base/units.h"
#include "lab/hostile/behavior.h"
#include "lab/source/frames.h"

// A scenario file, as docs/scenarios.md describes it. Throughout the lab, a time is a Duration since the
// source started.
namespace mixcast::lab {

template <typename T>
struct Range {
  T low{};
  T high{};
};

struct OriginSpec {
  Rate upload_per_viewer = Rate::kbps(5);
  Rate min_upload = Rate::kbps(10'000);
  double told = 1;  // The origin is told that its uplink is this many times what it is.
  int trackers = 2;
  bool own_tracker = false;  // One more, on the origin's port and line, as `mixcast broadcast` has.
  bool tickets = false;
  int standbys = 0;
};

struct EdgeSpec {
  int count = 0;
  Rate upload_per_viewer;
};

// Strangers who lie to the trackers' ledger.
struct StufferSpec {
  int sites = 0;
  int ports = 1;  // At each site.
  int ids = 1;    // In all. A multiple of the sockets, so that each id keeps to one.
};

struct NetworkSpec {
  std::vector<double> region_shares{0.5, 0.3, 0.2};
  std::vector<std::vector<Duration>> region_rtt{
      {20ms, 70ms, 110ms}, {70ms, 20ms, 150ms}, {110ms, 150ms, 20ms}};
  Duration jitter = 2ms;
  Duration hiccup{};
  Duration hiccup_every = 10s;
  double hiccup_share = 1;
};

enum class NatKind { kNone, kPortRestricted, kSymmetric };
enum class Client { kNative, kBrowser, kPhone };
inline constexpr std::array<std::string_view, 3> kClientNames{"native", "browser", "phone"};

inline constexpr std::array<std::string_view, 3> kNatNames{"none", "port_restricted", "symmetric"};

enum class LanKind { kNone, kOpen, kIsolated };
inline constexpr std::array<std::string_view, 3> kLanNames{"none", "open", "isolated"};

// What lies behind each public address of a class. The rates and the buffer are those of the shared line.
struct LanSpec {
  LanKind kind = LanKind::kNone;
  bool hairpin = false;
  Rate upload = Rate::kbps(1e6);
  Rate download = Rate::kbps(1e6);
  Duration queue = 100ms;
  Rate edge_upload;  // Of an in-house edge at the class's first address. Zero: there is none.
};

struct ViewerClass {
  std::string name = "home";
  double share = 1;
  Range<Rate> upload{Rate::kbps(1000), Rate::kbps(8000)};
  Range<Rate> download{Rate::kbps(20'000), Rate::kbps(100'000)};
  Range<Duration> access{2ms, 15ms};
  Duration queue = 200ms;
  double loss = 0.005;
  double loss_burst = 1;
  Range<Duration> jitter;
  Range<double> reorder;
  Range<double> hiccups_per_min;
  Range<Duration> hiccup{50ms, 500ms};
  Range<Duration> clock_skew;
  NatKind nat = NatKind::kNone;
  int per_address = 1;
  LanSpec lan;
  Client client = Client::kNative;
  Behavior behavior = Behavior::kHonest;
  int max_height = 0;  // 0: no limit.
  bool uploads = true;
  bool udp = true;
  double rtp = 0;    // The share of its browsers that send to others by RTP.
  double cores = 1;  // That a browser can give to the mesh.
  // Of a watch page's two threads.
  double page_pauses_per_min = 0;
  double worker_pauses_per_min = 0;
  Range<Duration> pause{100ms, 400ms};
};

struct AudienceSpec {
  int viewers = 0;
  double initial_share = 1;
  Duration ramp = 20s;
  std::vector<ViewerClass> classes{ViewerClass{}};
};

enum class Action {
  kJoin,
  kLeave,
  kCrash,
  kPause,
  kCut,
  kThrottle,
  kPartition,
  kOriginRestart,
  kTrackerRestart,
  kNarrow,
  kRegionCut,
  kEdgeCrash,
  kEdgeDrain,
  kEdgeAdd,
  // These need a standby.
  kOriginCrash,
  kOriginPause,
  kOriginCut,
  kOriginHandover,
  kEtcdLeaderCrash,
};
inline constexpr std::array<std::string_view, 19> kAllActionNames{"join",
                                                                  "leave",
                                                                  "crash",
                                                                  "pause",
                                                                  "cut",
                                                                  "throttle",
                                                                  "partition",
                                                                  "origin_restart",
                                                                  "tracker_restart",
                                                                  "narrow",
                                                                  "region_cut",
                                                                  "edge_crash",
                                                                  "edge_drain",
                                                                  "edge_add",
                                                                  "origin_crash",
                                                                  "origin_pause",
                                                                  "origin_cut",
                                                                  "origin_handover",
                                                                  "etcd_leader_crash"};
// Those that any scenario can survive, with or without a ladder or a standby.
inline constexpr auto kActionNames =
    std::span{kAllActionNames}.first<static_cast<std::size_t>(Action::kNarrow)>();
constexpr bool concerns_edges(Action action) {
  return action >= Action::kEdgeCrash && action <= Action::kEdgeAdd;
}
constexpr bool concerns_pair(Action action) { return action >= Action::kOriginCrash; }

enum class Disk { kKept, kOld, kEmpty };
inline constexpr std::array<std::string_view, 3> kDiskNames{"kept", "old", "empty"};

// How much earlier an old disk was copied.
inline constexpr Duration kOldDiskAge = 10s;

struct Pick {
  enum Kind { kRandom, kTopUploaders, kOriginFed, kRegion, kClass };
  Kind kind = kRandom;
  int index = 0;  // Of the region or the class.
};

struct EventSpec {
  Duration at = 40s;
  Duration over{};
  Action action = Action::kCrash;
  double share = 0.1;
  Pick pick;
  Range<Duration> lasts{5s, 15s};
  double factor = 0.25;
  Disk disk = Disk::kKept;
  int count = 1;
  Rate narrowed_to;
};

struct Scenario {
  std::string name;
  std::uint64_t seed = 1;
  Duration duration{};
  std::optional<Range<Duration>> overload;
  StreamShape stream;
  OriginSpec origin;
  EdgeSpec edges;
  StufferSpec stuffers;
  NetworkSpec network;
  AudienceSpec audience;
  std::vector<EventSpec> events;
};

inline constexpr std::size_t kMaxRegions = 256;
inline constexpr int kMaxViewers = 10'000'000;

// The edges and their events scale with the audience.
void resize_audience(Scenario& scenario, int viewers);

// An error names the key at fault.
Result<Scenario> parse_scenario(std::string_view toml);
Result<Scenario> load_scenario(const std::filesystem::path& file);

}  // namespace mixcast::lab
