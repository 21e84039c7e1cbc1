#pragma once

#include "lab/failover/checkers.h"
#include "lab/failover/streams.h"
#include "protocol/tracking/client/tracker_client.h"

namespace mixcast::lab::failover {

// The servers, everything around them, and the levers that a fault pulls. No server runs until it is started.
class Stage {
 public:
  struct Machine {
    std::unique_ptr<Server> server;
    Disk disk;
    // Each counts the faults that are in force.
    int frozen = 0;
    int unfed = 0;
    int unreached = 0;  // Trackers reach it, but no viewer does.
    int full = 0;
    int hung = 0;          // Its disk finishes nothing meanwhile.
    bool gave_up = false;  // Its process ended by itself, on a full disk.
  };

  explicit Stage(const Setup& setup);

  void run_for(Duration span);
  void start(Host host);
  void kill(Host host);
  // Only while its process is down.
  void swap_disk(Host host, Disk disk);
  // For one that comes back wiped, or from a backup.
  void restore_etcd(const standby::Record& record);
  void ask(Host host, standby::Request request);
  // Lets the event come to rest, with no fault in force, and checks what must hold then.
  void conclude();

  [[nodiscard]] Machine& machine(Host host) { return machines_[host]; }
  [[nodiscard]] bool acts(Host host) const;
  [[nodiscard]] standby::Status status(Host host) const;
  void log(const std::string& line);
  [[nodiscard]] const std::vector<std::string>& diary() const { return diary_; }

  const Setup setup;
  Agenda agenda;
  Paths paths;
  Etcd etcd;
  const Footage footage;
  Checkers checkers;
  std::function<void(Host, const Segment&)> on_push;

 private:
  // What the checkers need to know of a machine's past.
  struct Past {
    std::uint64_t life = 0;  // Counts starts and ends, so that what was under way is dropped.
    Instant started;
    bool awaits_keyframe = false;
    int next_frame = 0;
    TakeOffset next_source;
    std::deque<Reading> unkept;
    Term term = 0;
    bool notes_may_be_late = false;  // Its disk has hung, and it has not vouched since.
    std::deque<std::function<void(Machine&)>> disk_work;
    Instant had_room = kLongAgo;
    Instant ordered = kLongAgo;
    Term ordered_in = 0;  // The term in which it may publish from one disk, until a partner is back.
    Instant lacked_partner = kLongAgo;
    std::array<Instant, kMostServers> in_touch_since{};
  };

  void step();
  void encode(Host host);
  void keep_input(Host host);
  void turn(Host host);
  void watch(Host host);
  void watch_order(Host host);
  void check_fit(Host host);
  void check_exports();
  void log_disks();
  void send(const Address& from, const Address& to, Bytes bytes);
  void turn_audience();
  void store(Host host, Segment segment);
  void carry_out(Host host, const standby::EtcdCall& call);
  void carry_out(Host host, const standby::Read& read);
  void carry_out(Host host, standby::Write write);
  void carry_out(Host host, const Note& note);
  void carry_out(Host host, const standby::Vouch& vouch);
  // After `delay`, unless that process has ended by then.
  void for_process(Host host, Duration delay, std::function<void(Machine&)> action);
  // The same for work that syncs, in the order in which it was given.
  void on_disk(Host host, std::function<void(Machine&)> action);
  void answer(Host host, Duration delay, standby::Input input);

  Random random_;
  std::vector<Machine> machines_;
  std::vector<Past> pasts_;
  Streams streams_;
  Tracker tracker_;
  TrackerClient viewer_;  // A root. It tells trackers what it remembers, and asks them when it is not fed.
  Instant viewer_fed_ = kStart;
  std::map<SegmentId, Instant> stored_at_;  // By its origin.
  SegmentId disks_made_ = 0;
  bool etcd_forgot_ = false;
  bool encoding_ = true;
  std::vector<std::string> diary_;
};

}  // namespace mixcast::lab::failover
