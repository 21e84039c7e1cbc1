#pragma once

#include <gtest/gtest.h>
#include <unistd.h>

#include "origin/ingest.h"
#include "platform/os/pipe.h"

namespace mixcast::testing {

class Ingesting : public ::testing::Test {
 protected:
  // A tenth of a second's input, for an origin that is not ready.
  void write(const Bytes& bytes) {
    ASSERT_EQ(::write(source.writing.get(), bytes.data(), bytes.size()), std::ssize(bytes));
    outcome = ingest.advance(now, true).and_then([&] { return ingest.advance(now += 100ms, false); });
  }
  // Without a continuity counter, frames that are alike would be one packet sent twice.
  Bytes counted(Bytes packet) {
    packet[3] |= ++counter % 16;
    return packet;
  }
  void close() {
    source.writing = Fd{};
    outcome = ingest.advance(now, true);
  }

  Pipe source = Pipe::open();
  Instant now{1h};
  Ingest ingest{now, source.reading.get()};
  Result<> outcome;
  int counter = 0;
};

}  // namespace mixcast::testing
