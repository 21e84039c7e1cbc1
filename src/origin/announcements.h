#pragma once

#include "base/term.h"
#include "host/event_log.h"

namespace mixcast {

// Writes the `published` lines of a server with partners. A primary may store segments, and be killed or
// deposed before it may publish them. If the next term goes on from those, they are in the stream, and get
// their lines then.
//
// No line may come twice at one server, so the file `announced` has the last one's number before that is
// written. It also follows a partner's lines, of which word comes only afterwards. So the line of a partner's
// segment may repeat that partner's last ones, and says `inherited`.
class Announcements {
 public:
  // `events` must outlive it.
  Announcements(EventLog& events, Path data, std::vector<std::string> rung_names);

  // For a folder that may be older than this server's last line.
  static void forget(const Path& data);

  // A partner has written that line.
  void note_heard(SegmentId id);
  void note_numbered(SegmentId id, Term term);
  // Before that segment's line.
  void note_published(const Segment& segment);

 private:
  struct Mark {
    Term term = 0;  // Our last.
    SegmentId number = 0;
  };

  void write(Mark mark);
  void announce_rest(Mark from, const Segment& next);

  EventLog& events_;
  Path data_;
  std::vector<std::string> rung_names_;
  Fd file_;
  Mark mark_;
  Mark of_last_term_;
};

}  // namespace mixcast
