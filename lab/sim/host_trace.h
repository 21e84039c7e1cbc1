#pragma once

#include <filesystem>
#include <fstream>

#include "base/trace.h"

namespace mixcast::lab {

// One simulated host's decisions, by the lab's clock.
class HostTrace final : public Tracer {
 public:
  explicit HostTrace(const std::filesystem::path& file) : file_(file) {}
  void set_time(Duration now) { now_ = now; }

 private:
  [[nodiscard]] Duration time() const override { return now_; }
  void write(std::string_view line) override { file_ << line; }

  std::ofstream file_;
  Duration now_{};
};

}  // namespace mixcast::lab
