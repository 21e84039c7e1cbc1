#pragma once

#include <gtest/gtest.h>

#include "lab/run/process.h"
#include "tests/support/scratch.h"

namespace mixcast::testing {

// A wall clock that a test can set, for the programs that it wraps. The machine's is not ours to set.
class FakeClock {
 public:
  FakeClock() {
    set("+1d");
    lab::Command date = wrapper();
    date.insert(date.end(), {"date", "+%s"});
    EXPECT_GT(std::stoll(lab::output_of(date).value()), std::time(nullptr) + 3600) << "needs libfaketime";
    set("+0");
  }

  void set(const char* offset) const {
    std::ofstream{files_ / "next"} << offset;
    std::filesystem::rename(files_ / "next", files_ / "offset");
  }

  [[nodiscard]] lab::Command wrapper() const {
    return {"env",
            "LD_PRELOAD=/usr/$LIB/faketime/libfaketime.so.1",
            "FAKETIME_TIMESTAMP_FILE=" + (files_ / "offset").string(),
            "FAKETIME_NO_CACHE=1",
            "FAKETIME_DONT_FAKE_MONOTONIC=1",
            "FAKETIME_DISABLE_SHM=1",
            "ASAN_OPTIONS=verify_asan_link_order=0"};
  }

 private:
  Scratch files_;
};

}  // namespace mixcast::testing
