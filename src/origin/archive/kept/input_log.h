#pragma once

#include "base/segment.h"
#include "origin/archive/retention.h"
#include "platform/os/system.h"

// mixcast-ingest appends all input to a RollingLog before it waits for anything: the origin, the transcoder
// or SRT's latency. What that log has beyond the last stored packet goes on from there in the same take,
// without any transcoded rungs. It counts for as long as it has a label.
namespace mixcast {

struct KeptLoss;

inline Path input_log_in(const Path& data) { return data / "ahead"; }

// The log's folder. It is locked for as long as this lives, and then removed unless it has a label.
class InputLogFolder {
 public:
  // It adopts an earlier log first.
  static Result<InputLogFolder> create(const Path& data, const Retention& retention = {});
  InputLogFolder(InputLogFolder&&) = default;
  ~InputLogFolder();

  // What comes after an End is not recorded.
  void discard() const;

 private:
  InputLogFolder(Path path, Fd lock) : path_(std::move(path)), lock_(std::move(lock)) {}

  Path path_;
  Fd lock_;
};

struct InputLabel {
  TakeId take{};
  bool alone = true;      // The origin has no partners.
  Duration clock_offset;  // The event clock less the host's.
  EventTime time;         // When it was labeled.
};

// Says whose input the log has, if one is being written.
Result<> label_input_log(const Path& data, const InputLabel& label);
// Once all of the input is stored.
void unlabel_input_log(const Path& data);
// What a crash or a stop has left only there, as cuts of the spool. None while its server runs.
// The losses that are marked among them are added to `losses`.
Result<std::vector<Segment>> read_input_log(const Path& data, std::vector<KeptLoss>* losses = nullptr);
// While there is such a log: the size of the spool, which changes as soon as a start begins to move it there.
[[nodiscard]] std::optional<std::size_t> spool_bytes_beside_log(const Path& data);
[[nodiscard]] std::size_t input_log_bytes(const Path& data);
// At a start: moves that into the spool. A log that cannot be read or moved stays, and that is a failure.
Result<> adopt_input_log(const Path& data, const Retention& retention = {});

}  // namespace mixcast
