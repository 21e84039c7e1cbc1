#include "platform/os/trace_file.h"

namespace mixcast {
namespace {

constexpr Duration kWritePeriod = 50ms;

}  // namespace

Result<std::unique_ptr<TraceFile>> TraceFile::open(const Path& path, TraceLimits limits) {
  auto outlet = Outlet::open(path);
  if (!outlet) return fail("--trace: {}", outlet.error());
  return std::make_unique<TraceFile>(path, std::move(*outlet), limits);
}

TraceFile::TraceFile(Path path, Outlet outlet, TraceLimits limits)
    : path_(std::move(path)),
      limits_(limits),
      outlet_(std::move(outlet)),
      writer_([this](const std::stop_token& stop) { keep_writing(stop); }) {}

void TraceFile::write(std::string_view line) {
  const std::scoped_lock lock{mutex_};
  if (lost_ > 0 || lines_.size() + line.size() > limits_.waiting_bytes) {
    ++lost_;
  } else {
    lines_ += line;
  }
}

void TraceFile::keep_writing(const std::stop_token& stop) {
  for (bool last = false; !last;) {
    last = stop.stop_requested();
    const std::string lines = take_lines(stop);
    outlet_->queue({reinterpret_cast<const std::uint8_t*>(lines.data()), lines.size()});
    if (const auto written = outlet_->flush().and_then([&] { return rotate_if_full(); }); !written)
      return warn(fmt::format("--trace: {}; going on without", written.error()));
  }
  outlet_->drain(200ms);
}

std::string TraceFile::take_lines(const std::stop_token& stop) {
  std::unique_lock lock{mutex_};
  pause_.wait_for(lock, stop, kWritePeriod, [] { return false; });
  if (outlet_->waiting() > 0) return {};
  if (lost_ > 0) {
    lines_ += fmt::format("{{\"t_ms\":{:.1f},\"what\":\"trace.lost\",\"lines\":{}}}\n", to_ms(time()),
                          std::exchange(lost_, 0));
  }
  return std::exchange(lines_, {});
}

Result<> TraceFile::rotate_if_full() {
  std::error_code error;
  // A link may be /dev/stderr, which is not ours to move.
  const bool plain = is_regular_file(symlink_status(path_, error));
  if (!plain || outlet_->waiting() > 0 || file_size(path_, error) < limits_.file_bytes) return {};
  rename(path_, Path{path_} += ".1", error);
  if (error) return fail("cannot rename {}: {}", path_.string(), error.message());
  return Outlet::open(path_).map([&](Outlet outlet) { outlet_.emplace(std::move(outlet)); });
}

}  // namespace mixcast
