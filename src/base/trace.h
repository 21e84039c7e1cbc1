#pragma once

#include <concepts>
#include <initializer_list>
#include <string>
#include <string_view>
#include <utility>

#include "base/ids.h"
#include "base/units.h"

// Says what was decided and why, so that a failure in the field can be explained. docs/spec/trace.md lists
// them all.
//
//   MIXCAST_TRACE("lane.ordered", {"lane", lane}, {"peer", neighbor.peer}, {"promised_ms", age});
//
// The protocol only formats. The time and the file belong to the Tracer that its driver has put in scope.
// Without one, this costs a comparison, and the fields are not evaluated.
#define MIXCAST_TRACE(decision, ...)          \
  (::mixcast::TraceScope::tracer() == nullptr \
       ? void()                               \
       : ::mixcast::TraceScope::tracer()->record(decision, {__VA_ARGS__}))

namespace mixcast {

// A name and a value, as JSON. Durations are in ms and rates in kbit/s, and their names say so.
class TraceField {
 public:
  TraceField(std::string_view name, std::integral auto value)
      : json_(fmt::format(R"("{}":{})", name, value)) {}
  TraceField(std::string_view name, std::floating_point auto value)
      : json_(fmt::format(R"("{}":{:.3f})", name, value)) {}
  TraceField(std::string_view name, std::string_view text);
  TraceField(std::string_view name, Duration span) : TraceField(name, span / 1ms) {}
  TraceField(std::string_view name, Rate rate) : TraceField(name, rate.bits_per_second / 1000) {}
  TraceField(std::string_view name, PeerId peer);
  TraceField(std::string_view name, const Address& address) : TraceField(name, address.to_string()) {}

  [[nodiscard]] const std::string& json() const { return json_; }

 private:
  std::string json_;
};

class Tracer {
 public:
  virtual ~Tracer() = default;
  void record(std::string_view decision, std::initializer_list<TraceField> fields);

 private:
  // Since whatever zero suits the reader.
  [[nodiscard]] virtual Duration time() const = 0;
  // One JSON object and its newline. It must not block.
  virtual void write(std::string_view line) = 0;
};

// Sends this thread's decisions to a tracer, or to none, for as long as it lives.
class TraceScope {
 public:
  explicit TraceScope(Tracer* tracer) : outer_(std::exchange(current_, tracer)) {}
  TraceScope(const TraceScope&) = delete;
  ~TraceScope() { current_ = outer_; }

  [[nodiscard]] static Tracer* tracer() { return current_; }

 private:
  static inline constinit thread_local Tracer* current_ = nullptr;
  Tracer* outer_;
};

}  // namespace mixcast
