#pragma once

#include "base/segment.h"
#include "platform/os/system.h"

// The source waits for its transcoded rungs for longer than input may stay in memory. So mixcast-ingest logs
// its tracks' packets ahead, in files of about a second that are named N.ts. After a crash, what that log has
// beyond the last stored packet goes on from there in the same take, without the rungs.
namespace mixcast {

inline Path held_input_in(const Path& data) { return data / "ahead"; }

// The log's folder. It is locked for as long as this lives, and then removed, so only a crash leaves one.
class HeldInputFolder {
 public:
  static Result<HeldInputFolder> create(const Path& data);
  HeldInputFolder(HeldInputFolder&&) = default;
  ~HeldInputFolder();

 private:
  HeldInputFolder(Path path, Fd lock) : path_(std::move(path)), lock_(std::move(lock)) {}

  Path path_;
  Fd lock_;
};

// Says whose input the log has, if there is one. `alone`: the origin has no partners.
Result<> label_held_input(const Path& data, TakeId take, bool alone);
// What a crash has left only there, as cuts of the spool. None while its server runs.
Result<std::vector<Segment>> read_held_input(const Path& data);
// At a start: moves that into the spool.
Result<> spool_held_input(const Path& data);

}  // namespace mixcast
