#pragma once

#include <atomic>
#include <condition_variable>
#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <utility>

#include "base/bytes.h"
#include "base/units.h"
#include "media/input_plan.h"
#include "media/ts_framer.h"
#include "origin/ingest/keyframe_aligner.h"
#include "origin/ingest/line_watch.h"
#include "origin/ingest/parameter_set_repeater.h"
#include "origin/ingest/program_chooser.h"
#include "origin/ingest/spool.h"

namespace mixcast::ingest {

// An encoder may be silent for seconds while its lookahead fills or its line stalls, so it is kept for long.
// But one that reconnects must not be locked out by its own dead connection, so it is soon made to yield.
inline constexpr Duration kYieldAfterSilence = 2s;
// One that has been silent for this long may well have hung, so another is kept waiting instead of refused.
inline constexpr Duration kFalteringAfterSilence = 500ms;
inline constexpr Duration kDropAfterSilence = 15s;
inline constexpr std::string_view kTaken = "another encoder is already publishing";

// One line on stderr, for the organizer.
void tell(std::string_view line);
// The same as a warning. Input that is lost is for Stage::lose().
void tell_trouble(std::string_view line);
// Whether such an encoder had more to send is not known.
void tell_broken_off(std::string_view who, std::string_view why);
void tell_refusal(std::string_view who, std::string_view why);

// Our stdout, which one publisher at a time may write MPEG-TS to. Shared between threads.
class Stage {
 public:
  struct Publisher {
    std::string id;  // Of its turn. No other has it, in this process or a later one.
    std::string who;
    bool has_connection = false;
  };

  struct Successor {
    Instant since;
    Bytes stream;
  };

  // The right to write, for as long as it lives.
  class Turn {
   public:
    Turn(Stage& stage, std::string who, std::function<void()> hang_up);
    Turn(const Turn&) = delete;
    ~Turn();

    // Passes on whole TS packets only, so that a broken encoder cannot stop the origin, and not before `due`.
    // Keyframes get the parameter sets that they lack.
    void write(ByteView bytes, Instant due = kLongAgo);
    // The same for a source that loses nothing by waiting for the origin.
    void write_patiently(ByteView bytes);
    // The same for one that the network holds back for a moment without a loss.
    void write_in_time(ByteView bytes);
    [[nodiscard]] const InputPlan& plan() const { return stage_.plan_; }
    void lose(std::string_view what) { stage_.lose(what); }
    // Tells the origin whether more has arrived than has been written, so that an End waits for it.
    void expect_more(bool waits) { stage_.spool_.expect_more(Spool::Place::kSocket, waits); }
    // The same for input that a converter holds, until the turn ends.
    void expect_conversion() { stage_.spool_.expect_more(Spool::Place::kConverter, true); }
    // For each arrival: whether the line's queue seems empty. The origin is told while the line is clear.
    void note_line(bool seems_empty);
    [[nodiscard]] bool is_in_mid_packet() const { return stage_.stream_.framer.held_bytes() > 0; }
    [[nodiscard]] bool falters() const { return silence() >= kFalteringAfterSilence; }
    [[nodiscard]] bool silent() const { return silence() >= kYieldAfterSilence; }

   private:
    friend Stage;
    // Time that we spend waiting for the origin to read is not the encoder's.
    [[nodiscard]] Duration silence() const;
    void tell_of_junk();

    Stage& stage_;
    const std::string id_;
    const Instant began_;
    Instant showed_key_at_ = kLongAgo;  // So it stays for one that needs none.
    std::string who_;
    std::function<void()> hang_up_;
    std::atomic<Instant> heard_;  // kNever during a write.
    LineWatch line_;
    std::optional<bool> line_clear_;
    std::size_t junk_bytes_ = 0;  // Not yet told of.
    Instant next_junk_report_ = kLongAgo;
  };

  // Each publisher that shows a key is noted in the folder `admissions`, if there is one.
  explicit Stage(InputPlan plan = {}, std::string admissions = {}, std::size_t room = spool_room())
      : plan_(std::move(plan)), admissions_(std::move(admissions)), spool_(plan_, room) {}

  [[nodiscard]] const InputPlan& plan() const { return plan_; }
  // Null, and a refusal is told, while another publisher is on. Another thread may call `hang_up`, which
  // must make the turn end soon. It is null for a publisher without a connection. `key` is the stream key
  // that it has shown, if it needs one. It is refused if that has been replaced since.
  [[nodiscard]] std::unique_ptr<Turn> claim(const std::string& who, std::function<void()> hang_up,
                                            const std::optional<std::string>& key = {});
  // For a sender without a connection, whose first bytes came at `since`, or at a time that is not known. If
  // it had the last turn too, it goes on with the same stream.
  [[nodiscard]] std::unique_ptr<Turn> claim_since(const std::string& who, std::optional<Instant> since);
  // Something that is known to have been sent, or offered, cannot be passed on. See Spool::lose().
  void lose(std::string_view what) { spool_.lose(what); }
  void hurry() { spool_.hurry(); }
  void hurry(Duration by) { spool_.hurry(by); }
  [[nodiscard]] std::uint64_t log_place(bool hastens) { return spool_.log_place(hastens); }
  [[nodiscard]] bool has_logged(std::uint64_t place) const { return spool_.has_logged(place); }
  // Like Turn::expect_more(), but it lasts from one such sender to the next.
  void expect_datagrams(bool wait) { spool_.expect_more(Spool::Place::kDatagrams, wait); }
  // Logs the streams of those that would follow the publisher. So a
  // crash loses none of them, and if the publisher speaks again they are forgotten.
  void log_successors(const std::vector<Successor>& successors);
  // Whether a publisher is on that has been heard within that time.
  [[nodiscard]] bool is_taken(Duration within = kYieldAfterSilence);
  // Before claim(), for a caller that will not try again: waits until a faltering publisher speaks, has left
  // or must yield.
  void wait_while_faltering();
  // Whether another publisher is on and well. Tells a refusal if so.
  [[nodiscard]] bool turns_away(const std::string& who);
  [[nodiscard]] std::optional<Publisher> publisher();
  // Hangs up on that publisher, if it is still on, and gives it a moment to leave.
  void drop(const std::string& id);
  // The same for one that was on by then, on this host's clock, when its event was ended.
  void drop_earlier(Instant ended);

  // The stream key is asked of each new connection, so a change spares the publisher. But one that came after
  // `old_held_at`, on this host's clock, may have shown a key that was replaced already, and is dropped.
  void set_key(std::string key, Instant old_held_at = kNever);
  [[nodiscard]] std::string key();
  [[nodiscard]] bool is_key(const std::string& shown);

 private:
  struct Stream {
    TsFramer framer{TsFramer::Medium::kNetwork};
    ProgramChooser chooser{std::vector<int>{}};
    ParameterSetRepeater repeater;
    KeyframeAligner aligner;
    std::string sender;  // If it has no connection.

    [[nodiscard]] Bytes pass(ByteView bytes);
    [[nodiscard]] Bytes flush();
  };

  // Tells a refusal if another publisher stays.
  bool make_way(const std::string& who, std::unique_lock<std::mutex>& lock);
  void hang_up(std::unique_lock<std::mutex>& lock, Duration patience = 1s);

  const InputPlan plan_;
  const std::string admissions_;
  std::mutex mutex_;
  std::string key_;
  std::condition_variable freed_;
  Turn* turn_ = nullptr;
  Stream stream_;  // Of the latest turn.
  Spool spool_;
};

}  // namespace mixcast::ingest
