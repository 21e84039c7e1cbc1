#include "origin/ingest/spool.h"

#include "media/log_place.h"
#include "origin/ingest/stage.h"
#include "origin/ingest/transcoder.h"

namespace mixcast::ingest {
namespace {

// End must not wait for what is held of an encoder that goes on sending, since that never runs out.
constexpr Duration kEncoderHasStopped = 100ms;
constexpr Duration kTimeToLook = 300ms;
constexpr std::size_t kSpilledPiece = 1 << 20;

}  // namespace

Spool::Spool(InputPlan plan, std::size_t room) : plan_(std::move(plan)), room_(room) {
  if (!plan_.log_folder.empty()) inherit_log();
}

void Spool::inherit_log() {
  const LogFormat format{kTsPacketBytes,
                         ConnectionMark{ConnectionMark::Kind::kInputMissing, host_now()}.packet()};
  Result<LeftLog> read = LeftLog::read(plan_.log_folder, format, std::max(room_, kLeastLogHead));
  LeftLog left = read ? std::move(*read) : LeftLog{};
  const bool is_whole = read && !log_is_short(plan_.log_folder);
  std::size_t inherited = left.head.size();
  if (inherited > 0) {
    add({kLongAgo, ConnectionMark{ConnectionMark::Kind::kReplayBegins}.packet(), true});
    add({kLongAgo, std::move(left.head), true});
    add({kLongAgo, ConnectionMark{ConnectionMark::Kind::kReplayEnds}.packet(), true});
  }
  for (const Path& file : left.unread) {
    const auto load = [=, is_last = file == left.unread.back()](std::size_t) {
      return read_log_file(file, format, is_last);
    };
    inherited += log_file_size(file);
    add({.due = kLongAgo, .ends_stream = true, .spilled = log_file_size(file), .load = load});
  }
  log_.emplace(
      plan_.log_folder, inherited, std::bind_front(&Spool::untaken_bytes, this), [](const std::string& why) {
        tell_trouble("input cannot be logged, so a crash may cost what has yet to reach the origin: " + why);
      });
  if (!is_whole)
    lose("the input that waited at the crash: " + (read ? "the disk had refused it" : read.error()));
}

void Spool::lose(std::string_view what) {
  tell(fmt::format("lost {}", what));
  add({kLongAgo, packet_of({ConnectionMark::Kind::kInputMissing, host_now()})});
}

std::optional<std::size_t> Spool::untaken_bytes() {
  const std::lock_guard lock{mutex_};
  if (hurry_is_announced(STDOUT_FILENO)) return std::nullopt;
  if (doubt_is_announced(STDOUT_FILENO)) return SIZE_MAX;
  return waiting_bytes_ + writing_bytes_ + transcoding_bytes_ + unread_bytes(STDOUT_FILENO);
}

Spool::~Spool() {
  const std::lock_guard lock{mutex_};
  closed_ = true;
  changed_.notify_all();
}

void Spool::write(Bytes packets, Instant due) {
  if (packets.empty()) return;
  std::unique_lock lock{mutex_};
  const auto has_room = [&] { return has_memory() || may_spill(); };
  // The log looks at the disk only eight times a second.
  if (!log_ ? !has_room() : !changed_.wait_for(lock, kTimeToLook, has_room)) {
    if (host_now() >= next_complaint_) {
      next_complaint_ = host_now() + 10s;
      const std::size_t megabytes = waiting_bytes_ >> 20;
      lock.unlock();
      lose(fmt::format("the room for more input: the origin has yet to read {} MB", megabytes));
      lock.lock();
    }
    while (!has_room()) changed_.wait_for(lock, kTimeToLook);
  }
  if (!has_memory()) return spill(packets);
  lock.unlock();
  add({due, std::move(packets)});
}

// With the lock.
void Spool::spill(ByteView packets) {
  const std::uint64_t offset = log_->add(packets);
  if (!is_spilling() || waiting_.back().spilled >= kSpilledPiece)
    enqueue({.due = kLongAgo, .load = std::bind_front(&RollingLog::fetch, &*log_, offset)});
  waiting_.back().spilled += packets.size();
  waiting_bytes_ += packets.size();
  spilled_bytes_ += packets.size();
}

bool Spool::is_spilling() const {
  return !waiting_.empty() && waiting_.back().load && !waiting_.back().ends_stream;
}

void Spool::hurry() {
  const std::lock_guard lock{mutex_};
  for (Piece& each : waiting_) each.due = kLongAgo;
  changed_.notify_all();
}

void Spool::hurry(Duration by) {
  const std::lock_guard lock{mutex_};
  for (Piece& each : waiting_) each.due = std::max(each.due, kLongAgo + by) - by;
  changed_.notify_all();
}

void Spool::mark(const ConnectionMark& mark, bool ends_stream) {
  hurry();
  add({kLongAgo, packet_of(mark), ends_stream});
}

void Spool::add(Piece piece) {
  const std::lock_guard lock{mutex_};
  if (log_) log_->add(piece.bytes);
  enqueue(std::move(piece));
}

// With the lock.
void Spool::enqueue(Piece piece) {
  waiting_bytes_ += piece.size();
  spilled_bytes_ += piece.spilled;
  waiting_.push_back(std::move(piece));
  last_write_ = host_now();
  if (waiting_.front().due <= last_write_) expect_more(Place::kSpool, true);
  changed_.notify_all();
}

void Spool::await_origin() {
  std::unique_lock lock{mutex_};
  changed_.wait(lock, [&] { return waiting_bytes_ < kBacklogBytes; });
}

void Spool::await_room() {
  std::unique_lock lock{mutex_};
  changed_.wait_for(lock, 2s, [&] { return has_memory() || (is_spilling() && may_spill()); });
}

void Spool::expect_more(Place place, bool waits) {
  const std::lock_guard lock{places_mutex_};
  const bool was_empty = places_.empty();
  waits ? void(places_.insert(place)) : void(places_.erase(place));
  if (places_.empty() != was_empty) announce_backlog(STDOUT_FILENO, was_empty);
}

void Spool::run() {
  while (auto piece = await_due()) {
    if (piece->load) {
      const auto tell_of_loss = [&](const std::string& why) {
        lose("input that waited on the disk: " + why);
      };
      piece->bytes = piece->load(piece->spilled).or_else(tell_of_loss).value_or(Bytes{});
    }
    if (piece->ends_stream) transcoder_.reset();
    if (plan_.renditions.empty() || piece->ends_stream)
      write_all(STDOUT_FILENO, piece->bytes);
    else
      transcode(piece->bytes);
    writing_bytes_ = 0;
  }
  transcoder_.reset();
}

void Spool::transcode(ByteView packets) {
  if (!transcoder_) {
    transcoder_ =
        std::make_unique<Transcoder>(plan_, [this](ByteView ladder, bool more_wait, std::size_t held_bytes) {
          transcoding_bytes_ = held_bytes + ladder.size();
          expect_more(Place::kTranscoder,
                      more_wait || unread_bytes(STDOUT_FILENO) + ladder.size() >= kBacklogBytes);
          write_all(STDOUT_FILENO, ladder);
          transcoding_bytes_ = held_bytes;
          expect_more(Place::kTranscoder, more_wait);
        });
  }
  transcoder_->write(packets);
}

std::optional<Spool::Piece> Spool::await_due() {
  // More at once, and the pipe would stand empty while all is gathered. A stop has no time for that.
  constexpr std::size_t kSlice = 64 << 10;
  std::unique_lock lock{mutex_};
  const auto is_due = [&] { return !waiting_.empty() && (closed_ || waiting_.front().due <= host_now()); };
  while (!is_due()) {
    const Instant now = host_now();
    const Instant stopped = last_write_ + kEncoderHasStopped;
    expect_more(Place::kSpool, !waiting_.empty() && now >= stopped);
    if (closed_) return std::nullopt;
    if (waiting_.empty()) {
      changed_.wait(lock);
    } else {
      changed_.wait_for(lock, std::min(waiting_.front().due, now < stopped ? stopped : kNever) - now);
    }
  }
  expect_more(Place::kSpool, true);
  Piece slice = std::move(waiting_.front());
  waiting_.pop_front();
  const auto may_join = [](const Piece& each) { return !each.ends_stream && !each.load; };
  for (; is_due() && slice.bytes.size() < kSlice && may_join(slice) && may_join(waiting_.front());
       waiting_.pop_front())
    slice.bytes.insert(slice.bytes.end(), waiting_.front().bytes.begin(), waiting_.front().bytes.end());
  waiting_bytes_ -= writing_bytes_ = slice.size();
  spilled_bytes_ -= slice.spilled;
  changed_.notify_all();
  return slice;
}

}  // namespace mixcast::ingest
