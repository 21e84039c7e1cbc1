#pragma once

#include <deque>
#include <optional>
#include <set>
#include <utility>

#include "base/segment.h"
#include "media/lead_in.h"
#include "media/stream_reader.h"

namespace mixcast {

// Cuts TS packets into segments, from the first keyframe on, and leaves none out.
//
// A segment ages while it waits here, so it is cut as soon as the input goes quiet: an encoder writes a frame
// at a time, and a segment is then one frame. Each segment also costs a signature, a sync and a manifest, so
// a source that trickles is cut no more than 40 times a second. A keyframe and a full segment always cut.
// So does every picture of a stream with several video programs.
class Cutter {
 public:
  // `born` is earlier than `now` for input that had to wait.
  void handle_packet(Instant now, Instant born, const TsPacket& packet);
  // There is input that the caller holds back. The tables go on waiting, since it may begin with their
  // keyframe.
  void expect_more(Instant now) { tables_since_ = held_since_ = now; }
  // Call it only after handing over all the input there is, or after expect_more().
  void handle_wakeup(Instant now);
  // What it has yet to cut has proved to be no younger than that.
  void backdate(Instant born);
  // Cuts all that it has. More may follow.
  void handle_end();
  // Before any packet: they will go on from these, which have been cut elsewhere.
  void go_on_after(ByteView packets);
  // What follows is another encoder's. Its video is left out up to a keyframe, unless the timestamps go on.
  void begin_stream() { saw_keyframe_ ? void(openings_.emplace()) : lead_in_.allow_editing(); }

  [[nodiscard]] std::optional<Cut> poll_cut();
  [[nodiscard]] Instant next_wakeup() const;
  [[nodiscard]] const ProgramTables& program() const { return reader_.tables(); }
  [[nodiscard]] bool saw_keyframe() const { return saw_keyframe_; }
  [[nodiscard]] bool saw_video() const { return saw_video_; }
  // Once it has seen a keyframe, or will get no more packets.
  [[nodiscard]] std::vector<Cut> take_early_sound();
  [[nodiscard]] const LeadIn::Loss& left_out() const { return lead_in_.loss(); }
  // How many pictures of later encoders it has left out since the last call.
  [[nodiscard]] int take_undecodable() { return std::exchange(undecodable_pictures_, 0); }

 private:
  enum class Opening : std::uint8_t { kAwaited, kMidway, kOver };
  // A packet, and what has become known of it.
  struct Held {
    PacketIndex index = 0;
    Instant born;
    std::array<std::uint8_t, kTsPacketBytes> bytes{};
    bool is_video = false;
    std::optional<std::int64_t> dts;  // If it begins the PES packet in which a picture begins.
    std::int64_t pts = 0;             // Of a keyframe.
    bool keyframe = false;
    bool jumps = false;
  };

  [[nodiscard]] bool follows(int pid) const;
  void note_picture(const AccessUnit& picture);
  void release_held(PacketIndex end);
  [[nodiscard]] bool is_undecodable(const Held& video);
  void add_video(const Held& packet);
  void add_tables(Instant born, const TsPacket& packet);
  void begin_keyframe();
  void limit_media_time(const Held& packet);
  [[nodiscard]] Instant next_release() const;
  [[nodiscard]] Instant next_cut() const;
  void release_tables();
  void append(Instant born, ByteView packets);
  void cut();

  StreamReader reader_;
  LeadIn lead_in_;
  std::set<int> video_pids_;                        // Each program's first.
  std::optional<std::map<int, Opening>> openings_;  // Of the latest encoder's video, by PID.
  int undecodable_pictures_ = 0;
  // From the start of a picture that may yet prove a keyframe. Its first slice tells, a few packets on.
  std::deque<Held> held_;
  Instant held_since_;
  std::optional<int> keyframe_pid_;  // Of the latest place to start, while only keyframes have followed.
  std::optional<std::int64_t> keyframe_pts_;  // Of the latest place to start.
  bool flags_keyframes_ = false;              // The latest had random_access_indicator.
  Cut open_;
  std::optional<Instant> open_video_since_;
  std::optional<std::int64_t> open_dts_;
  // The latest PAT and what has followed it, held back until the next video shows whether they lead a
  // keyframe.
  Cut tables_;
  Instant tables_since_;  // They wait from then, however old they are.
  std::deque<Cut> cuts_;
  bool saw_video_ = false;
  bool saw_keyframe_ = false;
  Instant last_input_ = kLongAgo;
  Instant next_cut_allowed_ = kLongAgo;
};

}  // namespace mixcast
