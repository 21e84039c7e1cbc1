#pragma once

#include <string>

#include "lab/sim/web/tcp.h"

// HTTP/1.1 in TLS 1.3, as messages of a simulated connection. It takes two round trips to open.
namespace mixcast::lab::web {

// The first byte. A request is followed by its target, and a head by its status (2) and any short body.
// A chunk is one TLS record: its size (2), and the frame of the HTTP stream that it completes, if any.
enum class Message : std::uint8_t { kSyn, kHello, kRequest, kHead, kChunk, kEnd };

inline constexpr std::size_t kClientHelloBytes = 1800;
inline constexpr std::size_t kServerHelloBytes = 4000;
inline constexpr std::size_t kRequestBytes = 600;
inline constexpr std::size_t kHeadBytes = 300;
inline constexpr std::size_t kChunkOverhead = 30;

// Compressed, as `make` builds them: index.html, and viewer.wasm with worker.js.
inline constexpr std::string_view kPagePath = "/";
inline constexpr std::string_view kCodePath = "/viewer.wasm";
// The page's three parts, in their order: what it shows, its script, and the script's rules.
inline constexpr std::size_t kMarkupBytes = 4'500;
inline constexpr std::size_t kScriptBytes = 32'500;
inline constexpr std::size_t kRulesBytes = 17'500;
inline constexpr std::size_t kCodeBytes = 560'000;
// Those two in parts.
inline constexpr std::string_view kPartPath = "/part-00-viewer.wasm";
inline constexpr std::size_t kCodeParts = 24;
// Its answer is only a head.
inline constexpr std::string_view kRacePath = "/race";

inline Bytes message(Message type, ByteView rest = {}) {
  Bytes bytes(1 + rest.size(), static_cast<std::uint8_t>(type));
  copy_bytes(rest, ByteSpan{bytes}.subspan(1));
  return bytes;
}

inline Bytes numbered(Message type, std::size_t number, ByteView body = {}) {
  Bytes rest(2 + body.size());
  Writer out{rest};
  out.u16(number);
  out.bytes(body);
  return message(type, rest);
}

inline constexpr std::string_view kScheme = "https://";
inline std::string url_of(const Address& server) { return std::string{kScheme} + server.to_string() + "/"; }
inline Address server_of(std::string_view url) {
  return *Address::parse(url.substr(kScheme.size(), url.size() - kScheme.size() - 1));
}

}  // namespace mixcast::lab::web
