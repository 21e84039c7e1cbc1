#include "origin/archive/kept/input_log.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <deque>
#include <map>
#include <thread>

#include "media/connection.h"
#include "media/log_rest.h"
#include "origin/archive/checksum.h"
#include "origin/archive/kept/files.h"
#include "platform/os/backlog.h"
#include "platform/os/log_files.h"

namespace mixcast {
namespace {

constexpr std::size_t kLabelBytes = 25;
// The last stored picture may begin in the file before the last.
constexpr std::size_t kLastFiles = 2;
// After a power cut, the log may end so long before the archive.
constexpr Duration kLongestLag = 15s;
// The room of what has given way may show only later.
constexpr Duration kRoomPeriod = 100ms;
// Of the log, before its last file that is copied. The cutter may hold so much back.
constexpr std::size_t kLeastOverlap = 4 * kMaxSegmentBytes;
constexpr int kMostTries = 100;

Fd locked(const Path& folder, int how) {
  Fd lock{::open(folder.c_str(), O_RDONLY | O_CLOEXEC)};
  return lock && flock(lock.get(), how | LOCK_NB) == 0 ? std::move(lock) : Fd{};
}

struct StoredLabel : InputLabel {
  bool is_older = false;  // Than format 5. It has no checksum and no time, and may lack the clock.
};

Result<StoredLabel> read_label(const Path& folder) {
  return read_file(folder / "take", kLabelBytes + kChecksumBytes)
      .and_then([&](Bytes bytes) -> Result<StoredLabel> {
        const bool is_older = bytes.size() == 9 || bytes.size() == 17;
        if (!is_older && !checked("take", bytes, kLabelBytes))
          return fail("{} is damaged", (folder / "take").string());
        bytes.resize(kLabelBytes);
        Reader in{bytes};
        const auto span = [&] { return Duration{static_cast<std::int64_t>(in.u64())}; };
        return StoredLabel{{TakeId{in.u64()}, in.u8() != 0, span(), EventTime{span()}}, is_older};
      });
}

// Of one writer's last files, as far back as the log may end.
Result<std::vector<Segment>> read_last_records(std::span<const Path> files, TakeId take) {
  std::vector<Segment> records;
  EventTime latest;
  for (std::size_t count = 1; count <= files.size(); ++count) {
    auto chunk = read_chunk(files[files.size() - count]);
    if (!chunk) return fail("{}", chunk.error());
    EventTime earliest = EventTime::max();
    for (Segment& record : chunk->segments) {
      if (record.source.take == take)
        std::tie(earliest, latest) =
            std::pair{std::min(earliest, record.born), std::max(latest, record.born)};
      records.push_back(std::move(record));
    }
    if (count >= kLastFiles && (earliest == EventTime::max() || earliest < latest - kLongestLag)) break;
  }
  return records;
}

// The last bytes that the disk has of a take without a gap, as one record with the latest birth. Its
// `previous` is the last segment that was stored by then.
Result<Segment> read_end_of(TakeId take, const Path& data) {
  const auto chunks = list_chunks(data);
  const auto spooled = list_kept(data);
  if (!chunks || !spooled) return fail("{}", !chunks ? chunks.error() : spooled.error());
  std::vector<std::vector<Path>> writers = by_writer({spooled->begin(), spooled->end()});
  writers.push_back(*chunks);
  Segment end{.previous = 1, .source = {take}};
  std::multimap<std::int64_t, Segment> records;
  for (const std::vector<Path>& files : writers) {
    auto last = read_last_records(files, take);
    if (!last) return fail("{}", last.error());
    for (Segment& record : *last) {
      end.previous = std::max(end.previous, &files == &writers.back() ? record.id : record.previous);
      if (record.source.take != take) continue;
      end.born = std::max(end.born, record.born);
      const std::int64_t offset = record.source.offset;
      records.emplace(offset, std::move(record));
    }
  }
  for (const auto& [offset, record] : records) {
    if (offset > end.source.plus(end.media.size()).offset) {
      end.source = record.source;
      end.media.clear();
    }
    const std::int64_t had =
        std::min(end.source.plus(end.media.size()).offset - offset, std::ssize(record.media));
    end.media.insert(end.media.end(), record.media.begin() + had, record.media.end());
  }
  return end;
}

EventTime modified_at(const Path& file) {
  struct stat facts {};
  if (::stat(file.c_str(), &facts) != 0) return wall_clock();
  return EventTime{facts.st_mtim.tv_sec * 1s + facts.st_mtim.tv_nsec / 1000 * 1us};
}

// By the event clock, which may be ahead of the disk's. Input that came faster than real time must not be
// dated beyond that, or an End would pass it by.
EventTime last_write_of(const LeftLog& log, const InputLabel& label, const Path& folder) {
  const Path last = !log.unread.empty()  ? log.unread.back()
                    : !log.files.empty() ? log.files.back().path
                                         : folder;
  return modified_at(last) + std::max<Duration>(label.time - modified_at(folder / "take"), 0s);
}

// What one file of the log adds.
struct Part {
  Path file;
  std::size_t bytes = 0;
  std::vector<Segment> cuts;
  std::vector<KeptLoss> losses;
};

using PartVisitor = std::function<Result<>(Part)>;

// Turns the log into cuts of the spool, which go on from the last that the disk has.
class Continuation {
 public:
  Continuation(const Path& data, const InputLabel& label, const Segment& last, const LeftLog& log)
      : data_(data),
        offset_(label.clock_offset),
        // Without a stored cut, a mark has the date. Input that long had no keyframe may have left that
        // behind.
        end_{last.media, Instant{(last.media.empty() ? label.time : last.born).time_since_epoch() - offset_}},
        rest_(last.media.empty() ? StreamEnd{} : end_, log.head),
        cutter_(end_, label.alone),
        previous_(label.alone ? last.previous : 0),
        source_(last.source.plus(last.media.size())),
        id_(highest_kept(data)),
        latest_(std::max(last.born, last_write_of(log, label, input_log_in(data)))) {}

  Part add(const Path& file, ByteView bytes, bool is_last) {
    Part part{file, bytes.size()};
    for (Cut& cut : cutter_.add(rest_.pass(bytes), is_last)) {
      part.cuts.push_back({.id = ++id_,
                           .born = date(cut.born),
                           .keyframe = cut.keyframe,
                           .size = cut.size,
                           .media = std::move(cut.media),
                           .previous = previous_,
                           .source = std::exchange(source_, source_.plus(cut.size))});
    }
    std::vector<Instant> losses = cutter_.take_losses();
    if (is_last && log_is_short(input_log_in(data_))) losses.push_back(cutter_.reached());
    for (const Instant at : losses) part.losses.push_back(unread_input(data_, date(at), previous_));
    return part;
  }

 private:
  [[nodiscard]] EventTime date(Instant at) const {
    return std::min(EventTime{at.time_since_epoch() + offset_}, latest_);
  }

  Path data_;
  Duration offset_;
  StreamEnd end_;
  LogRest rest_;
  RestCutter cutter_;
  SegmentId previous_;
  TakeOffset source_;
  SegmentId id_;
  EventTime latest_;
};

Result<> read_parts(const Path& data, const StoredLabel& label, const PartVisitor& visit) {
  const LogFormat format{kTsPacketBytes, ConnectionMark{ConnectionMark::Kind::kInputMissing, kNever}.packet(),
                         label.is_older};
  auto log = LeftLog::read(input_log_in(data), format, std::max(spool_room(), kLeastLogHead));
  if (!log) return fail("{}", log.error());
  if (log->head.empty() && !log_is_short(input_log_in(data))) return {};
  const auto last = read_end_of(label.take, data);
  if (!last) return fail("{}", last.error());
  Continuation continuation{data, label, *last, *log};
  for (ByteView head = log->head; const auto& [file, bytes] : log->files) {
    if (auto done = visit(continuation.add(file, head.first(bytes), false)); !done) return done;
    head = head.subspan(bytes);
  }
  for (const Path& file : log->unread) {
    auto done = read_log_file(file, format, file == log->unread.back()).and_then([&](const Bytes& bytes) {
      return visit(continuation.add(file, bytes, false));
    });
    if (!done) return done;
  }
  return visit(continuation.add({}, {}, true));
}

// Not while its server runs.
bool is_left(const Path& folder) {
  return is_there(folder / "take") && (locked(folder, LOCK_SH) || errno != EWOULDBLOCK);
}

Result<> visit_parts(const Path& data, const PartVisitor& visit) {
  const Path folder = input_log_in(data);
  if (!is_left(folder)) return {};
  return read_label(folder).and_then(
      [&](const StoredLabel& label) { return read_parts(data, label, visit); });
}

// Moves the log into the spool file by file, so that it needs little room. A start that is cut short leaves
// enough of the log for the next one to find its place.
class Adoption {
 public:
  Adoption(const Path& data, const Retention& retention) : data_(data), retention_(retention) {}

  Result<> add(const Part& part) {
    if (!part.losses.empty() && !std::exchange(has_loss_, true))
      warn("lost some of the input that waited at the last crash or stop: the recording lacks it");
    std::ranges::for_each(part.losses, note_unread);
    for (std::span<const Segment> rest = part.cuts; !rest.empty();) {
      if (bytes_ >= kChunkBytes) bytes_ = 0;
      std::size_t count = 0;
      std::size_t bytes = 0;
      while (count < rest.size() && bytes_ + bytes < kChunkBytes) bytes += record_bytes(rest[count++]);
      if (auto written = append(std::exchange(rest, rest.subspan(count)).first(count), bytes); !written)
        return written;
    }
    if (part.file.empty()) return {};
    copied_.push_back({part.file, part.bytes});
    copied_bytes_ += part.bytes;
    for (; !part.cuts.empty() && copied_.size() > 3 &&
           copied_bytes_ - copied_.front().bytes - part.bytes > kLeastOverlap;
         copied_.pop_front()) {
      copied_bytes_ -= copied_.front().bytes;
      ::unlink(copied_.front().path.c_str());
    }
    return {};
  }

  // Also if it has failed, since no other process goes on with its files.
  void seal() const {
    if (held_.last.id != 0 && held_.last.previous == 0) seal_kept(file_);
  }
  [[nodiscard]] bool lacks_room() const { return lacks_room_; }

 private:
  Result<> append(std::span<const Segment> cuts, std::size_t bytes) {
    const Path file = bytes_ == 0 ? chunk_path(kept_in(data_), cuts.front().id, salt_) : file_;
    for (int tries = 0; !write_kept(file, bytes_, cuts, disk_); std::this_thread::sleep_for(kRoomPeriod)) {
      lacks_room_ = errno == ENOSPC;
      auto failed = fail_errno("cannot write {}", file.string());
      std::ignore =
          bytes_ == 0 ? ::unlink(file.c_str()) : ::truncate(file.c_str(), static_cast<off_t>(bytes_));
      if (!lacks_room_ || ++tries > kMostTries || !retention_.give_way(data_, bytes, disk_)) return failed;
    }
    lacks_room_ = false;
    held_ = {bytes_ == 0 ? Held::Edge::of(cuts.front()) : held_.first, Held::Edge::of(cuts.back())};
    note_held(file_ = file, held_);
    bytes_ += bytes;
    return {};
  }

  const Path& data_;
  const Retention& retention_;
  Disk disk_;
  const Salt salt_{Reader{fresh_seed()}.u64()};
  Path file_;  // The last file of the spool,
  Held held_;
  std::size_t bytes_ = 0;             // and its size, while it has room.
  std::deque<LeftLog::File> copied_;  // Of the log, and still there.
  std::size_t copied_bytes_ = 0;
  bool has_loss_ = false;
  bool lacks_room_ = false;
};

void remove_log(const Path& folder) {
  std::error_code ignored;
  std::filesystem::remove(folder / "take", ignored);
  std::filesystem::remove_all(folder, ignored);
}

}  // namespace

Result<> adopt_input_log(const Path& data, const Retention& retention) {
  if (!locked(input_log_in(data), LOCK_SH)) return {};
  Adoption adoption{data, retention};
  const Result<> adopted = visit_parts(data, std::bind_front(&Adoption::add, &adoption));
  adoption.seal();
  if (adopted) return remove_log(input_log_in(data)), adopted;
  return fail("input from before the last crash or stop has yet to be stored: {}. {}", adopted.error(),
              adoption.lacks_room() ? "An export has it meanwhile. Make room, and start again"
                                    : fmt::format("Mend that, or remove {} to give that input up",
                                                  input_log_in(data).string()));
}

Result<InputLogFolder> InputLogFolder::create(const Path& data, const Retention& retention) {
  if (const auto adopted = adopt_input_log(data, retention); !adopted) return fail("{}", adopted.error());
  const Path path = input_log_in(data);
  Disk disk;
  Fd lock{create_folders(path, disk) ? ::open(path.c_str(), O_RDONLY | O_CLOEXEC) : -1};
  if (!lock || flock(lock.get(), LOCK_EX | LOCK_NB) != 0) return fail_errno("cannot use {}", path.string());
  return InputLogFolder{path, std::move(lock)};
}

InputLogFolder::~InputLogFolder() {
  if (lock_ && !is_there(path_ / "take")) remove_log(path_);
}

void InputLogFolder::discard() const { remove_log(path_); }

Result<> label_input_log(const Path& data, const InputLabel& label) {
  if (!is_there(input_log_in(data))) return {};
  const Path path = input_log_in(data) / "take";
  Bytes bytes(kLabelBytes);
  Writer out{bytes};
  out.u64(static_cast<std::uint64_t>(label.take));
  out.u8(label.alone ? 1 : 0);
  out.u64(label.clock_offset.count());
  out.u64(label.time.time_since_epoch().count());
  Disk disk;
  const Path draft = Path{path}.concat(".new");
  const Fd file{::open(draft.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0644)};
  if (file && disk.write(file, 0, with_checksum("take", bytes)) && disk.sync(file) &&
      ::rename(draft.c_str(), path.c_str()) == 0 && disk.sync_entry(path))
    return {};
  return fail_errno("cannot write {}", path.string());
}

void unlabel_input_log(const Path& data) { ::unlink((input_log_in(data) / "take").c_str()); }

Result<std::vector<Segment>> read_input_log(const Path& data, std::vector<KeptLoss>* losses) {
  Part all;
  const Result<> read = visit_parts(data, [&](Part part) -> Result<> {
    std::ranges::move(part.cuts, std::back_inserter(all.cuts));
    std::ranges::move(part.losses, std::back_inserter(all.losses));
    return {};
  });
  if (!is_there(input_log_in(data) / "take")) return {};  // A start has spooled it meanwhile.
  if (!read) return fail("{}", read.error());
  if (losses != nullptr) std::ranges::move(all.losses, std::back_inserter(*losses));
  return std::move(all.cuts);
}

std::optional<std::size_t> spool_bytes_beside_log(const Path& data) {
  if (!is_left(input_log_in(data))) return std::nullopt;
  std::size_t bytes = 0;
  for (const Path& file : list_kept(data).value_or(std::vector<Path>{})) bytes += size_of(file);
  return bytes;
}

std::size_t input_log_bytes(const Path& data) {
  std::size_t bytes = 0;
  for (const auto& [number, file] : list_log_files(input_log_in(data)).value_or(std::map<long, Path>{}))
    bytes += log_file_size(file);
  return bytes;
}

}  // namespace mixcast
