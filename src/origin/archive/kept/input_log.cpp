#include "origin/archive/kept/input_log.h"

#include <fcntl.h>
#include <sys/file.h>

#include <map>
#include <thread>

#include "media/connection.h"
#include "media/log_rest.h"
#include "origin/archive/kept/files.h"
#include "platform/os/rolling_log.h"

namespace mixcast {
namespace {

constexpr std::size_t kLabelBytes = 25;  // Earlier forms lack the time, or the clock too.
// The last stored picture may begin in the file before the last.
constexpr std::size_t kLastFiles = 2;
// The room of what has given way may show only later.
constexpr Duration kRoomPeriod = 100ms;
constexpr int kMostTries = 100;

Fd locked(const Path& folder, int how) {
  Fd lock{::open(folder.c_str(), O_RDONLY | O_CLOEXEC)};
  return lock && flock(lock.get(), how | LOCK_NB) == 0 ? std::move(lock) : Fd{};
}

Result<InputLabel> read_label(const Path& folder) {
  return read_file(folder / "take", kLabelBytes).map([](Bytes bytes) {
    bytes.resize(kLabelBytes);
    Reader in{bytes};
    return InputLabel{TakeId{in.u64()}, in.u8() != 0, Duration{static_cast<std::int64_t>(in.u64())},
                      EventTime{Duration{static_cast<std::int64_t>(in.u64())}}};
  });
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
    for (const Path& file : std::span{files}.last(std::min(files.size(), kLastFiles))) {
      auto chunk = read_chunk(file);
      if (!chunk) return fail("{}", chunk.error());
      for (Segment& record : chunk->segments) {
        end.previous = std::max(end.previous, &files == &writers.back() ? record.id : record.previous);
        if (record.source.take != take) continue;
        end.born = std::max(end.born, record.born);
        const std::int64_t offset = record.source.offset;
        records.emplace(offset, std::move(record));
      }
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

// What `log` has beyond `last`.
std::vector<Segment> cut_log(const Path& data, const InputLabel& label, const Segment& last, ByteView log,
                             bool is_short, std::vector<KeptLoss>* losses) {
  const auto date = [&](Instant at) { return EventTime{at.time_since_epoch() + label.clock_offset}; };
  // Without a stored cut, a mark has the date. Input that long had no keyframe may have left that behind.
  EventTime reached = last.media.empty() ? label.time : last.born;
  const StreamEnd end{last.media, Instant{reached.time_since_epoch() - label.clock_offset}};
  const Bytes rest = rest_of_log(last.media.empty() ? StreamEnd{} : end, log);
  const SegmentId previous = label.alone ? last.previous : 0;
  std::vector<Segment> cuts;
  TakeOffset source = last.source.plus(last.media.size());
  for (SegmentId id = highest_kept(data); Cut & cut : cut_rest(end, rest)) {
    cuts.push_back({.id = ++id,
                    .born = reached = date(cut.born),
                    .keyframe = cut.keyframe,
                    .size = cut.size,
                    .media = std::move(cut.media),
                    .previous = previous,
                    .source = std::exchange(source, source.plus(cut.size))});
  }
  if (losses == nullptr) return cuts;
  for (const TsPacket packet : ts_packets(rest)) {
    const auto mark = ConnectionMark::parse(packet);
    if (mark && mark->kind == ConnectionMark::Kind::kInputMissing)
      losses->push_back(unread_input(data, std::min(date(mark->at), reached), previous));
  }
  if (is_short) losses->push_back(unread_input(data, reached, previous));
  return cuts;
}

Result<> spool_log(const Path& data, const Retention& retention) {
  std::vector<KeptLoss> losses;
  const auto cuts = read_input_log(data, &losses);
  if (!cuts)
    return fail("{}. Mend that, or remove {} to give that input up", cuts.error(),
                input_log_in(data).string());
  if (!losses.empty()) warn("lost some of the input that waited at the last crash or stop, for want of room");
  std::ranges::for_each(losses, note_unread);
  Disk disk;
  const Salt salt{Reader{fresh_seed()}.u64()};
  for (std::span<const Segment> rest = *cuts; !rest.empty();) {
    std::size_t count = 0;
    for (std::size_t bytes = 0; count < rest.size() && bytes < kChunkBytes;)
      bytes += record_bytes(rest[count++]);
    const auto part = std::exchange(rest, rest.subspan(count)).first(count);
    const Path file = chunk_path(kept_in(data), part.front().id, salt);
    for (int tries = 0; !write_kept(file, 0, part, disk); std::this_thread::sleep_for(kRoomPeriod)) {
      const bool is_full = errno == ENOSPC;
      auto failed = fail_errno("cannot write {}", file.string());
      ::unlink(file.c_str());
      if (!is_full || ++tries > kMostTries || !retention.give_way(data, kChunkBytes, disk))
        return fail("{}. An export has it meanwhile. Make room, and start again", failed.value());
    }
    note_held(file, {Held::Edge::of(part.front()), Held::Edge::of(part.back())});
    if (rest.empty() && part.back().previous == 0) seal_kept(file);
  }
  return {};
}

void remove_log(const Path& folder) {
  std::error_code ignored;
  std::filesystem::remove(folder / "take", ignored);
  std::filesystem::remove_all(folder, ignored);
}

}  // namespace

Result<> adopt_input_log(const Path& data, const Retention& retention) {
  if (!locked(input_log_in(data), LOCK_SH)) return {};
  return spool_log(data, retention)
      .map([&] { remove_log(input_log_in(data)); })
      .map_error([](const std::string& why) {
        return "input from before the last crash or stop has yet to be stored: " + why;
      });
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
  const Fd file{::open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0644)};
  if (file && disk.write(file, 0, bytes) && disk.sync(file) && disk.sync_entry(path)) return {};
  return fail_errno("cannot write {}", path.string());
}

void unlabel_input_log(const Path& data) { ::unlink((input_log_in(data) / "take").c_str()); }

Result<std::vector<Segment>> read_input_log(const Path& data, std::vector<KeptLoss>* losses) {
  const Path folder = input_log_in(data);
  if (!is_there(folder / "take")) return {};
  if (!locked(folder, LOCK_SH) && errno == EWOULDBLOCK) return {};
  const auto label = read_label(folder);
  const auto log = RollingLog::read(folder, kTsPacketBytes);
  if (!is_there(folder / "take")) return {};  // A start has spooled it meanwhile.
  if (!label || !log) return fail("{}", !label ? label.error() : log.error());
  const bool is_short = RollingLog::is_short(folder);
  if (label->take == TakeId{} || (log->empty() && !is_short)) return {};
  return read_end_of(label->take, data).map([&](const Segment& last) {
    return cut_log(data, *label, last, *log, is_short, losses);
  });
}

}  // namespace mixcast
