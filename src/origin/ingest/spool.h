#pragma once

#include <condition_variable>
#include <deque>
#include <mutex>
#include <set>
#include <thread>

#include "media/connection.h"
#include "media/input_plan.h"
#include "platform/os/backlog.h"
#include "platform/os/rolling_log.h"

namespace mixcast::ingest {

class Transcoder;

// The one way from the encoders to our stdout, through the transcoder if the plan has one. It writes on a
// thread of its own, so that reading goes on while the origin is held up. All is first added to the plan's
// log. A log that is there already is a crashed predecessor's, and is replayed. A backlog beyond its room
// waits only in the log, for as long as the disk has room.
class Spool {
 public:
  // Where more input can wait that an End must not overtake.
  enum class Place : std::uint8_t { kSocket, kDatagrams, kConverter, kSpool, kTranscoder };

  explicit Spool(InputPlan plan, std::size_t room = spool_room());
  Spool(const Spool&) = delete;
  // Writes all that is left at once, and waits for that.
  ~Spool();

  // Whole TS packets, which are passed on in order, and not before `due`. It waits only if it has no room,
  // and marks that as a loss.
  void write(Bytes packets, Instant due = kLongAgo);
  // All that has been written is due at once.
  void hurry();
  // It is due that much sooner.
  void hurry(Duration by);
  // See RollingLog. Without a log there is nothing to wait for.
  [[nodiscard]] std::uint64_t log_place(bool hastens) { return log_ ? log_->place(hastens) : 0; }
  [[nodiscard]] bool has_logged(std::uint64_t place) const { return !log_ || log_->has_saved(place); }
  // The only way to say that input is lost. It logs "lost " and `what`, and marks the place, so that the End
  // and the export fail. Any thread may call it.
  void lose(std::string_view what);
  // It hurries. The transcoder begins anew with each stream.
  void mark(const ConnectionMark& mark, bool ends_stream);
  // What a crash is to leave behind all that has been written, unless more is written first.
  void log_ahead(Bytes packets) {
    if (log_) log_->set_tail(std::move(packets));
  }
  // For a source that loses nothing by waiting.
  void await_origin();
  // For one that loses nothing by a short wait.
  void await_room();
  // The origin is told while any place has some.
  void expect_more(Place place, bool waits);

 private:
  struct Piece {
    Instant due;
    Bytes bytes;
    bool ends_stream = false;  // The transcoder must finish first.
    // In place of `bytes`: so many wait on the disk, and this reads them.
    std::size_t spilled = 0;
    std::function<Result<Bytes>(std::size_t)> load;

    [[nodiscard]] std::size_t size() const { return bytes.size() + spilled; }
  };

  [[nodiscard]] Bytes packet_of(const ConnectionMark& mark) const {
    return plan_.marks_connections ? mark.packet() : Bytes{};
  }
  void add(Piece piece);
  void spill(ByteView packets);
  void enqueue(Piece piece);
  [[nodiscard]] bool has_memory() const { return waiting_bytes_ - spilled_bytes_ < room_; }
  [[nodiscard]] bool is_spilling() const;
  [[nodiscard]] bool may_spill() { return log_ && log_->has_room(); }
  void inherit_log();
  [[nodiscard]] std::optional<std::size_t> untaken_bytes();
  void run();
  // Nothing only at the end.
  std::optional<Piece> await_due();
  void transcode(ByteView packets);

  const InputPlan plan_;
  const std::size_t room_;
  Instant next_complaint_ = kLongAgo;  // Of the thread that has the turn.
  std::mutex places_mutex_;
  std::set<Place> places_;
  std::mutex mutex_;  // For the next six.
  std::condition_variable changed_;
  std::deque<Piece> waiting_;
  std::size_t waiting_bytes_ = 0;
  std::size_t spilled_bytes_ = 0;  // Of those.
  Instant last_write_;
  bool closed_ = false;
  std::atomic<std::size_t> writing_bytes_ = 0;
  std::atomic<std::size_t> transcoding_bytes_ = 0;
  std::optional<RollingLog> log_;
  std::unique_ptr<Transcoder> transcoder_;
  std::jthread writer_{&Spool::run, this};
};

}  // namespace mixcast::ingest
