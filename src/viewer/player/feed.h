#pragma once

#include <optional>
#include <vector>

#include "base/rung.h"
#include "base/segment.h"
#include "media/latest_tables.h"
#include "media/skip_finder.h"
#include "platform/http/message.h"

namespace mixcast {

// Which version of a segment is played.
struct PlayedRung {
  Rung number = kWholeStream;
  bool audio_only = false;
};

// Hands played segments to HTTP clients, so that none ever sees a frame without the keyframe before it.
class PlayerFeed {
 public:
  // For VLC and its kind. It begins at the next keyframe, since they never make up for an older one, and it
  // goes on across breaks. One that reads so slowly that its video would be too old is dropped.
  void add_player(std::weak_ptr<http::Stream> stream);
  // For the page. It begins at the last keyframe, for a picture at once, and ends at the next break: a skip,
  // an origin's restart, or a silence after which timestamps may start afresh.
  // So that the page can hide what is repeated or too old, a label precedes each segment
  // (web/player/segments.js): its number in 6 bytes, its rung in 1, flags in 1 (0x80: keyframe, 0x40: the
  // rung has no video), `now` in 8, its age in 4, and its size in 4. Times are in ms.
  void add_page(Instant now, std::weak_ptr<http::Stream> stream);

  void play(Instant now, Duration age, Segment segment, PlayedRung rung = {});
  // Once a second. Through a long break it sends players null packets, or they would time out.
  void keep_alive();
  void end();

 private:
  using Chunk = std::shared_ptr<const Bytes>;
  using Streams = std::vector<std::weak_ptr<http::Stream>>;

  struct Clients {
    Streams waiting;  // For a keyframe.
    Streams receiving;

    // Those who get the next segment.
    const Streams& admit(bool keyframe);
  };

  struct Recent {
    SegmentId id = 0;
    bool keyframe = false;
    Instant born;
    Chunk media;
    PlayedRung rung;

    [[nodiscard]] Chunk labeled(Instant now) const;
  };

  void note_break(const Segment& next);
  void send_tables(Duration age, const Segment& keyframe) const;
  void remember(const Recent& recent);

  LatestTables tables_;
  Clients players_;
  Clients pages_;
  std::vector<Recent> since_keyframe_;
  SkipFinder skips_;
  EventTime last_born_;
  int idle_seconds_ = 0;
};

}  // namespace mixcast
