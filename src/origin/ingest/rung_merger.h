#pragma once

#include <deque>
#include <memory>
#include <set>
#include <utility>

#include "base/units.h"
#include "media/stream_reader.h"

namespace mixcast::ingest {

// Makes a ladder of a source and of the rungs that a transcoder makes of it. Each rung becomes a program that
// shares the source's audio and data. The source's own packets pass unchanged and in order, but for its
// tables.
//
// The source is held for a steady time, in which the transcoder must deliver. Only a keyframe
// after which the source has stalled waits longer, since the transcoder needs the next frames to deliver it.
// If the stall outlasts that wait too, the rungs' keyframe follows when the source goes on or ends.
// Otherwise rungs that lack one of the source's keyframes pause, until they have another in time. A
// transcoder that falls behind again must first keep up for a while, since each pause costs the viewers who
// have returned.
class RungMerger {
 public:
  // What the transcoder is to get: the source's video, from a keyframe on.
  struct Work {
    Bytes packets;
    bool begins_anew = false;  // It needs a new transcoder.
    // Each new size, timeline or PID has a transcoder of its own, and the one before it is to finish.
    std::vector<Bytes> successors;
  };

  // What a transcoder needs to go on where another has died.
  struct Resumption {
    Bytes packets;                    // From the keyframe before.
    std::vector<Duration> delivered;  // By rung: so much from that keyframe on is not to be made again.
  };

  // The source's name comes first.
  explicit RungMerger(std::vector<std::string> names) : names_(std::move(names)), rungs_(names_.size() - 1) {}

  // Both take whole TS packets. The transcoder's video tracks are the rungs, in order, and have no B-frames.
  [[nodiscard]] Work add_source(Instant now, ByteView packets);
  void add_transcoded(ByteView packets);
  // The transcoder has delivered all, and its successor's output follows.
  void switch_transcoder();
  // The transcoder has ended, with all of its output or without. The next keyframe begins anew.
  void end_transcoded(bool whole);
  // Instead of that, for a transcoder that has died. Nothing if none can go on, or one has since the last
  // keyframe.
  [[nodiscard]] std::optional<Resumption> resume();

  [[nodiscard]] Bytes poll(Instant now);
  // The rungs' last pictures, which a transcoder gives up only when its input ends.
  [[nodiscard]] Bytes finish();
  [[nodiscard]] Instant next_wakeup() const;
  [[nodiscard]] std::size_t held_bytes() const { return held_.size() * kTsPacketBytes; }
  // How many keyframes in a row have lacked their rungs. None before the first.
  [[nodiscard]] std::optional<int> missed_keyframes() const { return missed_; }
  [[nodiscard]] bool is_on_air() const { return missed_ == 0 && probation_ == 0; }
  // Why the source can have no rungs. It then passes byte for byte.
  [[nodiscard]] std::optional<std::string> refusal() const;

 private:
  struct Picture {
    std::int64_t pts = 0;
    std::int64_t dts = 0;
    bool keyframe = false;
    bool is_first = false;  // Of a transcoder.
  };
  // A keyframe that has left without its rungs, which were on air until then.
  struct Owed {
    std::int64_t pts = 0;
    Instant waited_until;
  };
  // The ladder's tables, and the PIDs that the rungs have in them.
  struct Layout {
    std::vector<std::pair<int, Bytes>> sections;
    std::vector<int> video_pids;
  };
  struct Held {
    Instant arrived;
    Instant due;
    std::array<std::uint8_t, kTsPacketBytes> bytes{};
    bool is_replaced = false;        // It is part of a table that the layout has too.
    std::optional<Picture> picture;  // Whose PES packet begins here.
    std::shared_ptr<const Layout> layout;
  };

  void follow_tables();
  void note_picture(const AccessUnit& picture, Work& work);
  void add_work(PacketIndex end, Work& work);
  [[nodiscard]] Bytes tables_of_work() const;
  void remember(const Held& passed);
  void take_transcoded(std::vector<AccessUnit> pictures);
  void write_tables(const std::shared_ptr<const Layout>& layout, Bytes& out);
  void write_picture(const Held& first, const Picture& picture, Bytes& out);
  // When the rungs can have the keyframe that is held first. Never, while too few pictures follow it.
  [[nodiscard]] Instant keyframe_is_transcoded_by() const;
  void judge_keyframe(const Held& first, const Picture& picture);
  void count_keyframe(bool in_time);
  void write_owed_keyframe(const Layout& layout, Bytes& out);
  // Their pictures that are to be shown before `until`. Only the first may be a keyframe, if so told.
  void write_rungs(std::optional<std::int64_t> until, bool with_keyframe, const Layout& layout, Bytes& out);
  [[nodiscard]] bool rungs_have_keyframe(std::int64_t pts) const;
  void drop_before_keyframe(std::int64_t pts);

  std::vector<std::string> names_;
  StreamReader source_;
  StreamReader transcoded_;
  std::shared_ptr<const Layout> layout_;  // Null unless the source is one program with H.264.
  std::shared_ptr<const Layout> written_layout_;
  std::pair<int, int> size_;  // The width and height of the source's latest keyframe.
  int version_ = 0;
  std::deque<Held> held_;
  std::vector<Held> passed_;  // The video since the last keyframe that has left, if it may be needed again.
  std::optional<PacketIndex> worked_;  // The next packet for the transcoder, if there is one.
  int worked_pid_ = 0;
  std::int64_t last_time_ = 0;  // Of the source's latest picture.
  Duration frame_time_ = 40ms;
  Duration hold_{};
  int pictures_ = 0;
  std::vector<std::deque<AccessUnit>> rungs_;
  std::map<std::size_t, std::int64_t> delivered_;  // By rung: its latest PTS.
  std::set<std::size_t> resuming_;  // Their next pictures begin anew, where the source need not.
  std::optional<int> missed_;
  std::optional<Owed> owed_;
  int lapses_ = 0;               // Of this transcoder.
  int probation_ = 0;            // Keyframes that it has yet to deliver in time.
  std::int64_t reordering_ = 0;  // PTS less DTS, of the source's latest keyframe.
  std::optional<std::int64_t> pcr_;
  bool tables_due_ = false;
  std::map<int, int> counters_;  // By PID.
};

}  // namespace mixcast::ingest
