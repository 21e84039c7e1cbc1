#pragma once

#include <condition_variable>
#include <memory>
#include <mutex>
#include <optional>
#include <thread>

#include "base/trace.h"
#include "platform/os/outlet.h"

namespace mixcast {

struct TraceLimits {
  std::size_t waiting_bytes = 1 << 20;  // Beyond this, lines are counted and lost.
  std::size_t file_bytes = 64 << 20;    // Beyond this, FILE becomes FILE.1 and begins anew.
};

// The file or pipe of --trace, in Unix time. A thread of its own writes it, so a slow disk holds nothing up.
class TraceFile final : public Tracer {
 public:
  static Result<std::unique_ptr<TraceFile>> open(const Path& path, TraceLimits limits = {});
  TraceFile(Path path, Outlet outlet, TraceLimits limits);

 private:
  [[nodiscard]] Duration time() const override { return wall_clock().time_since_epoch(); }
  void write(std::string_view line) override;

  void keep_writing(const std::stop_token& stop);
  [[nodiscard]] std::string take_lines(const std::stop_token& stop);
  Result<> rotate_if_full();

  const Path path_;
  const TraceLimits limits_;
  std::optional<Outlet> outlet_;

  std::mutex mutex_;
  std::condition_variable_any pause_;
  std::string lines_;
  std::uint64_t lost_ = 0;

  std::jthread writer_;  // Last, since it uses all the rest.
};

}  // namespace mixcast
