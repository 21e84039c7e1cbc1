#include "edge/stages.h"

#include <fmt/format.h>

#include <future>

#include "base/trace.h"
#include "edge/edge_vitals.h"
#include "platform/net/udp_socket.h"
#include "platform/os/heap.h"
#include "platform/os/stop.h"

namespace mixcast {
namespace {

// A page and its stream, for each of a shard's viewers.
constexpr int kConnectionsPerViewer = 2;
// Five times the streams that a core can serve. Each caller is owed a 503, which names other edges.
constexpr int kWaitingPerShard = 12'000;

// A port that is taken is a mistake in the settings, and not the failure of one stage.
Result<> check_ports(std::span<const Stage> stages) {
  for (const Stage& stage : stages) {
    for (int shard = 0; shard < stage.config.shards; ++shard) {
      if (const auto socket = UdpSocket::bind(tracking::shard_at(stage.options.listen, shard)); !socket)
        return fail("--listen: {}", socket.error());
    }
  }
  return {};
}

Result<> open_server(std::span<Stage> stages) {
  const http::PublicPort& web = stages.front().options.web;
  if (!web.listen) return {};
  int shards = 0;
  for (const Stage& stage : stages) shards += stage.config.shards;
  const int wanted = kConnectionsPerViewer * stages.front().config.viewers_per_shard * shards;
  const int connections = std::clamp(wanted, 512, std::max(getdtablesize() * 3 / 4, 512));
  const int waiting = std::clamp(getdtablesize() * 7 / 8 - connections, 0, kWaitingPerShard * shards);
  const auto server = SharedServer::start(*web.listen, {.is_public = true,
                                                        .certificate = web.certificate,
                                                        .threads = shards,
                                                        .max_connections = connections,
                                                        .max_waiting = waiting >= connections ? waiting : 0});
  if (!server) return fail("--web: {}", server.error());
  for (Stage& stage : stages) stage.options.server = *server;
  return {};
}

}  // namespace

Result<> share_out(std::span<Stage> stages) {
  int unassigned = stages.front().config.shards - static_cast<int>(stages.size());
  double weights = 0;
  for (Stage& stage : stages) {
    weights += stage.weight;
    stage.config.shards = 1;
  }
  const auto need = [](const Stage& stage) { return stage.weight / stage.config.shards; };
  for (; unassigned > 0; --unassigned) ++std::ranges::max_element(stages, {}, need)->config.shards;

  const int first = stages.front().options.listen.port;
  int port = first;
  for (Stage& stage : stages) {
    stage.options.share = stage.weight / weights;
    stage.config.uplink = stage.config.uplink * stage.options.share;
    stage.options.past.cache_mb *= stage.options.share;
    stage.options.past.share = stage.options.share;
    stage.options.listen.port = stage.config.first_port = std::exchange(port, port + stage.config.shards);
  }
  if (first == 0 || port - 1 > UINT16_MAX)
    return fail("--listen: {} shards need as many ports in a row, from 1 to 65535", port - first);
  return {};
}

Vitals join_vitals(std::span<const Stage> stages, std::span<const Vitals> vitals) {
  if (stages.front().name.empty()) return vitals.front();
  Vitals all;
  std::vector<std::string> ailments;
  std::vector<std::string> unready;
  for (std::size_t i = 0; i < stages.size(); ++i) {
    Vitals own = vitals[i];
    own.metrics.emplace_back("edge_stage_healthy", "Whether the edge can serve this stage.", !own.ailment);
    for (Metric& metric : own.metrics) {
      const std::string others = metric.labels.empty() ? "}" : "," + metric.labels.substr(1);
      metric.labels = fmt::format(R"({{stage="{}"{})", stages[i].name, others);
    }
    all.add(own);
    if (own.ailment) ailments.push_back(fmt::format("{}: {}", stages[i].name, *own.ailment));
    if (const std::string why = own.unreadiness.value_or(own.ailment.value_or("")); !why.empty())
      unready.push_back(fmt::format("{}: {}", stages[i].name, why));
  }
  std::ranges::stable_sort(all.metrics, {}, &Metric::name);
  if (ailments.size() == stages.size()) all.ailment = fmt::format("{}", fmt::join(ailments, "; "));
  all.unreadiness = unready.size() == stages.size() ? fmt::format("{}", fmt::join(unready, "; ")) : "";
  return all;
}

Result<> run_stages(std::vector<Stage> stages, const std::function<void(Vitals)>& report) {
  claim_priority();
  give_back_freed_memory();
  if (auto opened = check_ports(stages).and_then([&] { return open_server(stages); }); !opened) return opened;
  std::mutex mutex;
  std::vector<Vitals> vitals(stages.size(), {.ailment = "starting"});
  const auto run = [&, tracer = TraceScope::tracer()](std::size_t index) {
    leave_signals_to_others();
    const TraceScope tracing{tracer};
    const auto tell = [&](Vitals own) {
      const std::scoped_lock lock{mutex};
      vitals[index] = std::move(own);
      report(join_vitals(stages, vitals));
    };
    Stage& stage = stages[index];
    stage.options.on_status = [&](const EdgeStatus& status) { tell(edge_vitals(status)); };
    return run_edge(stage.options, stage.config, stage.feeder).or_else([&](const std::string& why) {
      if (stages.size() == 1) return;
      warn(fmt::format("stage {} is no longer served: {}", stage.name, why));
      tell({.ailment = why});
    });
  };
  std::vector<std::future<Result<>>> runs;
  for (std::size_t index = 0; index < stages.size(); ++index)
    runs.push_back(std::async(std::launch::async, run, index));
  std::vector<Result<>> outcomes;
  for (auto& each : runs) outcomes.push_back(each.get());
  return std::ranges::any_of(outcomes, &Result<>::has_value) ? Result<>{} : outcomes.front();
}

}  // namespace mixcast
