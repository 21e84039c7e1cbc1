#pragma once

#include <deque>
#include <functional>
#include <mutex>
#include <nlohmann/json.hpp>
#include <string>

#include "base/units.h"

namespace mixcast::lab {

using Event = nlohmann::json;

// Joins a process's two pipes into one series of events. A segment is played when both its line and its last
// byte have come: its event is held until then, and gains the `fingerprint` of those bytes.
class Transcript {
 public:
  using Sink = std::function<void(Duration at, const Event& event)>;

  explicit Transcript(Sink sink) : sink_(std::move(sink)) {}

  // From any thread.
  void add_line(Duration at, std::string_view line);
  void add_output(Duration at, std::string_view bytes);

 private:
  void match_output(Duration at);

  Sink sink_;
  std::mutex mutex_;
  std::deque<Event> announced_;  // Skips keep their place among the played.
  std::string output_;
};

}  // namespace mixcast::lab
