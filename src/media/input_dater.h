#pragma once

#include <optional>
#include <utility>

#include "base/units.h"
#include "media/lag_watch.h"
#include "media/line_load.h"
#include "media/stream_clock.h"
#include "media/stream_reader.h"

namespace mixcast {

// Input ages from when its source was due to write it, which its reader cannot see. While both keep going,
// that is when it is read. After either has stalled, input has piled up between them. It is then dated by the
// stream's own clock, a frame after a frame, until the dates have caught up with ours.
//
// They never do if the source lost time or input meanwhile. Only its pace tells: a backlog gains on our
// clock, and live input does not. So old dates are *in doubt* until the next gain confirms them. If none
// comes for a while they are *retracted*, and that input was born when it was read.
//
// A source can also fall behind without a stall. LagWatch sees that, and has the last word. But lag is age
// only while it waits in a queue: if the line runs idle, the source itself has lost that time, and is live.
// Where a minute shows neither, it is played as live too, and forgiven_lag() says how old it may be.
class InputDater {
 public:
  // `since`: from when input may have waited unread.
  explicit InputDater(Instant since) : last_look_(since) {}

  // Before each read, and at next_look() even if there is nothing to read.
  void look(Instant now, bool found);
  // Whether the input's protocol shows that the line has held it up.
  void set_known_late(bool late) { known_late_ = late; }
  // Whether the input's protocol shows that nothing waits on the line. If it cannot tell, LineLoad does.
  void set_line_clear(std::optional<bool> clear) { line_clear_ = clear; }
  // Whether the source is paused, or has only just been. Input may then wait in it, though none is found.
  void set_source_waking(bool waking) { source_is_waking_ = waking; }
  // Another encoder has connected. Nothing that follows is older, whatever had piled up before.
  void note_connection(Instant at);
  // The birth of the next packet, which is never later than `read`.
  Instant date(Instant read, const TsPacket& packet);

  [[nodiscard]] Instant next_look() const;
  [[nodiscard]] bool in_doubt() const { return backlog_ && backlog_->in_doubt; }
  // Whether the doubt has just ended in a retraction.
  [[nodiscard]] bool take_retraction() { return std::exchange(retracted_, false); }
  // For how long the source had stalled, once it is seen to catch up.
  [[nodiscard]] std::optional<Duration> take_stall() { return std::exchange(stall_, std::nullopt); }
  // How old the input is, while its source is behind.
  [[nodiscard]] std::optional<Duration> lag() const;
  [[nodiscard]] Duration forgiven_lag() const { return lag_.forgiven(); }

 private:
  struct Pace {
    double packets = 0;
    Duration time{};
    double largest_write = 0;  // In packets. It may be a keyframe whose time has yet to come.
  };
  struct Mark {
    Instant read = kLongAgo;
    PacketIndex packet = 0;
  };
  struct Trial {
    Instant ends;
    Duration lag{};  // As it began.
  };
  struct Backlog {
    Instant born;  // Of the latest frame.
    std::optional<Duration> least_lag;
    std::optional<Duration> least_since_stall;  // A further one.
    Duration gaining{};                         // For how long it has been seen to gain.
    Duration without_gain{};
    Duration before_stall{};  // The part of that which making up for the stall does not undo.
    Duration behind{};        // How much it has fallen behind since it last gained,
    Duration setback{};       // and the most.
    Pace pace;                // Since then, too.
    Pace usual;               // Before it began.
    Duration silence{};       // For how long looks have found nothing.
    bool in_doubt = false;
    std::optional<Duration> source_stall;

    void note_stall();
    void note_wait(Duration wait);
    bool outlasts_silence(Duration more);
    // Whether it has gained, or made up for a stall.
    bool note_frame(Duration step, Duration lag);
    [[nodiscard]] Duration patience() const;
  };

  void handle_frame(std::optional<std::int64_t> dts, Duration silence);
  void await_first_input(Instant now, bool found);
  void weigh_line();
  void weigh_lag();
  [[nodiscard]] bool line_is_clear() const {
    return line_clear_.value_or(runs_slow_ || last_look_ >= idle_from_);
  }
  void suspect_stall(Duration silence, Duration expected);
  void date_backlog(Duration step);
  void end_backlog();

  StreamReader reader_;
  StreamClock stream_clock_;
  LagWatch lag_;
  bool known_late_ = false;
  bool source_is_waking_ = false;
  std::optional<Instant> paused_since_;  // The source, before its first input.
  std::optional<bool> line_clear_;
  LineLoad load_;               // Since the source last kept pace.
  Instant idle_from_ = kNever;  // When it will have shown room for long enough.
  Mark video_end_;              // The latest video packet,
  Mark frame_end_;              // and the last one of the frame before.
  int write_packets_ = 0;       // Read since the last look.
  std::optional<Trial> trial_;  // While the source is behind.
  bool runs_slow_ = false;      // By such a trial, until it keeps pace.
  Instant last_look_;
  Instant connected_ = kLongAgo;
  Instant last_found_ = kLongAgo;
  Instant last_frame_ = kLongAgo;  // Its birth.
  Instant last_frame_read_ = kLongAgo;
  Duration usual_gap_ = 500ms;  // Between writes. Some sources write many frames at a time.
  Pace pace_;
  std::optional<Backlog> backlog_;
  bool retracted_ = false;
  std::optional<Duration> stall_;
};

}  // namespace mixcast
