#pragma once

#include <deque>
#include <string>

#include "base/units.h"
#include "media/cue.h"
#include "media/latest_tables.h"

namespace mixcast {

// One EXT-X-DATERANGE line (RFC 8216, 4.3.2.7). A playlist has it while it lists a chunk from before `until`.
struct DateRange {
  std::string line;
  EventTime until;
};

// Turns a stream's cues into date ranges. A cue is dated by the chunk that shows its moment, however early
// and often it was sent. So all servers give it the same date, which is exact on that chunk's clock.
class HlsCues {
 public:
  // Each segment, in order.
  void add(ByteView media);
  // Before a chunk's first segment.
  void begin_chunk() { first_pts_.reset(); }
  // The cues that are due by the end of the chunk with this date.
  [[nodiscard]] std::vector<DateRange> finish_chunk(EventTime date, Duration length);
  // Whether the stream has had a track for cues.
  [[nodiscard]] bool has_track() const { return has_track_; }

 private:
  struct Known : Cue {
    std::int64_t time = 0;
    std::optional<EventTime> date;  // Once it is listed.
    bool has_ended = false;
    bool precedes_jump = false;  // Of the timestamps.
  };

  void note_picture(std::int64_t pts, std::int64_t dts);
  void note(Cue cue);
  [[nodiscard]] DateRange describe(const Known& cue, EventTime date);

  StreamReader reader_;  // It gets only the tables and the cues.
  LatestTables tables_;
  bool has_track_ = false;
  std::optional<std::int64_t> first_pts_;
  std::optional<std::int64_t> last_pts_;
  std::optional<std::int64_t> last_dts_;
  std::vector<Cue> untimed_;  // Until the next picture.
  std::deque<Known> known_;
};

// As ISO 8601 writes it, to the millisecond.
[[nodiscard]] std::string hls_date(EventTime time);

}  // namespace mixcast
