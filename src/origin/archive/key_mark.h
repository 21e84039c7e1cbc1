#pragma once

#include <optional>

#include "origin/archive/disk.h"
#include "origin/archive/event_number.h"
#include "origin/archive/fields.h"
#include "origin/archive/high_water.h"

namespace mixcast {

// How far an event's numbers have come, kept beside its key in KEY.used. An origin cannot start without the
// key, so this survives an archive that is lost or rolled back. A copy of it can only refute a clock.
// A key that has just been made has a mark too, which says that no number was ever used.
class KeyMark {
 public:
  // A mark that is missing, damaged or of another key, says nothing.
  KeyMark(const Path& key_file, const ChannelId& channel);

  // That of the key in this file, if it can be read.
  [[nodiscard]] static std::optional<KeyMark> beside(const Path& key_file);

  // The archive that it is advanced for.
  void serve(const Path& data);
  // Whether it last served another folder than the key's own.
  [[nodiscard]] bool is_lent() const { return lent_; }

  // It fails if the disk has refused it. One that this user may not read only says nothing.
  [[nodiscard]] const Result<>& was_read() const { return was_read_; }
  // What it said when it was opened.
  [[nodiscard]] const HighWater& found() const { return found_; }
  // All up to this number belongs to events that were ended.
  [[nodiscard]] SegmentId ended() const { return ended_; }
  // The API's event that was running, or was the next. It is 0 if the mark does not say.
  [[nodiscard]] EventNumber running() const { return running_; }
  // A copy of a new key's mark does not count, since the original may have been used. Nor does one that we
  // could not overwrite.
  [[nodiscard]] bool key_is_new() const { return key_is_new_; }
  // Whether it is the very file that an origin last wrote, and no copy that may be old.
  [[nodiscard]] bool is_original() const { return is_original_; }
  // For the key's maker. Where it cannot write, the key only counts as one whose mark is lost.
  void declare_new() const;
  // Call it before publishing. Only a run's first mark is synced: the others survive a kill, but a power cut
  // may take those of the last half minute. Where it cannot write, it warns once.
  void advance(HighWater reached);
  // The event has ended with that segment. It is synced.
  static void note_end(const Path& key_file, const ChannelId& channel, SegmentId last);
  // It is synced, and leaves the rest as it is. Where it cannot write, advance() warns.
  static void note_running(const Path& key_file, const ChannelId& channel, EventNumber event);

 private:
  void read_first_line(Fields fields);
  [[nodiscard]] std::string line_for_new_key(const Fd& file) const;

  Path path_;
  std::string prefix_;
  Result<> was_read_;
  HighWater found_;
  SegmentId ended_ = 0;
  EventNumber running_ = 0;
  bool key_is_new_ = false;
  bool is_original_ = false;
  bool lent_ = false;
  std::optional<Fd> file_;
  SegmentId id_ = 0;  // Of that file.
};

}  // namespace mixcast
