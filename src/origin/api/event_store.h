#pragma once

#include <atomic>
#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>

#include "origin/api/export_trial.h"
#include "origin/api/refusal.h"
#include "origin/archive/missed_ends.h"
#include "origin/closing.h"
#include "origin/failover/heartbeat.h"
#include "origin/failover/host/etcd.h"

namespace mixcast::api {

// The events as this server knows them at one moment.
struct Events {
  Ledger ledger;
  bool is_current = false;   // It has no partners, or has heard from one or from etcd since its start.
  bool was_cut_off = false;  // That was not at its first try.
  bool is_complete = false;  // It has no partners, or has read etcd since one showed it to be behind.
  EventNumber finished = 0;  // The last one that this process has served to its end, and durably closed.
  // What fails this server's export of a closed event whose End it was asked for, once that is known.
  std::map<EventNumber, ExportTrial::Holes> holes;

  [[nodiscard]] bool exports(EventNumber event) const {
    return holes.contains(event) && holes.at(event).empty();
  }
};

[[nodiscard]] tl::unexpected<Refusal> no_such_event(EventNumber event, EventNumber newest);

// Keeps the ledger on disk and, with partners, in etcd, and completes it from the archive. All of that
// happens on a thread of its own, so no method blocks but open() and finish(). Callbacks come on that thread.
class EventStore {
 public:
  struct Config {
    Path data;
    standby::EtcdConfig etcd;
    EventKey key;
    // What earlier versions have left in the settings. Nothing while that is not known.
    std::function<std::optional<Ledger>()> inheritance;
    Path key_file;
  };
  using Done = std::function<void(const Outcome<>&)>;
  using OnClosed = std::function<void(EventNumber, EventId recording)>;

  static Result<std::unique_ptr<EventStore>> open(Config config);
  // Call it once the data folder is known to be ours, since nothing is written before. `on_closed` is called
  // before this server stores a close, so a crash may repeat it, but not skip it.
  void start(OnClosed on_closed);
  [[nodiscard]] std::shared_ptr<const Events> now() const;

  // It counts once etcd has it, or without partners the disk. `may_open`: it may be a new event.
  void begin(EventNumber event, bool may_open, Done done);
  // It needs no etcd, if the event is known.
  void order_end(EventNumber event, EventTime time, Done done);
  // This server has entered that event.
  void note_opened(EventNumber event);
  // now() shows it at once.
  void note(EventNumber event, const Ledger::Entry& facts);
  // This server is done with it.
  void note_finished(EventNumber event, const Closing& closing);
  void note_heard(const standby::Head& head);
  // This disk has all that its partners have. `in_office`: the event that a primary serves, or 0.
  void note_level(Instant now, EventNumber in_office);
  // Waits for all that has been asked, but for no export trial after a stop. Later requests are not carried
  // out.
  void finish() { thread_ = {}; }

 private:
  EventStore(Config config, Ledger saved, std::optional<standby::Etcd> etcd);

  void post(std::function<void()> job);
  void run(const std::stop_token& stop);
  void tend();
  [[nodiscard]] EventNumber newest_event() const;
  Outcome<> try_begin(EventNumber event, bool may_open);
  [[nodiscard]] bool has_unclosed_past() const;
  void read_archive();
  Result<Catalog> store_missed_ends(const Ledger& ledger, Instant level);
  [[nodiscard]] bool is_held(EventId recording, Instant asked, const Catalog& catalog) const;
  void find_spooled(Ledger& ledger, const Catalog& catalog, Instant level);
  void judge_empty(EventNumber event);
  [[nodiscard]] bool owes_verdict() const;
  void try_exports(const Catalog& catalog);
  Outcome<> exchange(Ledger& ledger);
  Outcome<> sync();
  Result<> save(const Ledger& all);
  void forget_stale_trials();
  void forget_trial(EventNumber event);
  void publish();

  const Config config_;
  const Key key_;
  std::atomic<Instant> level_at_ = kLongAgo;
  std::atomic<EventNumber> in_office_ = 0;

  // Only for the store's thread.
  std::optional<standby::Etcd> etcd_;
  Events events_;
  Ledger saved_;
  MissedEnds missed_ends_{config_.data};
  bool owes_ends_ = false;             // The archive lacked one of those when it was last read.
  EventNumber read_for_ = 0;           // The last event that was closed by then.
  Ledger shared_;                      // As etcd last had it.
  std::optional<EventNumber> opened_;  // These two wait for the archive to be read.
  std::vector<std::pair<EventNumber, Closing>> finishing_;
  EventNumber closed_ = 0;                // By this process.
  std::map<EventNumber, Instant> asked_;  // Events whose End is not answered yet, and since when.
  std::set<EventNumber> held_;  // Closed ones of which no partner is known to have more than this disk.
  std::map<EventNumber, ExportTrial> trials_;
  // The recording that each verdict is about, and whether a replaced stream key was known of.
  std::map<EventNumber, std::pair<EventId, bool>> tried_;
  // Of events without a recording: what partners show from then on is all that they have.
  std::map<EventNumber, Instant> unpublished_since_;
  EventNumber entered_ = 0;                        // By this process, last.
  std::vector<std::function<void()>> early_jobs_;  // They wait for the first.
  Instant leaving_since_ = kNever;
  Instant next_reading_ = kLongAgo;
  Instant seen_level_ = kLongAgo;
  std::string complaint_;
  OnClosed on_closed_;

  mutable std::mutex mutex_;  // For the rest.
  std::shared_ptr<const Events> published_;
  Ledger noted_;
  std::deque<std::function<void()>> jobs_;
  std::condition_variable_any posted_;
  std::jthread thread_;
};

}  // namespace mixcast::api
