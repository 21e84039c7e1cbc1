#pragma once

#include <map>
#include <mutex>
#include <optional>

#include "platform/os/system.h"

namespace mixcast {

// The bytes that have given way on a full disk, and have not yet shown as room. Some file systems count a
// removed file's room as free only seconds later, and with snapshots never. All writers of a folder share one
// of these, or each would go on removing for the same want.
class FreedRoom {
 public:
  static constexpr Duration kWait = 1s;
  static constexpr int kMostChunks = 6;

  static FreedRoom& of(const Path& folder) {
    static std::mutex mutex;
    static std::map<Path, FreedRoom> all;
    const std::lock_guard lock{mutex};
    return all[folder];
  }

  // Calls `remove`, which returns how many bytes it took, unless enough room is on its way already. False if
  // none is, and nothing went.
  template <typename Remove>
  bool ask(Instant now, std::uint64_t bytes, std::uint64_t chunk_bytes, Remove remove) {
    const std::lock_guard one_at_a_time{removing_};
    std::unique_lock lock{mutex_};
    const std::uint64_t whole_chunks = (bytes + chunk_bytes - 1) / chunk_bytes * chunk_bytes;
    if ((unshown_ > 0 && unshown_ + whole_chunks > kMostChunks * chunk_bytes) ||
        (unshown_ >= bytes && now < removed_at_ + kWait))
      return true;
    lock.unlock();
    const std::uint64_t removed = remove();
    lock.lock();
    if (removed > 0) removed_at_ = now;
    unshown_ += removed;
    return unshown_ > 0;
  }

  void note_free(std::optional<std::uint64_t> free) {
    const std::lock_guard lock{mutex_};
    if (free && free_ && *free > *free_) unshown_ -= std::min(unshown_, *free - *free_);
    free_ = free;
  }

  // Room that is used at once never shows as free. It counts twice, so that a reserve can grow.
  void note_stored(std::uint64_t bytes) {
    const std::lock_guard lock{mutex_};
    unshown_ -= std::min(unshown_, 2 * bytes);
  }

  // The disk has taken a write that it had refused.
  void note_shown() {
    const std::lock_guard lock{mutex_};
    unshown_ = 0;
  }

 private:
  std::mutex removing_;
  std::mutex mutex_;
  std::uint64_t unshown_ = 0;
  std::optional<std::uint64_t> free_;
  Instant removed_at_ = kLongAgo;
};

}  // namespace mixcast
