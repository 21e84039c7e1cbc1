#pragma once

#include <array>
#include <filesystem>

#include "lab/run/process.h"

namespace mixcast::lab {

// Three real etcd members on loopback. Each origin reaches them at addresses of its own, 127.0.ORIGIN.*, so
// that it can be cut off alone.
class EtcdCluster {
 public:
  static constexpr int kMembers = 3;

  explicit EtcdCluster(std::filesystem::path folder) : folder_(std::move(folder)) {}
  EtcdCluster(const EtcdCluster&) = delete;
  ~EtcdCluster();

  // Starts those that do not run.
  Result<> start();
  Result<> kill_leader();

  // Origins are numbered from 1.
  static std::string url(int origin, int member);

 private:
  void kill(int member);

  std::filesystem::path folder_;
  std::array<pid_t, kMembers> pids_{};
};

}  // namespace mixcast::lab
