#pragma once

#include <string_view>

#include "protocol/delivery/clip.h"

namespace mixcast::delivery {

// Edges count from 0, in the order in which they were added. The driver knows their URLs.
using EdgeId = std::size_t;
// One request for the HTTP stream (docs/spec/http-stream.md). They count from 1.
using RequestId = std::uint32_t;

// Why a request has been refused, or has ended.
struct Refusal {
  // web/stream/rules.js has these in the same order.
  enum class Reason : std::uint8_t {
    kLost,    // No answer, or one that is not an edge's.
    kAbsent,  // 404.
    kForged,
    kTicket,
    kFull,
    kWaiting,
    kOther,
  };

  Reason reason = Reason::kLost;
  Duration retry{};
};

// What the rules have a browser, or the lab, do for them. None of these may call back into the rules.
class Driver {
 public:
  virtual ~Driver() = default;

  // `options` are the request's query, but for any ticket.
  virtual void open(Instant now, RequestId request, EdgeId edge, std::string_view options) = 0;
  // Asks that request's edge for another rung from the next switch point on.
  virtual void change(Instant now, RequestId request, std::string_view options) = 0;
  // Once for each request, however it has ended.
  virtual void close(RequestId request) = 0;

  virtual void play(Instant now, const Clip& clip) = 0;
  // What comes next does not follow what was played, so a decoder needs a keyframe.
  virtual void break_off() = 0;
  // An edge has failed, video has begun or resumed, or the event has ended. Steer soon.
  virtual void note_news() {}

  // From 0 to 1, at random. It keeps pages from acting all at once.
  [[nodiscard]] virtual double luck() = 0;
};

}  // namespace mixcast::delivery
