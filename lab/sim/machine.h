#pragma once

#include <memory>
#include <vector>

#include "lab/sim/desk.h"
#include "lab/sim/host_trace.h"
#include "lab/sim/process.h"
#include "lab/sim/webrtc/tab_cpu.h"

namespace mixcast::lab {

// A simulated host: its clock, its socket, and the process that runs on it, if one does.
class Machine {
 public:
  Machine(const World& world, HostId id);

  void schedule(const Step& step);
  // Does all that is due up to and including `until`.
  void advance(Desk& desk, Duration until);
  // Hands the socket a parcel that is past the downlink. Advance to its time first.
  void deliver(Desk& desk, Parcel& parcel);
  // Before it leaves the cache.
  void list_hot(const Network& network);
  // At the run's end.
  void finish(Desk& desk, Duration now);

  [[nodiscard]] Duration next_due() const {
    return steps_.empty() ? wakes_ : std::min(wakes_, steps_.front().at);
  }
  [[nodiscard]] HostId id() const { return id_; }
  [[nodiscard]] Process* process() const { return process_.get(); }
  [[nodiscard]] const HotMemory& hot() const { return hot_; }

 private:
  [[nodiscard]] Tick tick(Desk& desk) const { return {now_, zero_ + now_, desk.tally}; }
  [[nodiscard]] TraceScope move_to(Duration time);
  void take(Desk& desk, const Step& step);
  void start(Desk& desk);
  void resume(Desk& desk);
  [[nodiscard]] bool is_overworked() const { return cpu_ && cpu_->free_at() > now_; }
  void count_work(Desk& desk);
  void end(Desk& desk);
  void wake(Desk& desk);
  void hold(Parcel& parcel);
  void read(Desk& desk, Parcel& parcel);
  void settle(Desk& desk);
  void send(Desk& desk, const Transmit& transmit);
  void give_up(Desk& desk, std::string_view why);

  std::unique_ptr<Process> process_;
  std::unique_ptr<Node> gateway_;  // Around a native host, if browsers may call.
  std::unique_ptr<Node> loop_;     // Around an origin with edges, for its CPU. An edge has its own.
  std::unique_ptr<HostTrace> trace_;
  std::optional<webrtc::TabCpu> cpu_;  // Of a browser.
  Duration work_counted_{};
  HotMemory hot_;
  Node* node_ = nullptr;
  Duration now_ = -kWarmUp;
  Duration wakes_ = Duration::max();
  Instant zero_;  // What the host's clock reads at time 0.
  HostId id_;
  Role role_;
  bool is_relay_;
  bool has_udp_;
  bool paused_ = false;
  bool stopping_ = false;
  int idle_wakeups_ = 0;  // In a row, without asking for a later one.
  std::vector<Step> steps_;
  Crate socket_buffer_;  // Fills only while it is paused or overworked.
  int socket_buffer_used_ = 0;
  Random random_;
};

}  // namespace mixcast::lab
