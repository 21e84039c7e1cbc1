#include "lab/run/etcd_cluster.h"

#include <fcntl.h>
#include <sys/wait.h>

#include <csignal>
#include <nlohmann/json.hpp>

#include "platform/http/client.h"

namespace mixcast::lab {
namespace {

std::string peer_url(int member) { return fmt::format("http://127.0.0.{}:2380", member + 1); }

Command command_of(int member, const std::filesystem::path& data) {
  const std::string clients = fmt::format("{},{},{}", EtcdCluster::url(0, member),
                                          EtcdCluster::url(1, member), EtcdCluster::url(2, member));
  return {"etcd",
          fmt::format("--name=m{}", member),
          "--data-dir=" + data.string(),
          "--heartbeat-interval=30",  // These three are as docs/standby.md advises.
          "--election-timeout=300",
          "--pre-vote",
          "--listen-client-urls=" + clients,
          "--advertise-client-urls=" + clients,
          "--listen-peer-urls=" + peer_url(member),
          "--initial-advertise-peer-urls=" + peer_url(member),
          fmt::format("--initial-cluster=m0={},m1={},m2={}", peer_url(0), peer_url(1), peer_url(2))};
}

bool leads(int member) {
  const auto answer = http::Client::open(EtcdCluster::url(0, member), {}).and_then([](http::Client client) {
    return client.post("/v3/maintenance/status", "{}", "", 200ms);
  });
  const auto status = nlohmann::json::parse(answer ? answer->body : "", nullptr, false);
  return status.contains("leader") && status["leader"] == status["header"]["member_id"];
}

}  // namespace

EtcdCluster::~EtcdCluster() {
  for (int member = 0; member < kMembers; ++member) kill(member);
}

Result<> EtcdCluster::start() {
  for (int member = 0; member < kMembers; ++member) {
    if (pids_[member] != 0) continue;
    const auto pid = spawn(command_of(member, folder_ / fmt::format("etcd-{}", member)),
                           {.errors = Fd{open("/dev/null", O_WRONLY | O_CLOEXEC)}});
    if (!pid) return fail("a standby needs the package etcd-server: {}", pid.error());
    pids_[member] = *pid;
  }
  return {};
}

Result<> EtcdCluster::kill_leader() {
  for (int member = 0; member < kMembers; ++member) {
    if (!leads(member)) continue;
    kill(member);
    return {};
  }
  return fail("etcd has no leader to kill");
}

std::string EtcdCluster::url(int origin, int member) {
  return fmt::format("http://127.0.{}.{}:2379", origin, member + 1);
}

void EtcdCluster::kill(int member) {
  if (const pid_t pid = std::exchange(pids_[member], 0); pid != 0 && ::kill(pid, SIGKILL) == 0)
    waitpid(pid, nullptr, 0);
}

}  // namespace mixcast::lab
