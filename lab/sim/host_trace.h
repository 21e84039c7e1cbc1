#pragma once

#include <filesystem>
#include <fstream>
#include <map>

#include "base/trace.h"

namespace mixcast::lab {

// One simulated host's decisions, by the lab's clock.
class HostTrace final : public Tracer {
 public:
  explicit HostTrace(const std::filesystem::path& file) : file_(file) {}
  void set_time(Duration now) {
    for (const auto& [kind, bytes] : now / 1s != now_ / 1s ? std::exchange(bytes_, {}) : Counts{})
      record("lab.bytes", {{"kind", kind}, {"bytes", bytes}});
    now_ = now;
  }
  void count(std::string_view kind, int bytes) { bytes_[kind] += bytes; }

 private:
  using Counts = std::map<std::string_view, int>;

  [[nodiscard]] Duration time() const override { return now_; }
  void write(std::string_view line) override { file_ << line; }

  std::ofstream file_;
  Duration now_{};
  Counts bytes_;  // In this second.
};

}  // namespace mixcast::lab
