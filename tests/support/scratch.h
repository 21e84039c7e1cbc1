#pragma once

#include <fcntl.h>
#include <gtest/gtest.h>

#include <cstdlib>
#include <fstream>
#include <iostream>

#include "base/segment.h"
#include "platform/os/pipe.h"

namespace mixcast::testing {

// A folder that is gone after the test, unless the test has failed.
class Scratch {
 public:
  Scratch() {
    std::string name = std::filesystem::temp_directory_path() / "mixcast-XXXXXX";
    MIXCAST_CHECK(mkdtemp(name.data()) != nullptr);
    path_ = name;
  }
  Scratch(const Scratch&) = delete;
  ~Scratch() {
    if (::testing::Test::HasFailure()) {
      std::cout << "The test's files are kept in " << path_ << '\n';
    } else {
      std::filesystem::remove_all(path_);
    }
  }

  Path operator/(const Path& name) const { return path_ / name; }

 private:
  Path path_;
};

// Appends what can be read without waiting.
template <typename Container>
void read_available(const Fd& fd, Container& into) {
  fcntl(fd.get(), F_SETFL, O_NONBLOCK);
  std::array<std::uint8_t, 65'536> buffer;
  for (ssize_t count = 0; (count = ::read(fd.get(), buffer.data(), buffer.size())) > 0;) {
    into.insert(into.end(), buffer.begin(), buffer.begin() + count);
  }
}

inline Bytes contents(const Path& path) { return read_file(path, SIZE_MAX).value(); }

inline void put(const Path& path, ByteView bytes) {
  std::ofstream{path}.write(reinterpret_cast<const char*>(bytes.data()), std::ssize(bytes));
}

inline Bytes noise(std::size_t size, std::uint64_t seed) {
  Random random{seed};
  Bytes bytes(size);
  for (auto& byte : bytes) byte = static_cast<std::uint8_t>(random.next());
  return bytes;
}

inline Segment noise_segment(SegmentId id, std::size_t size, bool keyframe = true) {
  return {.id = id, .born = EventTime{id * 1s}, .keyframe = keyframe, .size = size, .media = noise(size, id)};
}

}  // namespace mixcast::testing
