#pragma once

#include <gmock/gmock.h>

#include <deque>
#include <functional>

#include "lab/source/frames.h"
#include "tests/system/program.h"

namespace mixcast::testing {

// An event on loopback: a key, a tracker, a live source, and the origins and viewers that a test starts.
// Tests wait for what should happen, not for a time, so a slow machine makes them slow and nothing worse.
class Stage : public ::testing::Test {
 protected:
  // With `ip`, such as "[::1]", everything that a test does not place elsewhere listens there.
  explicit Stage(std::string ip = {});

  // Nobody listens there.
  [[nodiscard]] std::string free_address();
  [[nodiscard]] lab::Command origin_command(const std::string& listen) const;
  [[nodiscard]] lab::Command view_command(const std::string& listen) const;

  // Fed by the source, while run_until() runs.
  Program& start_origin(const lab::Command& wrapper = {});
  Program& start_viewer(Fd output = {});
  void end_input() { input_ = Fd{}; }

  [[nodiscard]] bool run_until(const std::function<bool()>& done);
  void run_for(Duration span);
  [[nodiscard]] bool plays(const Program& viewer, std::size_t more_segments);

  // What all the origins have published, in order.
  [[nodiscard]] std::vector<Json> published() const;
  // Promises 1 and 2, but for the age.
  void expect_exact(const Program& viewer, const Bytes& output) const;
  // Promise 5.
  void expect_archived(const Program& origin, int list_status = 0) const;

  Scratch scratch;
  const Path data = scratch / "data";
  std::string channel;
  std::string tracker_address;
  std::string origin_address;
  int origin_kbps = 20'000;
  int delay_ms = 1800;
  std::optional<Program> tracker;
  Bytes stream;
  Bytes fed;  // What the latest origin was given.

 private:
  void feed_due_frames();

  std::string ip_;
  int hosts_ = 0;
  std::vector<lab::Frame> frames_;
  std::size_t next_frame_ = 0;
  ByteView unfed_;  // What a full pipe did not take of that frame.
  std::optional<Instant> source_start_;
  Fd input_;
  std::deque<Program> origins_;
  std::deque<Program> viewers_;
};

}  // namespace mixcast::testing
