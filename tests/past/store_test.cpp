#include "edge/past/store.h"

#include <gtest/gtest.h>

#include <thread>

#include "platform/os/system.h"

namespace mixcast::past {
namespace {

struct WatchedSource : Source {
  Answer fetch_head(const std::string& /*folder*/, const std::stop_token& /*stop*/) override { return {}; }
  Answer fetch_slice(const std::string& /*folder*/, const SliceName& /*name*/,
                     const std::stop_token& /*stop*/, const http::Client::Progress& /*progress*/) override {
    Answer answer{Answer::Kind::kFound, std::string(1000, 'x'), true};
    buffer = answer.file.data();
    return answer;
  }

  const void* buffer = nullptr;
};

TEST(PastStore, KeepsNoMemoryOfAFetchingThread) {
  const auto source = std::make_shared<WatchedSource>();
  Store store{source};
  Store::File file;
  for (const Instant limit = host_now() + 1min; !file && host_now() < limit; std::this_thread::sleep_for(1ms))
    file = store.slice({}, "", {"1", "r0", 1}).file;
  ASSERT_TRUE(file);
  EXPECT_EQ(*file, std::string(1000, 'x'));
  EXPECT_NE(file->data(), source->buffer);
}

}  // namespace
}  // namespace mixcast::past
