#pragma once

#include <optional>

#include "base/bytes.h"

// What the ends of a data channel say to each other, apart from the datagrams that it carries.
// docs/browsers.md has the layouts.
namespace mixcast::rtc {

enum class Signal : std::uint8_t {
  kPassOn = 0x10,  // Address, text: give this to the browser that you know at that address.
  kPassedOn,       // Address, text: the browser that I know at that address sends you this.
  kPing,           // Is this channel still known to you?
  kPong,
  // Between browsers: see FastPath.
  kKnock,  // By RTP.
  kHeard,
  kLeft,  // I send by the channel again.
};

inline constexpr std::size_t kMaxSignalText = 600;
// From one channel. A joiner calls about ten browsers at once, and repeats itself.
inline constexpr double kSignalsPerSecond = 60;

constexpr bool is_signal(ByteView message) {
  return !message.empty() && message[0] >= static_cast<std::uint8_t>(Signal::kPassOn) &&
         message[0] <= static_cast<std::uint8_t>(Signal::kLeft);
}

struct Envelope {
  Address browser;
  ByteView text;
};

inline Bytes write_signal(Signal signal, const Envelope& envelope) {
  Bytes message(1 + 19 + envelope.text.size());
  Writer out{message};
  out.u8(static_cast<std::uint8_t>(signal));
  out.address(envelope.browser);
  out.bytes(envelope.text);
  message.resize(out.size());
  return message;
}

inline std::optional<Envelope> parse_envelope(ByteView message) {
  Reader in{message};
  in.u8();
  const Envelope envelope{in.address(), in.bytes(in.remaining())};
  if (!in.ok() || !envelope.browser.browser || envelope.text.size() > kMaxSignalText) return std::nullopt;
  return envelope;
}

struct Errand {
  Address to;  // Only over a channel that is open already.
  Bytes message;
};

// What any host, native or not, does for the sender of a signal.
inline std::optional<Errand> serve_signal(const Address& from, ByteView message) {
  const Signal signal{message[0]};
  if (signal == Signal::kPing) return Errand{from, {static_cast<std::uint8_t>(Signal::kPong)}};
  const auto envelope = signal == Signal::kPassOn ? parse_envelope(message) : std::nullopt;
  if (!envelope) return std::nullopt;
  return Errand{envelope->browser, write_signal(Signal::kPassedOn, {from, envelope->text})};
}

}  // namespace mixcast::rtc
