#pragma once

#include <poll.h>

#include <deque>
#include <functional>

#include "media/connection.h"
#include "media/continuity.h"
#include "media/cutter.h"
#include "media/input_dater.h"
#include "media/log_rest.h"
#include "media/ts_framer.h"
#include "origin/status/holdup.h"
#include "platform/os/backlog.h"
#include "platform/os/system.h"

namespace mixcast {

// Reads MPEG-TS from a file descriptor, and keeps the cuts until the origin can number them. It drops
// none: when it holds too many, it stops reading.
class Ingest {
 public:
  // `on_cut` sees each cut as soon as it is made. `writer_is_paused` is for a writer that can be asked.
  Ingest(Instant now, int fd, std::function<void(Cut&)> on_cut = {},
         std::function<bool()> writer_is_paused = {});

  // It gets the sound from before the first keyframe, which begins the take but is never published.
  void keep_early_sound(std::function<void(const Cut&)> keep) { on_early_sound_ = std::move(keep); }
  // It gets that at a stop too, though no keyframe has come. Not with partners: their takes are joined by
  // pictures, so such a take would repeat their sound.
  void keep_lone_sound() { keeps_lone_sound_ = true; }
  // It hears when an encoder comes or goes, after the cuts that precede that and before those that follow.
  void keep_marks(std::function<void(const ConnectionMark&)> keep) { on_mark_ = std::move(keep); }
  // It hears that input has arrived and is lost, with the birth of the last cut before that, if any, and
  // the time until which it may have come.
  void keep_losses(std::function<void(Instant, Instant)> keep) { on_loss_ = std::move(keep); }
  // For an End, which waits for no more than can have been waiting: how much the writer has on the disk.
  void measure_log_by(std::function<std::size_t()> measure) { log_bytes_ = std::move(measure); }
  // After every sleep, with whether interest() was ready. It fails, and ends, on input that is not MPEG-TS
  // or cannot be read.
  Result<> advance(Instant now, bool readable);
  // After a sleep that advance() does not follow.
  void note_awake(Instant now);
  // Whether we or the writer were paused until a moment ago. Then an empty pipe shows nothing.
  [[nodiscard]] bool is_waking(Instant now) const { return !ended_ && now < awake_by_; }
  // As if the input had ended. A backlog that this leaves unread is warned of.
  void close(Instant now);
  // The same for an End with a stop just behind it, once the writer has had time to wake and to answer.
  void close_soon(Instant now);
  // The same, for a stop, once it has read the pipe, and what follows a backlog within half a second.
  void catch_up_and_close();
  // The same when nothing more will be published, so that only `on_cut` gets the cuts, and they need no room.
  void save_backlog(Instant until);
  // What it reads from now on may never be stored.
  void note_stopping() const;
  // Whether the cuts that it has made are long in getting there.
  void set_disk_is_behind(bool is_behind) { disk_is_behind_ = is_behind; }
  // The disk has refused them for good, from that birth on.
  void note_unwritten(Instant born);
  // These two are for an End, from then on. They give up, with a warning, once more has been read than can
  // have been waiting, or if nothing of it comes. Only the second waits for room however long.
  void close_once_read(Instant now);
  [[nodiscard]] bool owes_backlog(Instant now);
  // A partner has ended the event, and waits only so long for word of a loss.
  void shorten_patience() { longest_halt_ = 5s; }
  // All that it has read from a backlog was born before this.
  [[nodiscard]] Instant caught_up_at() const { return caught_up_at_; }
  [[nodiscard]] std::optional<Cut> poll_cut();
  // What the organizer should know of the input.
  [[nodiscard]] std::optional<std::string> poll_warning();
  // Why input that comes has yielded nothing to publish, or may not be live.
  [[nodiscard]] std::optional<Holdup> flaw(Instant now) const;

  [[nodiscard]] TakeId take_id() const { return next_source_.take; }
  [[nodiscard]] bool has_cut() const { return !cuts_.empty(); }
  [[nodiscard]] bool has_left_backlog() const { return has_left_backlog_; }
  [[nodiscard]] bool ended() const { return ended_; }
  [[nodiscard]] pollfd interest() const { return {reading() ? fd_ : -1, POLLIN}; }
  [[nodiscard]] Instant next_wakeup() const;

 private:
  // A packet whose date is in doubt.
  struct Doubted {
    Instant read;
    Instant dated;
    std::array<std::uint8_t, kTsPacketBytes> bytes;
  };

  [[nodiscard]] bool reading() const;
  [[nodiscard]] bool writer_is_paused() const { return writer_is_paused_ && writer_is_paused_(); }
  [[nodiscard]] bool is_file() const;
  void announce_unstored(Instant now);
  // An End or a stop that the writer does not confirm is a loss.
  void ask_writer(Instant until);
  // For an End or a stop: whether the writer has yet to pass on what had arrived by then.
  bool writer_owes_input();
  // It has long not answered. Or input waits for it, and yet it has long written nothing.
  [[nodiscard]] bool writer_hangs() const;
  [[nodiscard]] bool has_backlog() const;
  // Whether anything waits to be read, or was still coming at full speed a moment ago.
  [[nodiscard]] bool is_behind(Instant now) const;
  bool has_patience(Instant now, bool waits_for_room);
  void hurry(Instant until);
  void leave_backlog(bool is_certain = false);
  // The only way to say that input is lost. mixcast-ingest has said it already when its mark comes.
  void lose(std::string_view what, Instant at);
  void mark_loss(Instant at, Instant until = kLongAgo);
  void finish(Instant now);
  Result<> read(Instant now);
  void take(Instant now, Instant read, const TsPacket& packet);
  void take_mark(Instant now, ConnectionMark mark);
  void guess_doubted(Instant now);
  void release_doubted(Instant now);
  Result<> end(Instant now);
  void begin();
  void collect_cuts();
  void warn_of_oddities(Instant now);
  void warn_of_forgiven_lag();
  void warn_of_losses(Instant now);

  int fd_;
  std::function<void(Cut&)> on_cut_;
  std::function<void(const Cut&)> on_early_sound_;
  std::function<void(const ConnectionMark&)> on_mark_;
  std::function<void(Instant, Instant)> on_loss_;
  std::function<bool()> writer_is_paused_;
  std::function<std::size_t()> log_bytes_;
  const Instant began_ = host_now();
  Instant last_awake_;
  Instant awake_by_ = kLongAgo;
  Bytes buffer_;
  InputDater dater_;
  TsFramer framer_;
  ReplayFilter replays_;
  std::vector<Doubted> doubted_;
  // So many of those have been cut already, as if they were live. Their cuts wait here for their dates.
  std::size_t guessed_ = 0;
  std::vector<Cut> undated_;
  Cutter cutter_;
  TakeOffset next_source_;
  std::deque<Cut> cuts_;
  std::size_t held_bytes_ = 0;
  Instant last_full_read_ = kLongAgo;
  Instant caught_up_at_ = kLongAgo;
  bool catching_up_ = false;
  std::optional<std::size_t> read_since_end_;
  Instant last_progress_ = kLongAgo;
  Duration longest_halt_ = 10s;
  Instant asked_at_ = kNever;
  std::optional<std::int64_t> last_loss_;  // Its offset in the take.
  bool disk_is_behind_ = false;
  bool holds_unstored_ = false;
  bool keeps_lone_sound_ = false;
  bool writer_was_idle_ = false;  // Since the End or the stop.
  bool has_left_backlog_ = false;
  bool lacks_backlog_ = false;  // For certain.
  std::size_t most_backlog_ = kMostBacklogBytes;
  Instant last_born_ = kLongAgo;
  bool is_logged_ = false;  // By mixcast-ingest.
  bool holds_cuts_ = true;
  bool ended_ = false;
  bool empty_ = true;
  bool has_begun_ = false;
  Instant flows_since_;
  Instant last_read_ = kLongAgo;
  bool only_sound_ = false;
  std::deque<std::string> warnings_;
  Duration longest_stall_{};  // Not yet warned of.
  Instant next_stall_warning_ = kLongAgo;
  Instant lagging_since_ = kNever;
  Instant next_lag_warning_ = kLongAgo;
  Duration forgiven_reported_{};
  Instant next_warning_;
  std::uint64_t junk_reported_ = 0;
  Continuity continuity_;
  bool gap_ = false;  // Not yet warned of.
  Instant next_loss_warning_ = kLongAgo;
};

}  // namespace mixcast
