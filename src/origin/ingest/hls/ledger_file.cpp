#include "origin/ingest/hls/ledger_file.h"

#include <fcntl.h>

#include "origin/ingest/stage.h"

namespace mixcast::ingest::hls {
namespace {

constexpr std::size_t kSlotBytes = 128 << 10;
constexpr std::size_t kHeaderBytes = 20;  // A digest of the rest, the serial number, and the body's size.
constexpr Duration kPatience = 30ms;

struct Slot {
  std::uint64_t serial = 0;
  ByteView body;
  bool is_blank = false;
};

Instant wall_zero() { return host_now() - wall_clock().time_since_epoch(); }

Slot read_slot(ByteView file, std::size_t index) {
  Reader in{file.subspan(std::min(index * kSlotBytes, file.size()))};
  const std::uint64_t digest = in.u64();
  const std::uint64_t serial = in.u64();
  const ByteView body = in.bytes(in.u32());
  const bool is_whole =
      in.ok() && digest == digest_of(file.subspan(index * kSlotBytes + 8, kHeaderBytes - 8 + body.size()));
  return is_whole ? Slot{serial, body} : Slot{.is_blank = digest == 0 && serial == 0};
}

Slot newest_slot(ByteView file) {
  const Slot one = read_slot(file, 0);
  const Slot two = read_slot(file, 1);
  return one.serial > two.serial || (two.is_blank && one.serial == 0) ? one : two;
}

}  // namespace

Result<std::optional<Ledger>> LedgerFile::read(const Path& path) {
  if (std::error_code error; !std::filesystem::exists(path, error)) return std::nullopt;
  return read_file(path, 2 * kSlotBytes).and_then([&](const Bytes& file) -> Result<std::optional<Ledger>> {
    const Slot slot = newest_slot(file);
    if (slot.is_blank) return std::nullopt;
    auto ledger = Ledger::decode(slot.body, wall_zero());
    if (!ledger || file.size() != 2 * kSlotBytes) return fail("{} is damaged", path.string());
    return ledger;
  });
}

void LedgerFile::write(const Ledger& ledger, bool is_synced) {
  std::unique_lock lock{mutex_};
  body_ = ledger.encode(wall_zero());
  is_synced_ = is_synced_ || is_synced;
  const bool is_behind = written_ < asked_++;
  changed_.notify_all();
  if (!is_behind) changed_.wait_for(lock, kPatience, [&] { return written_ == asked_; });
}

void LedgerFile::run(const std::stop_token& stop) {
  bool has_failed = false;
  for (std::unique_lock lock{mutex_}; changed_.wait(lock, stop, [&] { return written_ < asked_; });) {
    const std::uint64_t asked = asked_;
    const Bytes body = std::exchange(body_, {});
    const bool is_synced = std::exchange(is_synced_, false);
    lock.unlock();
    Result<> outcome = (file_ ? Result<>{} : open()).and_then([&] { return store(body); });
    lock.lock();
    written_ = asked;
    changed_.notify_all();
    lock.unlock();
    if (outcome && is_synced && fdatasync(file_.get()) != 0)
      outcome = fail_errno("cannot sync {}", path_.string());
    if (!outcome) {
      ::unlink(path_.c_str());  // To go on from an old one would repeat what came since.
      file_ = {};
      if (!std::exchange(has_failed, true))
        tell_trouble(outcome.error() + ", so a restart may not take the segments that it has missed");
    }
    lock.lock();
  }
}

Result<> LedgerFile::open() {
  serial_ = newest_slot(read_file(path_, 2 * kSlotBytes).value_or(Bytes{})).serial;
  file_ = Fd{::open(path_.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0644)};
  if (file_ && ftruncate(file_.get(), 2 * kSlotBytes) == 0) {
    errno = posix_fallocate(file_.get(), 0, 2 * kSlotBytes);
    if (errno == 0) return {};
  }
  return fail_errno("cannot write {}", path_.string());
}

Result<> LedgerFile::store(const Bytes& body) {
  Bytes slot(kHeaderBytes + body.size());
  Writer out{ByteSpan{slot}.subspan(8)};
  out.u64(++serial_);
  out.u32(body.size());
  out.bytes(body);
  Writer{slot}.u64(digest_of(ByteView{out.written()}));
  if (pwrite(file_.get(), slot.data(), slot.size(), serial_ % 2 * kSlotBytes) == std::ssize(slot)) return {};
  return fail_errno("cannot write {}", path_.string());
}

}  // namespace mixcast::ingest::hls
