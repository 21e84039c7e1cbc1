#pragma once

#include "origin/publish/publisher.h"
#include "origin/stored_state.h"

namespace mixcast {

// Puts on disk what a Publisher decides: its segments, how they follow earlier runs, and the event's end.
class Recorder {
 public:
  // `options` and `publisher` must outlive it.
  Recorder(const OriginOptions& options, const OriginConfig& config, Publisher& publisher, Archive archive,
           KeyMark mark);

  void store(Segment segment);
  [[nodiscard]] ArchiveThread& archive() { return archive_; }
  // Writes down what trackers and viewers have proved to a lone origin.
  Result<> hear_witnesses();

  // For the server that ends the event.
  Result<> store_end(EventTime ended);
  // The two halves of that, for a standby. `last` is the event's last segment, or 0 if it has none.
  void write_end_time(EventTime ended);
  Result<> write_end(SegmentId last, std::optional<EventTime> ended = std::nullopt);

 private:
  void link_to_past(Segment& first);
  void note_free(const Segment& segment);
  [[nodiscard]] EventId event_of(SegmentId last) const;
  [[nodiscard]] const Announcer& announcer() const { return publisher_.origin().announcer(); }

  const OriginOptions& options_;
  ChannelId channel_;
  bool is_free_;
  Publisher& publisher_;
  std::optional<LonePast> lone_past_;
  std::optional<SegmentId> linked_run_;  // Its first segment is joined to that. After a rival, a new one.
  Witness last_free_;
  Term free_term_ = 0;
  ArchiveThread archive_;
};

}  // namespace mixcast
