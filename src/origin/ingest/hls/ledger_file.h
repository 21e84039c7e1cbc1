#pragma once

#include <condition_variable>
#include <mutex>
#include <thread>

#include "origin/ingest/hls/ledger.h"
#include "platform/os/system.h"

namespace mixcast::ingest::hls {

// Keeps a ledger on disk. The file has two slots with a checksum each, which are written by turns, so a full
// disk or a power cut leaves one whole. A thread of its own writes, so that a disk that hangs holds nothing
// up.
class LedgerFile {
 public:
  // Nothing if there is none. It fails if it is damaged.
  static Result<std::optional<Ledger>> read(const Path& path);

  explicit LedgerFile(Path path) : path_(std::move(path)) {}

  // Waits a moment for it to be safe from a crash of the program. If it `is_synced`, a power cut soon spares
  // it too.
  void write(const Ledger& ledger, bool is_synced);

 private:
  void run(const std::stop_token& stop);
  Result<> open();
  Result<> store(const Bytes& body);

  const Path path_;
  std::mutex mutex_;  // For the next four.
  std::condition_variable_any changed_;
  Bytes body_;
  bool is_synced_ = false;
  std::uint64_t asked_ = 0;
  std::uint64_t written_ = 0;

  Fd file_;
  std::uint64_t serial_ = 0;  // Of the newest slot.
  std::jthread thread_{std::bind_front(&LedgerFile::run, this)};
};

}  // namespace mixcast::ingest::hls
