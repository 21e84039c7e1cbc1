#include "protocol/link/datagrams.h"

#include "base/node.h"

namespace mixcast::linking {
namespace {

template <typename... Enums>
void write_words(Writer& writer, Enums... words) {
  (writer.u64(static_cast<std::uint64_t>(words)), ...);
}

void write_body(Writer& writer, const Knock& knock) { write_words(writer, knock.token, knock.callee); }
void write_body(Writer& writer, const Challenge& challenge) {
  write_words(writer, challenge.token, challenge.cookie);
}
void write_body(Writer& writer, const Punch& punch) { write_words(writer, punch.sender); }

void write_body(Writer& writer, const Hello& hello) {
  write_words(writer, hello.token, hello.cookie);
  writer.bytes(hello.greeting);
}

void write_body(Writer& writer, const Welcome& welcome) {
  write_words(writer, welcome.token);
  writer.bytes(welcome.reply);
}

template <typename Array>
Array read_array(Reader& reader) {
  Array array{};
  reader.copy_to(array);
  return array;
}

std::optional<Handshake> read_body(Reader& reader, std::size_t kind) {
  switch (kind) {
    case Handshake{Knock {}}.index():
      return Knock{Token{reader.u64()}, PeerId{reader.u64()}};
    case Handshake{Challenge {}}.index():
      return Challenge{Token{reader.u64()}, Cookie{reader.u64()}};
    case Handshake{Hello {}}.index():
      return Hello{Token{reader.u64()}, Cookie{reader.u64()}, read_array<Greeting>(reader)};
    case Handshake{Welcome {}}.index():
      return Welcome{Token{reader.u64()}, read_array<Reply>(reader)};
    case Handshake{Punch {}}.index():
      return Punch{PeerId{reader.u64()}};
    default:
      return std::nullopt;
  }
}

}  // namespace

void write_handshake(Writer& writer, const Handshake& handshake) {
  writer.u8(kFirstHandshake + handshake.index());
  writer.u8(kProtocolVersion);
  std::visit([&](const auto& body) { write_body(writer, body); }, handshake);
}

std::optional<Handshake> parse_handshake(ByteView datagram) {
  Reader reader{datagram};
  const std::size_t kind = reader.u8() - kFirstHandshake;
  if (reader.u8() != kProtocolVersion) return std::nullopt;
  const auto handshake = read_body(reader, kind);
  return reader.ok() && reader.remaining() == 0 ? handshake : std::nullopt;
}

void write_probe(Writer& writer, const Probe& probe) {
  writer.u8(probe.echo);
  write_words(writer, probe.cookie);
}

std::optional<Probe> parse_probe(ByteView plaintext) {
  if (plaintext.size() != Probe::kBytes || plaintext[0] > 1) return std::nullopt;
  Reader reader{plaintext};
  return Probe{.echo = reader.u8() == 1, .cookie = Cookie{reader.u64()}};
}

}  // namespace mixcast::linking
