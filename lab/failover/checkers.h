#pragma once

#include <string>

#include "lab/failover/footage.h"
#include "protocol/mesh/playback/repeat_filter.h"

namespace mixcast::lab::failover {

enum class Promise {
  kNothingLost,
  kNumberOnce,
  kTermOnce,
  kMomentOnce,
  kExportWhole,
  kOnlyFitActs,
  kRecovers,
  kTwoDisks,
  kExportProved,
  kNoFalseAlarm,
  kInputRecorded
};

const char* name_of(Promise promise);

[[nodiscard]] Catalog catalog_of(const Disk& disk);
// Whether its export fails, whoever vouches for it or ends the event.
[[nodiscard]] bool has_holes(const Disk& disk);
// Whether it fails until a partner is heard, holes or not.
[[nodiscard]] bool awaits_partner(const Disk& disk);

// Watches what the servers do, and keeps the first violation of each promise. It knows none of their rules.
class Checkers {
 public:
  Checkers(const Footage& footage, const Agenda& agenda, bool viewer_takes_all)
      : footage_(footage), agenda_(agenda), viewer_takes_all_(viewer_takes_all) {}

  void note_term(Host host, Term term, const Disk& disk);
  // It may do so from one disk if etcd has recorded that, or the organizer has ordered it on.
  void note_published(Host host, const Segment& segment, bool has_leave, bool ordered);
  // It has reached the audience, where a viewer's own filter judges it. Returns what that viewer can show of
  // it.
  Receipt note_pushed(const Segment& segment);
  // It has been in touch with `other` for long enough to know what was on that one's disk at `time`.
  void note_told(Host host, Host other, Instant time) { told_[host][other] = time; }
  void note_stored(Host host, const Segment& segment);
  // Before a disk is swapped. What it alone holds is gone, and no longer owed.
  void note_swap(Host host, const Disk& before, const Disk& after, std::span<const Disk* const> others);

  // An export never repeats. Unless it fails, it has every published frame that its server has been told of,
  // or has gone past since. Without `whole_past`, it may begin anywhere. It fails if the archive has a hole
  // or, with `needs_word`, if its server does not vouch for it.
  void check_export(Host host, const Disk& disk, bool whole_past, bool needs_word = false);
  // An export that succeeds by the archive's own proof has every frame that was published a while ago,
  // whatever its server has been told, and whatever disks are gone.
  void check_proof(Host host, const Disk& disk);
  // The same for a disk that has the end which the organizer ordered then.
  void check_ended(Host host, const Disk& disk, Instant ended);
  // Once all faults are over.
  void check_holds_all(Host host, const Disk& disk);
  // Then too. Where a disk was swapped, an export may fail for any gap in the stream or its timestamps, and
  // for its beginning.
  void check_no_false_alarm(Host host, const Disk& disk);
  // Then too. With all servers' kept input, an export that succeeds has once each frame that could be
  // decoded.
  void check_input(const Disk& disk, std::span<const Disk* const> all);
  void violate(Promise promise, const std::string& how);

  [[nodiscard]] const std::map<Promise, std::string>& violations() const { return violations_; }
  [[nodiscard]] const std::map<Term, Host>& terms() const { return holders_; }
  [[nodiscard]] const std::vector<int>& played() const { return played_; }
  [[nodiscard]] std::size_t published() const { return published_.size(); }
  [[nodiscard]] bool was_published(SegmentId id) const { return published_.contains(id); }
  [[nodiscard]] std::size_t destroyed() const { return destroyed_.size(); }
  // How many exports have succeeded in check_proof() and check_ended().
  [[nodiscard]] std::size_t proved() const { return proved_; }

 private:
  // What one server has to do with a published segment.
  struct Relation {
    int furthest = 0;  // The highest frame on its disk when the segment was published.
    Instant held_since = kNever;
    bool told = false;  // By a partner whose disk has been swapped since.
  };
  struct Published {
    Bytes media;
    std::vector<int> frames;
    std::array<Relation, kMostServers> relations;
    Instant at;
  };

  void check_has_all(Host host, const Disk& disk, Instant until);
  void check_has_input(const Disk& disk, std::span<const std::vector<Segment>> stretches, std::set<int> owed);
  void relate(Published& published) const;
  [[nodiscard]] bool was_told(Host host, const Published& published) const;

  const Footage& footage_;
  const Agenda& agenda_;
  bool viewer_takes_all_;
  std::map<Promise, std::string> violations_;
  std::map<Term, Host> holders_;
  std::map<SegmentId, Published> published_;
  std::map<SegmentId, std::array<bool, kMostServers>> stored_;  // By whom, at any time.
  std::array<std::set<SegmentId>, kMostServers> holds_;
  std::set<SegmentId> destroyed_;
  bool input_settles_doubts_ = false;  // By check_input().
  bool swapped_ = false;
  std::size_t proved_ = 0;
  std::array<std::array<Instant, kMostServers>, kMostServers> told_{};
  std::array<int, kMostServers> furthest_{};
  std::vector<int> played_;
  SegmentId last_played_ = 0;
  RepeatFilter repeat_filter_;
};

}  // namespace mixcast::lab::failover
