#include "lab/sweep/random_scenario.h"

#include <fmt/format.h>

#include "base/random.h"
#include "lab/scenario/hosts.h"
#include "lab/sweep/supply.h"

namespace mixcast::lab {
namespace {

constexpr int kRegions = 3;
// Edges are sized by docs/sizing.md: their traffic may take this share of their uplink, and one is spare.
constexpr double kTrafficShare = 0.6;
// Of the lowest rung, for each viewer whom the mesh carries: starts, loans and repairs.
constexpr double kServersShare = 0.3;
// Of every rung, at each edge.
constexpr double kRoots = 2;
constexpr Rate kHighestLowestRung = Rate::kbps(1000);
constexpr Range<Rate> kOnlyRung{Rate::kbps(2500), Rate::kbps(4000)};
// After a bad day's last event, so that promise 3 binds for those whom it hit or brought: 30 s from a late
// start.
constexpr int kAftermathS = 40;

// Writes one candidate. Each line draws at most once: the order in which arguments are evaluated differs
// between compilers.
class Draft {
 public:
  Draft(Random& random, std::uint64_t seed, int viewers, const BadDay& day = {})
      : random_(random), day_(day) {
    if (day_.has_events())
      duration_s_ = std::max(duration_s_, day_.at_s + std::max(day_.upload_gone_s, 10) + kAftermathS);
    line("seed = {}", seed);
    line("duration_s = {}", duration_s_);
    stream();
    origin();
    network();
    audience(viewers);
    for (int count = whole(0, 7); count > 0; --count) event();
    bad_events();
  }

  // It makes the stream the lowest rung. `plain` is what the text says so far.
  void add_edges(const Scenario& plain) {
    const int rungs = day_.one_quality ? 1 : whole(1, 4);
    int all_kbps = 0;
    for (int rung = rungs - 1; rung >= 0; --rung) {
      all_kbps += kbps_ << rung;
      if (rungs > 1)
        line("\n[[stream.rung]]\nname = \"{0}p\"\nheight = {0}\nbitrate_kbps = {1}", 360 + 240 * rung,
             kbps_ << rung);
    }
    if (rungs > 1) replace_line("bitrate_kbps = ", "");
    // A ladder needs a whole number of frames between keyframes.
    replace_line("keyframe_interval_s = 8.3", "keyframe_interval_s = 8\n");
    // Of four to six edges, one is in the region that is cut off.
    const int count = whole(2, 4) + (day_.region_cut ? 2 : 0);
    const int left = count - (day_.region_cut ? 2 : 1);
    replace_line("min_upload_kbps = ",
                 fmt::format("min_upload_kbps = {}\n", all_kbps * (count + 1) * whole(2, 6)));
    Scenario roots_only = plain;
    roots_only.origin.upload_per_viewer = {};
    roots_only.origin.min_upload = wire_rate(plain.stream) * kRoots * left;
    double lacking = std::max(1 - least_supply(roots_only) / kSufficientSupply, 0.0);
    if (random_.chance(0.3) && replace_line("client = \"phone\"", "client = \"phone\"\nudp = false\n"))
      lacking = 1;
    if (replace_line("name = \"hotel\"", "name = \"hotel\"\nudp = false\n"))
      lacking = std::min(lacking + day_.hotel_guests / 100.0, 1.0);
    const double joiners = static_cast<double>(draw_hosts(plain).size()) - first_viewer(plain);
    const double streams =
        std::lerp(kServersShare, 1.0, lacking) * joiners / left + kRoots * all_kbps / kbps_;
    const double traffic_kbps = streams * wire_rate(plain.stream).to_kbps();
    line("\n[edges]\ncount = {}", count);
    line("upload_kbps_per_viewer = {:.0f}",
         std::min(traffic_kbps / kTrafficShare * count / plain.audience.viewers, 1e5));
    edge_events(rungs > 1);
  }

  std::string text;

 private:
  template <typename... Args>
  void line(fmt::format_string<Args...> format, Args&&... args) {
    text += fmt::format(format, std::forward<Args>(args)...) + '\n';
  }
  void range(std::string_view key, double low, double widest) {
    line("{} = [{:.0f}, {:.0f}]", key, low, low * random_.between(1, widest));
  }
  int whole(int low, int high) { return low + static_cast<int>(random_.below(high - low + 1)); }
  template <typename T>
  T one_of(std::initializer_list<T> choices) {
    return choices.begin()[random_.below(choices.size())];
  }

  bool replace_line(std::string_view beginning, std::string_view lines) {
    const std::size_t at = text.find(beginning);
    if (at != std::string::npos) text.replace(at, text.find('\n', at) + 1 - at, lines);
    return at != std::string::npos;
  }

  void edge_events(bool has_ladder) {
    const std::string_view action = one_of({"edge_crash", "edge_crash", "edge_drain", "edge_add"});
    line("\n[[event]]\naction = \"{}\"\nat_s = {:.1f}", action, random_.between(5, duration_s_ - 15));
    if (action == "edge_crash") range("for_s", whole(1, 20), 2);
    if (!has_ladder || random_.chance(0.5)) return;
    line("\n[[event]]\naction = \"narrow\"\nshare = 0.1\nat_s = {:.1f}",
         random_.between(5, duration_s_ - 15));
    line("to_kbps = {}", kbps_ * whole(2, 4));
  }

  void stream() {
    line("\n[stream]\nbitrate_kbps = {}", kbps_);
    line("fps = {}", one_of({24, 30, 30, 60}));
    line("keyframe_interval_s = {}", day_.rare_keyframes ? 4 : one_of({0.5, 1.0, 1.0, 2.0, 2.0, 8.3}));
    line("keyframe_weight = {}", whole(2, 18));
    line("frame_spread = {}", one_of({0.0, 0.5, 1.0}));
    line("swing = {}", one_of({0.0, 0.0, 0.1, 0.2}));
  }

  void origin() {
    line("\n[origin]\nmin_upload_kbps = {}", kbps_ * whole(4, 10));
    line("trackers = {}", trackers_);
    if (day_.crowd == BadDay::Crowd::kBehindOneAddress) line("tickets = true");
  }

  void network() {
    const int near = whole(4, 40);
    const int far = near + whole(0, 80);
    const int farthest = far + whole(0, 120);
    line("\n[network]\nregion_rtt_ms = [[{0}, {1}, {2}], [{1}, {0}, {2}], [{2}, {2}, {0}]]", near, far,
         farthest);
    const char* const usual = "[0.5, 0.3, 0.2]";
    line("region_shares = {}",
         day_.region_cut ? usual : one_of({usual, "[0.1, 0.3, 0.6]", "[0.9, 0.05, 0.05]"}));
    line("jitter_ms = {}", one_of({0, 2, 2, 5, 10}));
  }

  void audience(int viewers) {
    line("\n[audience]\nviewers = {}", viewers);
    line("initial_share = {}", one_of({0.5, 1.0, 1.0}));
    line("ramp_s = {}", whole(2, 15));
    const int percent_usual = 100 - day_.large_screens - day_.hotel_guests;
    int percent_left = 100;
    for (int index = classes_ - 1; index >= 0; --index) {
      const int percent = index == 0 ? percent_left : whole(5, std::min(70, percent_left - 5 * index));
      percent_left -= percent;
      viewer_class(index, percent * percent_usual / 10'000.0);
    }
    if (day_.large_screens > 0) taker_class("screen", day_.large_screens, "browser", 1);
    if (day_.hotel_guests > 0) taker_class("hotel", day_.hotel_guests, "browser", 100);
    if (day_.crowd == BadDay::Crowd::kPhones) taker_class("crowd", 0, "phone", 1);
    if (day_.crowd == BadDay::Crowd::kBehindOneAddress) taker_class("crowd", 0, "browser", 200);
  }

  void taker_class(std::string_view name, int percent, std::string_view client, int per_address) {
    line("\n[[audience.class]]\nname = \"{}\"\nshare = {}", name, percent / 100.0);
    line("client = \"{}\"\nuploads = false\nper_address = {}", client, per_address);
    line("nat = \"{}\"", one_of({"port_restricted", "port_restricted", "symmetric"}));
    if (random_.chance(0.6)) unsteadiness();
  }

  // Class 0 has no NAT, so that everyone has somebody to reach.
  void viewer_class(int index, double share) {
    line("\n[[audience.class]]\nname = \"c{}\"\nshare = {}", index, share);
    upload();
    range("download_kbps", kbps_ * one_of({1.4, 2.4, 3.0, 8.0, 20.0}), 4);
    range("access_ms", whole(1, 20), 3);
    line("queue_ms = {}", one_of({50, 200, 200, 400, 500, 1000}));
    line("loss = {}", one_of({0.0, 0.001, 0.005, 0.01, 0.03}));
    line("loss_burst = {}", one_of({1, 1, 2, 4}));
    line("clock_skew_s = [-{0}, {0}]", one_of({0, 30, 4000}));
    if (random_.chance(0.6)) unsteadiness();
    if (index > 0) client();
  }

  // Most classes give about what they take. Some give next to nothing, and some up to 100 Mbit/s.
  void upload() {
    if (day_.short_of_upload)
      return range("upload_kbps", std::max(kbps_ * random_.between(0.3, 1), 300.0), 2);
    const int kind = whole(0, 5);
    if (kind == 0) return range("upload_kbps", 300, 2.5);
    if (kind <= 2) return range("upload_kbps", whole(10'000, 33'000), 3);
    range("upload_kbps", std::max(kbps_ * random_.between(0.4, 3), 500.0), 6);
  }

  // From the mildest class of scenarios/homes.toml to its worst, and scenarios/jitter.toml.
  void unsteadiness() {
    line("jitter_ms = {}", one_of({"0", "[1, 6]", "[5, 15]", "20"}));
    line("reorder = {}", one_of({0.0, 0.001, 0.002, 0.01}));
    line("hiccups_per_min = {}", one_of({"0", "[0.5, 2]", "[3, 4]", "[2, 6]"}));
    line("hiccup_ms = {}", one_of({"[50, 500]", "[100, 1000]", "[100, 1500]"}));
  }

  // Nobody can dial a browser unannounced, so none counts as an open host.
  void client() {
    const std::string_view client = one_of({"native", "native", "browser", "browser", "phone"});
    line("client = \"{}\"", client);
    const std::string_view kind = one_of(
        {client == "native" ? "none" : "port_restricted", "port_restricted", "port_restricted", "symmetric"});
    line("nat = \"{}\"", kind);
    if (kind != "none") line("per_address = {}", one_of({1, 1, 1, 50, 100}));
  }

  void event() {
    const std::size_t index = random_.below(kActionNames.size());
    const auto action = static_cast<Action>(index);
    line("\n[[event]]\naction = \"{}\"", kActionNames[index]);
    line("at_s = {:.1f}", random_.between(5, duration_s_ - 15));
    if (action != Action::kJoin && action != Action::kLeave && action != Action::kCrash)
      range("for_s", whole(1, 8), 2);
    if (action == Action::kOriginRestart) return line("disk = \"{}\"", kDiskNames[whole(0, 2)]);
    if (action == Action::kTrackerRestart) return line("count = {}", whole(1, trackers_));
    if (action == Action::kThrottle) line("factor = {:.2f}", random_.between(0.25, 0.8));
    line("over_s = {}", one_of({0, 2, 10, 30}));
    line("share = {:.2f}", random_.between(0.02, action == Action::kJoin ? 0.6 : 0.3));
    pick(action);
  }

  void bad_events() {
    const auto begin = [&](std::string_view action) {
      line("\n[[event]]\naction = \"{}\"\nat_s = {}", action, day_.at_s);
    };
    if (day_.region_cut) {
      begin("region_cut");
      line("pick = \"region:2\"\nfor_s = [10, 10]\nover_s = 1");
    }
    if (day_.upload_gone_s > 0) {
      begin("throttle");
      line("share = 1\nfactor = {0:.2f}\nfor_s = [{1}, {1}]", day_.upload_left, day_.upload_gone_s);
    }
    if (day_.crowd == BadDay::Crowd::kNone) return;
    begin("join");
    line("share = {:.2f}\nover_s = {}", day_.crowd_size, day_.crowd_over_s);
    if (day_.crowd != BadDay::Crowd::kAnybody)
      line("pick = \"{}\"", day_.crowd == BadDay::Crowd::kFromAfar ? "region:2" : "class:crowd");
  }

  void pick(Action action) {
    const int kind = whole(0, 5);
    if (kind == 0) line("pick = \"region:{}\"", whole(0, kRegions - 1));
    if (kind == 1) line("pick = \"class:c{}\"", whole(0, classes_ - 1));
    if (kind == 2 && action != Action::kJoin) line("pick = \"{}\"", one_of({"top_uploaders", "origin_fed"}));
  }

  Random& random_;
  BadDay day_;
  int duration_s_ = whole(55, 80);
  int kbps_ = one_of({500, 1000, 2500, 2500, 4000, 6000, 8000});
  int trackers_ = whole(1, 3);
  int classes_ = whole(1, 4);
};

}  // namespace

// The size is drawn once, or the small audiences that the origin feeds alone would crowd out the rest.
std::string random_scenario(std::uint64_t seed, int max_viewers) {
  Random random(Random{seed}.next());
  const double fraction = random.unit();
  const int viewers = 1 + static_cast<int>(fraction * fraction * fraction * max_viewers);
  for (;;) {
    const Draft draft(random, seed, viewers);
    const Scenario scenario = parse_scenario(draft.text).value();
    const double supply = least_supply(scenario);
    if (supply >= kSufficientSupply && least_downlink(scenario) >= kSufficientDownlink)
      return fmt::format("# Upload is at least {:.2f} x the need.\n{}", supply, draft.text);
  }
}

std::string random_edge_scenario(std::uint64_t seed, int max_viewers, const BadDay& day) {
  const Range<Rate> lowest = day.one_quality ? kOnlyRung : Range<Rate>{{}, kHighestLowestRung};
  Random random(Random{~seed}.next());
  const double fraction = random.between(0.2, 1);
  const int viewers = 1 + static_cast<int>(fraction * fraction * max_viewers);
  for (;;) {
    Draft draft(random, seed, viewers, day);
    const Scenario plain = parse_scenario(draft.text).value();
    const bool fits = plain.stream.bitrate >= lowest.low && plain.stream.bitrate <= lowest.high;
    if (!fits || least_downlink(plain) < kSufficientDownlink) continue;
    draft.add_edges(plain);
    return draft.text;
  }
}

}  // namespace mixcast::lab
