#pragma once

#include <optional>
#include <vector>

#include "base/segment.h"
#include "http/message.h"

namespace mixcast {

// Hands played segments to HTTP clients, so that none ever sees a frame without the keyframe before it.
class PlayerFeed {
 public:
  // For VLC and its kind. It begins at the next keyframe, since they never make up for an older one, and it
  // goes on across breaks.
  void add_player(std::weak_ptr<http::Stream> stream);
  // For the page. It begins at the last keyframe, for a picture at once, and ends at the next break: a skip,
  // an origin's restart, or a silence after which timestamps may start afresh.
  void add_page(std::weak_ptr<http::Stream> stream);

  void play(Segment segment);
  // Once a second. Through a long break it sends players null packets, or they would time out.
  void keep_alive();
  void end();

 private:
  using Chunk = std::shared_ptr<const Bytes>;
  using Streams = std::vector<std::weak_ptr<http::Stream>>;

  struct Clients {
    Streams waiting;  // For a keyframe.
    Streams receiving;

    void send(const Chunk& chunk, bool keyframe);
  };

  void note_break(const Segment& next);
  void remember(const Chunk& chunk, bool keyframe);

  Clients players_;
  Clients pages_;
  std::vector<Chunk> since_keyframe_;
  std::optional<SegmentId> last_id_;
  EventTime last_born_;
  int idle_seconds_ = 0;
};

}  // namespace mixcast
