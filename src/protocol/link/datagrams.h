#pragma once

#include <optional>
#include <variant>

#include "base/crypto/crypto.h"
#include "base/rung.h"

// What links put on the wire. docs/spec/link.md shows the layouts.
namespace mixcast::linking {

// Where a sealed datagram's keys are, at its receiver. Each handshake for a slot takes another generation, so
// that a live link and the one that may replace it can be told apart.
struct Route {
  static constexpr int kGenerations = 32;
  static constexpr int kSlots = 8192;

  std::uint16_t slot = 0;
  std::uint8_t generation = 0;

  auto operator<=>(const Route&) const = default;
};

// The owner's messages and the link's own probes are counted apart.
enum class Content : std::uint8_t { kMessage = 0x40, kProbe = 0x60 };

struct Header {
  static constexpr std::size_t kBytes = 5;

  Content content{};
  Route route;
  std::uint16_t counter = 0;  // Its low bits.
  Rung rung = kWholeStream;   // That its messages are about.
};

inline void write_header(Writer& writer, const Header& header) {
  writer.u8(static_cast<std::uint8_t>(header.content) | header.route.generation);
  writer.u16(header.route.slot + header.rung * Route::kSlots);
  writer.u16(header.counter);
}

// Nothing, unless the datagram has the shape of a sealed one.
inline std::optional<Header> parse_header(ByteView datagram) {
  if (datagram.size() < Header::kBytes + sizeof(Tag)) return std::nullopt;
  Reader reader{datagram};
  const std::uint8_t first = reader.u8();
  const auto generation = static_cast<std::uint8_t>(first % Route::kGenerations);
  const auto content = static_cast<Content>(first - generation);
  if (content != Content::kProbe && content != Content::kMessage) return std::nullopt;
  const std::uint16_t slot = reader.u16();
  return Header{.content = content,
                .route = {static_cast<std::uint16_t>(slot % Route::kSlots), generation},
                .counter = reader.u16(),
                .rung = static_cast<Rung>(slot / Route::kSlots)};
}

// Whoever returns it can receive at the address that it was sent to.
enum class Cookie : std::uint64_t {};
// Names one dial. Only those on its path can know it.
enum class Token : std::uint64_t {};

using Greeting = std::array<std::uint8_t, 67>;  // Noise's first message: e, s, and the dialer's route.
using Reply =
    std::array<std::uint8_t, 99>;  // Noise's second: e, then s and the answerer's route, each sealed.

struct Knock {
  static constexpr int kBytes = 18;  // On the wire.

  Token token{};
  PeerId callee{};
};

struct Challenge {
  Token token{};
  Cookie cookie{};
};

struct Hello {
  static constexpr int kBytes = 18 + sizeof(Greeting);

  Token token{};
  Cookie cookie{};
  Greeting greeting{};
};

struct Welcome {
  Token token{};
  Reply reply{};
};

struct Punch {
  static constexpr int kBytes = 10;

  PeerId sender{};
};

// The first byte on the wire is this plus the index of the alternative.
inline constexpr std::uint8_t kFirstHandshake = 0x08;
using Handshake = std::variant<Knock, Challenge, Hello, Welcome, Punch>;
inline constexpr std::size_t kMaxHandshakeBytes = 2 + sizeof(Token) + sizeof(Reply);

void write_handshake(Writer& writer, const Handshake& handshake);
std::optional<Handshake> parse_handshake(ByteView datagram);

// Travels sealed. Its receiver sends the cookie back in an echo.
struct Probe {
  static constexpr std::size_t kBytes = 9;

  bool echo = false;
  Cookie cookie{};
};

void write_probe(Writer& writer, const Probe& probe);
std::optional<Probe> parse_probe(ByteView plaintext);

}  // namespace mixcast::linking
