#include "tests/stories/harness.h"

#include <fstream>

namespace mixcast::lab {
namespace {

Scenario scenario_of(const MeshSetup& setup) {
  auto scenario =
      parse_scenario(fmt::format("duration_s = {}\naudience.viewers = {}\naudience.ramp_s = 2\n{}",
                                 to_seconds(setup.duration), setup.viewers, setup.toml));
  if (!scenario) throw std::invalid_argument(scenario.error());
  scenario->seed = setup.seed;
  const double scale = setup.bitrate_kbps / scenario->stream.bitrate.to_kbps();
  const auto rescale = [scale](auto&... rates) { ((rates = rates * scale), ...); };
  rescale(scenario->stream.bitrate, scenario->origin.min_upload);
  for (ViewerClass& kind : scenario->audience.classes) {
    rescale(kind.upload.low, kind.upload.high, kind.download.low, kind.download.high);
    rescale(kind.lan.upload, kind.lan.download);
  }
  return *scenario;
}

Options options_of(const MeshSetup& setup) {
  Options options = setup.options;
  if (const char* shuffle = std::getenv("SHUFFLE")) options.shuffle += std::stoul(shuffle);
  if (!setup.own_delays) options.delay = options.delay.value_or(1800ms);
  return options;
}

}  // namespace

Mesh::Mesh(const MeshSetup& setup)
    : simulation_(scenario_of(setup), options_of(setup), setup.threads, setup.launcher) {
  run_for(kWarmUp);
}

void Mesh::run_for(Duration span) {
  if (const auto ran = simulation_.run_until(simulation_.now() + span); !ran)
    throw std::runtime_error(ran.error());
}

void Mesh::apply(Step::Kind kind, int viewer) {
  simulation_.inject({.kind = kind, .host = host_of(viewer), .side = 1});
}

void Mesh::throttle(int viewer, double factor) {
  simulation_.inject({.kind = Step::kThrottle, .host = host_of(viewer), .factor = factor});
}

void Mesh::apply_to_origin(Step::Kind kind, double factor) {
  simulation_.inject({.kind = kind, .host = kOriginHost, .factor = factor});
}

ViewerStats Mesh::stats(int viewer) { return simulation_.viewer_stats(host_of(viewer)).value(); }

int Mesh::top_uploader() {
  std::pair<std::uint64_t, int> top;
  for (int viewer = 0; host_of(viewer) < std::ssize(simulation_.world().hosts); ++viewer) {
    if (const auto stats = simulation_.viewer_stats(host_of(viewer)))
      top = std::max(top, {stats->coded_sent, viewer});
  }
  return top.second;
}

testing::AssertionResult Mesh::kept_promises(int most_neighbors) {
  testing::AssertionResult failure = testing::AssertionFailure() << '\n' << make_verdict(report());
  const auto is_broken = [](const Json& count) { return count != 0; };
  if (std::ranges::any_of(report().at("violations"), is_broken) || figure("neighbors_max") > most_neighbors)
    return failure;
  if (figure("waited_with_room_s") > 0) return failure << "But viewers were shed while upload was ample.";
  if (figure("due") == 0) return failure << "But no segment was due, so nothing was judged.";
  if (figure("long_stretches") == 0 && figure("missed") > 0)
    return failure << "But no stretch was long enough to be judged, and segments were missed.";
  return testing::AssertionSuccess() << '\n' << make_verdict(report());
}

double Mesh::figure(const char* key_in_report) { return report().at(key_in_report); }

const Json& Mesh::report() {
  if (report_.is_null()) {
    run_for(simulation_.world().scenario.duration);
    const Record& record = simulation_.finish();
    report_ = make_report(record, sum_up(record));
  }
  return report_;
}

Traces::Traces(int viewers) {
  std::string folder = testing::TempDir() + "mixcast-traces-XXXXXX";
  MIXCAST_CHECK(mkdtemp(folder.data()) != nullptr);
  options_.out = folder;
  for (int viewer = 0; viewer < viewers; ++viewer)
    options_.traced.push_back(first_viewer(Scenario{}) + viewer);
}

std::vector<Duration> Traces::times(int viewer, std::string_view what) const {
  std::vector<Duration> times;
  std::ifstream file{options_.trace_file(options_.traced.at(viewer))};
  for (std::string line; std::getline(file, line);) {
    if (line.find(fmt::format(R"("what":"{}")", what)) != std::string::npos)
      times.push_back(from_ms(Json::parse(line).at("t_ms").get<double>()));
  }
  return times;
}

}  // namespace mixcast::lab
