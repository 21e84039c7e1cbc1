#pragma once

#include <deque>
#include <memory>
#include <set>

#include "base/segment.h"
#include "media/latest_tables.h"
#include "media/stream_reader.h"

namespace mixcast {

// Reads archived MPEG-TS into whole access units of all programs, in the order in which they begin. It holds
// some seconds back, so that each step in the timestamps is judged by what follows it too.
class UnitQueue {
 public:
  struct Entry : AccessUnit {
    std::shared_ptr<const ProgramTables> tables;  // They list its PID. The pointer changes only with them.
    EventTime born;
    std::uint8_t pes_stream = 0;
    int height = 0;
    bool unbroken = false;        // Nothing is known to be missing since its track's unit before.
    bool follows_tables = false;  // No picture has begun since the last tables.
    bool follows_seam = false;    // It is the main video's first picture from another take.
    bool is_torn = false;         // It is `damaged`, and no encoder that begins anew explains that.
    bool is_foreign = false;      // It is of another program, whose clock is far from the main one's.
    bool may_be_late = false;     // Its tracks are a packager's, and do not wait for each other.
    bool precedes_leap = false;   // It has the timestamps to which the main video is about to leap.
    std::int64_t pause = 0;       // For how many ticks its track may have stood still around it.

    [[nodiscard]] const ElementaryStream& stream() const { return *tables->find(pid); }
    [[nodiscard]] bool is_of_main_program() const;
  };

  void add(const Segment& segment);
  // After the last segment.
  void finish();
  [[nodiscard]] std::optional<Entry> poll();

  // The PIDs that carried PES packets while no table listed them.
  [[nodiscard]] const std::set<int>& unlisted() const { return unlisted_; }
  [[nodiscard]] bool carried_pes(int pid) const {
    return tracks_.contains(pid) && tracks_.at(pid).pes_stream != 0;
  }
  // When sound came that had been cut short.
  [[nodiscard]] const std::vector<EventTime>& broken_sound() const { return broken_sound_; }

 private:
  struct Track {
    bool unbroken = false;
    std::uint8_t pes_stream = 0;
    bool is_stuffed = false;  // Its latest packet, which so ends a PES packet.
    std::deque<Entry*> unfinished;
    // Of the units that have left the queue.
    std::optional<std::int64_t> dts;
    std::int64_t lead = 0;  // Of the highest PTS over that.
    std::deque<EventTime> births;
    bool was_foreign = false;
  };

  void read_first_segments();
  void read(const Segment& segment);
  void read(const TsPacket& packet);
  void give_up_unlisted(EventTime before);
  void take(UnitEvents& events);
  Entry* push(AccessUnit unit);
  [[nodiscard]] std::vector<Entry*> coming(int pid);
  void mend_strays(std::int64_t before);
  [[nodiscard]] std::int64_t pause_at_front(const Track& track);
  [[nodiscard]] bool front_is_foreign() const;
  [[nodiscard]] bool front_precedes_leap() const;
  void judge_front(Track& track);

  StreamReader reader_;
  std::shared_ptr<const ProgramTables> tables_ = std::make_shared<ProgramTables>();
  std::deque<Entry> entries_;
  std::map<int, Track> tracks_;  // By PID.
  std::optional<std::int64_t> main_dts_;
  std::optional<std::int64_t> main_video_dts_;
  std::map<int, Segment> early_;  // By PID: packets that wait for a table to list them.
  std::set<int> unlisted_;
  std::vector<EventTime> broken_sound_;
  SegmentId last_id_ = 0;
  EventTime born_;  // Of the latest segment.
  bool follows_tables_ = true;
  bool follows_seam_ = false;
  bool finished_ = false;
  bool is_received_ = false;  // By the label in the tables.
  LatestTables first_tables_;
  std::vector<Segment> before_tables_;
};

}  // namespace mixcast
