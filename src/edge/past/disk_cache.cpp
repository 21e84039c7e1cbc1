#include "edge/past/disk_cache.h"

#include <fcntl.h>

namespace mixcast::past {

Result<std::unique_ptr<DiskCache>> DiskCache::open(const Path& folder, std::uint64_t most_bytes,
                                                   double share) {
  Fd ring{::open(folder.c_str(), O_TMPFILE | O_RDWR | O_CLOEXEC, 0600)};
  if (!ring) return fail_errno("cannot make a file in {}", folder.string());
  std::error_code unlimited;
  const auto free = static_cast<double>(std::filesystem::space(folder, unlimited).available);
  const std::uint64_t capacity = std::min(most_bytes, static_cast<std::uint64_t>(free * share / 2));
  return std::unique_ptr<DiskCache>{new DiskCache{std::move(ring), capacity}};
}

void DiskCache::put(const std::string& name, std::string_view file) {
  if (file.size() >= capacity_) return;
  std::unique_lock lock{mutex_};
  if (const std::uint64_t room = capacity_ - end_ % capacity_; room < file.size()) end_ += room;
  const Extent extent{std::exchange(end_, end_ + file.size()), file.size()};
  for (; !order_.empty() && order_.front().first + capacity_ < end_; order_.pop_front()) {
    const auto old = extents_.find(order_.front().second);
    if (old->second.position == order_.front().first) extents_.erase(old);
  }
  extents_[name] = extent;
  order_.emplace_back(extent.position, name);
  lock.unlock();
  std::ignore = ::pwrite(ring_.get(), file.data(), file.size(), offset_of(extent));
}

std::optional<std::string> DiskCache::get(const std::string& name) {
  std::unique_lock lock{mutex_};
  const auto found = extents_.find(name);
  if (found == extents_.end()) return std::nullopt;
  const Extent extent = found->second;
  lock.unlock();
  std::string file(extent.size, '\0');
  if (::pread(ring_.get(), file.data(), file.size(), offset_of(extent)) != std::ssize(file))
    return std::nullopt;
  return file;
}

}  // namespace mixcast::past
