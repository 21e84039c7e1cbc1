#pragma once

#include <mutex>

#include "origin/api/settings_store.h"
#include "origin/archive/admitted.h"
#include "origin/archive/ledger.h"

namespace mixcast::api {

// The encoders that a server with partners has admitted, while etcd has yet to tell whether their key was
// still valid.
class Admissions {
 public:
  explicit Admissions(Path data) : data_(std::move(data)) {}

  [[nodiscard]] Path folder() const { return admitted_in(data_); }
  // One that mixcast-ingest has named, ahead of its video. It counts though the disk may refuse its file. Any
  // thread may call it.
  void add(const std::string& name);
  // Stores a doubt of each that still has no file, so that it outlasts a restart.
  void doubt_unwritten();
  // Gives `old_key` for each event in which one came after its key had been replaced. Its file stays until
  // the ledger on the disk says so. `clock_offset` is the event clock less the wall clock.
  [[nodiscard]] Result<Ledger> judge(const Snapshot& now, const Ledger& events, Duration clock_offset);
  // Once a partner shows that this server has missed a change of the key. Partners copy the input of those
  // that are yet to be judged, and so must hear of the doubt. Any thread may call these two.
  void doubt_all();
  [[nodiscard]] std::vector<Note> take_notes();
  // When the key changes: etcd still had the last one then, whatever a partner's clock says.
  void note_old_key_held(Instant at) { old_key_held_at_ = at; }

 private:
  [[nodiscard]] Result<Ledger> blame(EventTime time, const Ledger& events) const;

  [[nodiscard]] Result<std::vector<AdmittedEncoder>> list();
  void settle(const AdmittedEncoder& encoder, bool had_old_key);
  void tell(const Note& note);

  Path data_;
  std::mutex mutex_;  // For the next, and for removing a file.
  std::set<Note> doubts_;
  std::mutex untold_mutex_;  // For the next two. It is never held while the disk works.
  std::vector<AdmittedEncoder> named_;
  std::vector<Note> untold_;
  Instant old_key_held_at_ = kLongAgo;
};

}  // namespace mixcast::api
