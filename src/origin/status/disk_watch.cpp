#include "origin/status/disk_watch.h"

namespace mixcast {

Duration time_to_fill(std::uint64_t bytes, Rate stream) {
  constexpr std::uint64_t kCenturySeconds = 100ULL * 365 * 24 * 3600;
  return std::min(bytes / stream.bytes_in(1s), kCenturySeconds) * 1s;
}

void DiskWatch::refresh() {
  if (next_.valid() && next_.wait_for(0s) != std::future_status::ready) return;
  if (next_.valid()) latest_ = next_.get();
  next_ = std::async(std::launch::async, [folder = folder_, limited = retention_.keep_bytes.has_value()] {
    return Reading{Disk{}.free_bytes(folder), limited ? archive_bytes(folder) : 0};
  });
}

std::optional<Duration> DiskWatch::lasts(Rate stream) const {
  if (!latest_.free || stream < Rate::kbps(1) || retention_.oldest_gives_way) return std::nullopt;
  if (const auto keep = retention_.keep_bytes; keep && *keep + *keep / 16 < *latest_.free + latest_.archived)
    return std::nullopt;
  return time_to_fill(*latest_.free, stream);
}

}  // namespace mixcast
