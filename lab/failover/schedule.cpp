#include "lab/failover/schedule.h"

#include <atomic>
#include <mutex>
#include <ranges>
#include <thread>

namespace mixcast::lab::failover {
namespace {

constexpr Duration kTroubles = 40s;
constexpr Duration kLongestFault = 15s;

template <typename T>
T one_of(Random& random, std::initializer_list<T> choices) {
  return choices.begin()[random.below(choices.size())];
}

Setup draw_setup(Random& random, Sabotage sabotage, bool harsh, bool snapshots) {
  Setup setup{.seed = random.next(),
              .servers = random.chance(0.2) ? 3 : 2,
              .own_trackers = random.chance(0.5),
              .even_if_unfit = random.chance(0.2),
              .latency = one_of<Duration>(random, {1ms, 10ms, 40ms}),
              .disk_time = one_of<Duration>(random, {5ms, 5ms, 50ms}),
              .copy_rate = Rate::kbps(one_of(random, {600, 2000})),
              .sabotage = sabotage,
              .harsh = harsh,
              .snapshots = snapshots};
  for (Duration& lag : setup.input_lag) lag = one_of<Duration>(random, {0ms, 0ms, 80ms, 300ms, 2s});
  for (Duration& lag : setup.input_lag) lag = harsh ? one_of<Duration>(random, {lag, lag, 4s, 7s}) : lag;
  if (harsh && setup.seed % 4 == 0) setup.stock_time = 4s;
  if (harsh && setup.seed % 5 == 0) setup.step_back = setup.seed % 2 == 0 ? 2s : 20s;
  return setup;
}

// Begins faults at random, and undoes each after its time.
class Nemesis {
 public:
  Nemesis(Stage& stage, Random& random) : stage_(stage), random_(random), backups_(stage.setup.servers) {}

  void strike() {
    // Half are about as long as a partner's patience, where the races are.
    span_ = random_.chance(0.5) ? random_.between(100ms, 1500ms) : random_.between(1500ms, kLongestFault);
    host_ = pick_server();
    using Fault = void (Nemesis::*)();
    (this->*one_of<Fault>(random_, {&Nemesis::kill, &Nemesis::kill, &Nemesis::kill, &Nemesis::freeze,
                                    &Nemesis::cut, &Nemesis::cut, &Nemesis::cut, &Nemesis::starve,
                                    &Nemesis::fill_disk, &Nemesis::hurt_etcd, &Nemesis::restore_etcd,
                                    &Nemesis::hand_over, &Nemesis::hand_over, &Nemesis::back_up}))();
  }

  void hang_disk() {
    span_ = random_.between(100ms, kLongestFault);
    host_ = pick_server();
    raise(stage_.machine(host_).hung, fmt::format("server {}'s disk hangs", host_));
  }

  // As systemd would.
  void restart_quitters() {
    for (Host host = 0; host < stage_.setup.servers; ++host) {
      if (stage_.machine(host).gave_up) stage_.start(host);
    }
  }

 private:
  // The acting one more often than not.
  Host pick_server() {
    const auto host = static_cast<Host>(random_.below(stage_.setup.servers));
    return stage_.acts(host) ? host : static_cast<Host>(random_.below(stage_.setup.servers));
  }

  void say(const std::string& what) {
    stage_.log(fmt::format("FAULT {} for {:.2f} s", what, to_seconds(span_)));
  }

  void raise(int& count, const std::string& what) {
    say(what);
    ++count;
    stage_.agenda.after(span_, [&count] { --count; });
  }

  void freeze() { raise(stage_.machine(host_).frozen, fmt::format("server {} is frozen", host_)); }
  void fill_disk() { raise(stage_.machine(host_).full, fmt::format("server {}'s disk is full", host_)); }
  void hurt_etcd() {
    random_.chance(0.5) ? raise(stage_.etcd.down, "etcd is down")
                        : raise(stage_.etcd.electing, "etcd has no leader");
  }
  void starve() { raise(stage_.machine(host_).unfed, fmt::format("server {} has no input", host_)); }

  void kill() {
    if (!stage_.machine(host_).server) return;
    const std::string_view disk = one_of<std::string_view>(random_, {"its", "its", "an old", "an empty"});
    say(fmt::format("server {} is killed, and gets {} disk", host_, disk));
    stage_.kill(host_);
    if (disk != "its") stage_.swap_disk(host_, disk == "an old" ? backups_[host_] : Disk{});
    if (disk == "an old" && stage_.setup.snapshots) stage_.machine(host_).disk = backups_[host_];
    stage_.agenda.after(span_, [&stage = stage_, host = host_] { stage.start(host); });
  }

  void cut() {
    const auto protocols =
        one_of(random_, {Paths::kBoth, Paths::kBoth, Paths::kBoth, Paths::kUdp, Paths::kTcp});
    const std::string_view way = one_of<std::string_view>(random_, {"<->", "<->", "->", "<-"});
    const bool all = random_.chance(0.3);
    for (Host other = 0; other < kHosts; ++other) {
      if (other == host_ || (other >= stage_.setup.servers && other < kEtcd) || !(all || random_.chance(0.5)))
        continue;
      say(fmt::format("server {} {} {} is cut{}", host_, way,
                      other == kEtcd       ? "etcd"
                      : other == kAudience ? "audience"
                                           : fmt::format("server {}", other),
                      protocols == Paths::kBoth  ? ""
                      : protocols == Paths::kUdp ? " to UDP"
                                                 : " to TCP"));
      const auto apply = [=, &paths = stage_.paths, host = host_](int count) {
        if (way != "<-") paths.cut(host, other, protocols, count);
        if (way != "->") paths.cut(other, host, protocols, count);
      };
      apply(1);
      stage_.agenda.after(span_, [=] { apply(-1); });
    }
  }

  void restore_etcd() {
    const bool wiped = random_.chance(0.5);
    stage_.log(wiped ? "FAULT etcd is wiped" : "FAULT etcd is rolled back");
    stage_.restore_etcd(wiped ? standby::Record{} : etcd_backup_);
  }

  void hand_over() {
    const bool forced = random_.chance(0.15);
    stage_.log(fmt::format("server {} is {}", host_, forced ? "ordered on" : "asked for a handover"));
    stage_.ask(host_, forced ? standby::Request::kForce : standby::Request::kHandOver);
  }

  void back_up() {
    for (Host host = 0; host < stage_.setup.servers; ++host) backups_[host] = stage_.machine(host).disk;
    etcd_backup_ = stage_.etcd.record;
  }

  Stage& stage_;
  Random& random_;
  std::vector<Disk> backups_;
  standby::Record etcd_backup_;
  // Of the fault at hand.
  Host host_ = 0;
  Duration span_{};
};

// Does what run_origin does about an event's end, and ends the process when it would leave.
void tend_end(Stage& stage, Host host) {
  Stage::Machine& machine = stage.machine(host);
  if (!machine.server || machine.frozen + machine.hung > 0) return;
  const Instant now = stage.agenda.now();
  Partnership& server = machine.server->partnership();
  const standby::State& state = server.member().state();
  if (server.ends_elsewhere(now)) machine.server->close_input(now);
  const Instant closed = machine.server->input_closed();
  if (closed == kNever) return;

  if (server.may_end() && machine.server->is_drained(now)) {
    const Note time{NoteKind::kTime, wall_clock_at(closed).time_since_epoch() / 1ms};
    server.end_event(now, wall_clock_at(closed));
    server.member().copier().note_term(time);
    server.member().copier().note_end(state.stored.number);
    for (const Note& note : {time, Note{NoteKind::kEnd, state.stored.number}}) {
      if (note.number != 0) machine.disk.notes.add(note);
    }
    stage.log(fmt::format("server {} ends the event", host));
  }
  if (server.dismissal() > 0) machine.disk.notes.add(NoteKind::kEnd, *server.dismissal());
  const bool has_told_etcd = stage.etcd.record.ending == standby::Ending::kStored || now > closed + 5s;
  const bool is_done = state.role == standby::Role::kEnded && has_told_etcd && !server.stays_for_copies(now);
  if (is_done || server.dismissal()) stage.kill(host);
}

}  // namespace

std::unique_ptr<Stage> run_ending_schedule(std::uint64_t seed) {
  Random random{seed};
  auto stage = std::make_unique<Stage>(draw_setup(random, Sabotage::kNone, true, false));
  const auto hosts = std::views::iota(0, stage->setup.servers);
  for (const Host host : hosts) stage->start(host);
  Nemesis nemesis{*stage, random};
  for (const Instant until = kStart + random.between(5s, kTroubles); stage->agenda.now() < until;) {
    nemesis.restart_quitters();
    random.chance(0.15) ? nemesis.hang_disk() : nemesis.strike();
    stage->run_for(random.between(0s, 5s));
  }

  const Instant ended = stage->agenda.now();
  const auto at = static_cast<Host>(random.below(stage->setup.servers));
  stage->log(fmt::format("End is pressed at server {}; inputs are {}, {} and {} ms late", at,
                         stage->setup.input_lag[0] / 1ms, stage->setup.input_lag[1] / 1ms,
                         stage->setup.input_lag[2] / 1ms));
  if (stage->machine(at).server) stage->machine(at).server->partnership().member().wish_end();
  for (Duration time{}; time < 2 * kLongestFault; time += kStep) {
    stage->run_for(kStep);
    for (const Host host : hosts) {
      tend_end(*stage, host);
      if (time % 1s == 0s) stage->checkers.check_ended(host, stage->machine(host).disk, ended);
    }
  }
  return stage;
}

std::unique_ptr<Stage> run_schedule(std::uint64_t seed, Sabotage sabotage, bool harsh, bool snapshots) {
  Random random{seed};
  auto stage = std::make_unique<Stage>(draw_setup(random, sabotage, harsh, snapshots));
  const Setup& setup = stage->setup;
  stage->log(fmt::format(
      "{} servers, own trackers: {}, even if unfit: {}, latency {} ms, inputs {}, {} and {} ms late",
      setup.servers, setup.own_trackers, setup.even_if_unfit, setup.latency / 1ms, setup.input_lag[0] / 1ms,
      setup.input_lag[1] / 1ms, setup.input_lag[2] / 1ms));
  if (setup.step_back > 0s)
    stage->log(fmt::format("the timestamps step back {} s at frame 500", setup.step_back / 1s));
  for (Host host = 0; host < setup.servers; ++host) stage->start(host);

  Nemesis nemesis{*stage, random};
  const Duration longest_gap = one_of<Duration>(random, {2s, 4s, 8s});
  while (stage->agenda.now() < kStart + kTroubles) {
    stage->run_for(random.chance(0.3) ? random.between(0ms, 600ms) : random.between(0ms, longest_gap));
    nemesis.restart_quitters();
    harsh&& random.chance(0.15) ? nemesis.hang_disk() : nemesis.strike();
  }
  stage->run_for(kLongestFault + 1s);
  nemesis.restart_quitters();
  stage->conclude();
  return stage;
}

int run_campaign(const CampaignOptions& options) {
  std::atomic<int> next = 0;
  std::mutex mutex;
  int broken = 0;
  std::size_t terms = 0, published = 0, destroyed = 0, proved = 0;
  const auto work = [&] {
    for (int index = next++; index < options.count; index = next++) {
      const auto stage = options.ends ? run_ending_schedule(options.seed + index)
                                      : run_schedule(options.seed + index, Sabotage::kNone, options.harsh,
                                                     options.snapshots);
      const std::lock_guard lock{mutex};
      for (const std::string& line : stage->diary()) {
        if (options.count == 1) fmt::print("{}\n", line);
      }
      for (const auto& [promise, how] : stage->checkers.violations())
        fmt::print("seed {}: {}: {}\n", options.seed + index, name_of(promise), how);
      broken += stage->checkers.violations().empty() ? 0 : 1;
      terms += stage->checkers.terms().size();
      published += stage->checkers.published();
      destroyed += stage->checkers.destroyed();
      proved += stage->checkers.proved();
    }
  };
  std::vector<std::jthread> threads;
  while (std::ssize(threads) < options.jobs) threads.emplace_back(work);
  threads.clear();
  fmt::print(
      "{} of {} schedules broke a promise. They had {} terms and {} segments, of which {} went with their "
      "only disk. {} exports were proved whole.\n",
      broken, options.count, terms, published, destroyed, proved);
  return broken == 0 ? 0 : 1;
}

}  // namespace mixcast::lab::failover
