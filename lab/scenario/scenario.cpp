#include "lab/scenario/scenario.h"

#include <algorithm>
#include <cmath>
#include <fstream>
#include <numeric>
#include <sstream>

#include "lab/scenario/section.h"

namespace mixcast::lab {
namespace {

using Bounds = Section::Bounds;
constexpr double kDaySeconds = 86'400;
constexpr Bounds kSeconds{0, kDaySeconds};
constexpr Bounds kMilliseconds{0, 10'000};
constexpr Bounds kKbps{1, 1e8};
constexpr Bounds kShare{0, 1};

bool is_whole(double total_share) { return std::abs(total_share - 1) < 1e-6; }

RungShape read_rung(Section& section, const StreamShape& stream) {
  RungShape rung{.fps = stream.fps};
  section.read("name", rung.info.name);
  section.read("height", rung.info.height, {1, 10'000});
  section.read("bitrate_kbps", rung.bitrate, {10, 100'000});
  section.read("fps", rung.fps, {1, 240});
  section.reject_unknown_keys();
  for (const char* key : {"name", "height", "bitrate_kbps"}) section.require(key);
  if (!is_rung_name(rung.info.name)) section.reject("name", kRungNameRule);
  if (find_rung(stream.ladder(), rung.info.name)) section.reject("name", "is used twice");
  if (!stream.rungs.empty() && rung.bitrate >= stream.rungs.back().bitrate)
    section.reject("bitrate_kbps", "must be below that of the rung before");
  const double frames = rung.fps * to_seconds(stream.keyframe_interval);
  if (std::abs(frames - std::round(frames)) > 1e-3)
    section.reject(
        "fps", "must give a whole number of frames in stream.keyframe_interval_s, so that keyframes line up");
  return rung;
}

void read_stream(Section section, StreamShape& stream) {
  section.read("bitrate_kbps", stream.bitrate, {10, 100'000});
  section.read("fps", stream.fps, {1, 240});
  section.read("keyframe_interval_s", stream.keyframe_interval, {0.001, 60});
  section.read("keyframe_weight", stream.keyframe_weight, {1, 1000});
  section.read("swing", stream.swing, {0, 0.99});
  section.read("frame_spread", stream.frame_spread, {0, 3});
  section.read("constant_rate", stream.constant_rate);
  for (Section& rung : section.tables("rung")) stream.rungs.push_back(read_rung(rung, stream));
  if (stream.rungs.size() == 1 || stream.rungs.size() > kMaxRungs)
    section.reject("rung", "must be given 2 to 7 times");
  for (const char* key : {"bitrate_kbps", "constant_rate"}) {
    if (!stream.rungs.empty() && section.has(key)) section.reject(key, "does not go with stream.rung");
  }
  section.reject_unknown_keys();
}

void read_origin(Section section, OriginSpec& origin) {
  section.read("upload_kbps_per_viewer", origin.upload_per_viewer, {0, 100'000});
  section.read("min_upload_kbps", origin.min_upload, kKbps);
  section.read("told", origin.told, {0.1, 100});
  section.read("own_tracker", origin.own_tracker);
  section.read("trackers", origin.trackers, {origin.own_tracker ? 0.0 : 1.0, 8});
  section.read("tickets", origin.tickets);
  section.read("standbys", origin.standbys, {0, 1});
  section.reject_unknown_keys();
}

// With edges, the only tracker is the origin's own, which refers joiners to them.
void read_edges(Section section, Scenario& scenario) {
  section.read("count", scenario.edges.count, {0, 10'000});
  section.read("upload_kbps_per_viewer", scenario.edges.upload_per_viewer, {0, 100'000});
  section.reject_unknown_keys();
  if (scenario.edges.count == 0) return;
  if (scenario.edges.upload_per_viewer == Rate{}) section.reject("upload_kbps_per_viewer", "must be above 0");
  scenario.origin.trackers = 0;
  scenario.origin.own_tracker = true;
}

void read_stuffers(Section section, StufferSpec& stuffers) {
  section.read("sites", stuffers.sites, {0, 65'536});
  section.read("ports", stuffers.ports, {1, 1000});
  section.read("ids", stuffers.ids, {1, 1e6});
  section.reject_unknown_keys();
}

void read_network(Section section, NetworkSpec& network) {
  section.read("region_shares", network.region_shares, kShare);
  section.read("region_rtt_ms", network.region_rtt, kMilliseconds);
  section.read("jitter_ms", network.jitter, kMilliseconds);
  section.read("hiccup_ms", network.hiccup, kMilliseconds);
  section.read("hiccup_every_s", network.hiccup_every, kSeconds);
  section.read("hiccup_share", network.hiccup_share, kShare);
  section.reject_unknown_keys();
  const auto& shares = network.region_shares;
  const auto one_a_region = [&](const auto& list) { return list.size() == shares.size(); };
  if (!is_whole(std::reduce(shares.begin(), shares.end())))
    section.reject("region_shares", "must add up to 1");
  if (shares.size() > kMaxRegions) section.reject("region_shares", "names too many regions");
  if (!one_a_region(network.region_rtt) || !std::ranges::all_of(network.region_rtt, one_a_region)) {
    section.reject("region_rtt_ms", "must have a row and a column for each of region_shares");
  }
}

void read_lan(Section& section, ViewerClass& kind) {
  section.choose("lan", kind.lan.kind, kLanNames);
  section.read("hairpin", kind.lan.hairpin);
  section.read("line_upload_kbps", kind.lan.upload, kKbps);
  section.read("line_download_kbps", kind.lan.download, kKbps);
  section.read("edge_upload_kbps", kind.lan.edge_upload, kKbps);
  section.read("line_queue_ms", kind.lan.queue, kMilliseconds);
  for (const char* key :
       {"hairpin", "line_upload_kbps", "line_download_kbps", "line_queue_ms", "edge_upload_kbps"}) {
    if (kind.lan.kind == LanKind::kNone && section.has(key)) section.reject(key, "needs a lan");
  }
  if (kind.lan.kind != LanKind::kNone && kind.nat == NatKind::kNone) section.reject("lan", "needs a nat");
}

ViewerClass read_class(Section& section) {
  ViewerClass kind;
  section.read("name", kind.name);
  section.read("share", kind.share, kShare);
  section.read("upload_kbps", kind.upload, kKbps);
  section.read("download_kbps", kind.download, kKbps);
  section.read("access_ms", kind.access, kMilliseconds);
  section.read("queue_ms", kind.queue, kMilliseconds);
  section.read("loss", kind.loss, kShare);
  section.read("loss_burst", kind.loss_burst, {1, 10'000});
  section.read_one_or_range("jitter_ms", kind.jitter, {0, 1000});
  section.read_one_or_range("reorder", kind.reorder, kShare);
  section.read_one_or_range("hiccups_per_min", kind.hiccups_per_min, {0, 600});
  section.read_one_or_range("hiccup_ms", kind.hiccup, {1, 10'000});
  section.read("per_address", kind.per_address, {1, 10'000});
  section.read("clock_skew_s", kind.clock_skew, {-1e9, 1e9});
  section.read("max_height", kind.max_height, {1, 10'000});
  section.read("uploads", kind.uploads);
  section.read("udp", kind.udp);
  section.read("rtp", kind.rtp, {0, 1});
  section.read("cores", kind.cores, {0.05, 64});
  section.read("page_pauses_per_min", kind.page_pauses_per_min, {0, 600});
  section.read("worker_pauses_per_min", kind.worker_pauses_per_min, {0, 600});
  section.read_one_or_range("pause_ms", kind.pause, {1, 600'000});
  section.choose("nat", kind.nat, kNatNames);
  section.choose("client", kind.client, kClientNames);
  section.choose("behavior", kind.behavior, kBehaviorNames);
  read_lan(section, kind);
  section.reject_unknown_keys();
  return kind;
}

void read_classes(Section& audience, std::vector<ViewerClass>& classes) {
  if (!audience.has("class")) return;
  classes.clear();
  double total = 0;
  for (Section& section : audience.tables("class")) {
    const ViewerClass kind = read_class(section);
    if (std::ranges::count(classes, kind.name, &ViewerClass::name) > 0)
      section.reject("name", "is used twice");
    classes.push_back(kind);
    total += kind.share;
  }
  if (!is_whole(total)) audience.reject("class.share", "must add up to 1");
}

void read_audience(Section section, AudienceSpec& audience) {
  section.read("viewers", audience.viewers, {1, kMaxViewers});
  section.read("initial_share", audience.initial_share, {0, 10});
  section.read("ramp_s", audience.ramp, kSeconds);
  read_classes(section, audience.classes);
  section.reject_unknown_keys();
  section.require("viewers");
}

std::optional<Pick> pick_named(const std::string& name, const Scenario& scenario) {
  if (name == "random") return Pick{Pick::kRandom};
  if (name == "top_uploaders") return Pick{Pick::kTopUploaders};
  if (name == "origin_fed") return Pick{Pick::kOriginFed};
  for (int i = 0; i < std::ssize(scenario.network.region_shares); ++i) {
    if (name == fmt::format("region:{}", i)) return Pick{Pick::kRegion, i};
  }
  for (int i = 0; i < std::ssize(scenario.audience.classes); ++i) {
    if (name == "class:" + scenario.audience.classes[i].name) return Pick{Pick::kClass, i};
  }
  return std::nullopt;
}

void read_pick(Section& section, const Scenario& scenario, EventSpec& event) {
  std::string name = "random";
  section.read("pick", name);
  const auto pick = pick_named(name, scenario);
  if (!pick) {
    return section.reject(
        "pick", "must be random, top_uploaders, origin_fed, or region:N or class:NAME of this file");
  }
  const bool ranked = pick->kind == Pick::kTopUploaders || pick->kind == Pick::kOriginFed;
  if (ranked && event.action == Action::kJoin)
    section.reject("pick", "cannot rank viewers that have yet to join");
  event.pick = *pick;
}

EventSpec read_event(Section& section, const Scenario& scenario) {
  EventSpec event;
  section.read("at_s", event.at, kSeconds);
  section.read("over_s", event.over, kSeconds);
  section.choose("action", event.action, kAllActionNames);
  section.read("share", event.share, {0, 10});
  read_pick(section, scenario, event);
  section.read("for_s", event.lasts, kSeconds);
  section.read("factor", event.factor, {0.0001, 1});
  section.read("to_kbps", event.narrowed_to, kKbps);
  if (event.action == Action::kNarrow) section.require("to_kbps");
  if (event.action == Action::kRegionCut && event.pick.kind != Pick::kRegion)
    section.reject("pick", "must be region:N for a region_cut");
  section.choose("disk", event.disk, kDiskNames);
  section.read(
      "count", event.count,
      {1,
       event.action >= Action::kEdgeCrash || scenario.edges.count > 0 ? 1000.0 : scenario.origin.trackers});
  if (concerns_edges(event.action) && scenario.edges.count == 0)
    section.reject("action", "needs edges.count");
  if (scenario.origin.standbys == 0 ? concerns_pair(event.action) : event.action == Action::kOriginRestart)
    section.reject("action", "does not fit origin.standbys");
  section.reject_unknown_keys();
  return event;
}

Result<Scenario> read_scenario(const toml::table& table) {
  Scenario scenario;
  std::string error;
  Section top(table, "", error);
  top.read("seed", scenario.seed, {0, 0x1p63});
  top.read("duration_s", scenario.duration, {1, kDaySeconds});
  if (top.has("overload_s")) top.read("overload_s", scenario.overload.emplace(), kSeconds);
  read_stream(top.table("stream"), scenario.stream);
  if (!scenario.stream.rungs.empty()) scenario.origin.min_upload = {};
  for (const RungShape& rung : scenario.stream.rungs)
    scenario.origin.min_upload.bits_per_second += 4 * rung.bitrate.bits_per_second;
  read_origin(top.table("origin"), scenario.origin);
  read_edges(top.table("edges"), scenario);
  read_stuffers(top.table("stuffers"), scenario.stuffers);
  read_network(top.table("network"), scenario.network);
  read_audience(top.table("audience"), scenario.audience);
  for (const ViewerClass& kind : scenario.audience.classes) {
    if (kind.lan.edge_upload > Rate{} && scenario.edges.count == 0)
      top.reject("audience.class.edge_upload_kbps", "needs edges.count");
    if (!kind.udp && (kind.client == Client::kNative || scenario.edges.count == 0))
      top.reject("audience.class.udp", "can be false only for a browser or a phone, in an event with edges");
  }
  for (Section& section : top.tables("event")) scenario.events.push_back(read_event(section, scenario));
  top.reject_unknown_keys();
  top.require("duration_s");
  if (!error.empty()) return fail("{}", error);
  return scenario;
}

}  // namespace

void resize_audience(Scenario& scenario, int viewers) {
  constexpr int kFewestEdges = 4;
  const double factor = static_cast<double>(viewers) / std::exchange(scenario.audience.viewers, viewers);
  const auto scale = [&](int& count, int least) {
    count = std::max(static_cast<int>(std::lround(count * factor)), least);
  };
  if (scenario.edges.count > 0) scale(scenario.edges.count, kFewestEdges);
  for (EventSpec& event : scenario.events) {
    if (concerns_edges(event.action)) scale(event.count, 1);
  }
}

Result<Scenario> parse_scenario(std::string_view toml) {
  try {
    return read_scenario(toml::parse(toml));
  } catch (const toml::parse_error& error) {
    return fail("line {}: {}", error.source().begin.line, error.description());
  }
}

Result<Scenario> load_scenario(const std::filesystem::path& file) {
  std::ostringstream text;
  if (!(text << std::ifstream(file).rdbuf())) return fail("{}: cannot be read, or is empty", file.string());
  auto scenario = parse_scenario(text.str());
  if (!scenario) return fail("{}: {}", file.string(), scenario.error());
  scenario->name = file.stem();
  return scenario;
}

}  // namespace mixcast::lab
