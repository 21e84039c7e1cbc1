#include "protocol/link/session.h"

#include "base/crypto/chacha.h"

namespace mixcast::linking {
namespace {

// Messages and probes share a key, so each has its own half of the nonces.
std::uint64_t nonce(Content content, std::uint64_t counter) {
  return content == Content::kMessage ? counter : counter | std::uint64_t{1} << 63;
}

}  // namespace

const Crypto& Session::cipher(const Crypto& crypto) const {
  return between_browsers_ ? with_chacha(crypto) : crypto;
}

void Session::seal(const Crypto& crypto, Content content, ByteSpan datagram, Rung rung) {
  const std::uint64_t counter = counters(content).sent++;
  Writer header{datagram};
  write_header(header, {.content = content,
                        .route = keys_.remote,
                        .counter = static_cast<std::uint16_t>(counter),
                        .rung = rung});
  cipher(crypto).seal(keys_.send, nonce(content, counter), header.written(),
                      datagram.subspan(Header::kBytes));
}

std::optional<Unsealed> Session::unseal(const Crypto& crypto, const Header& header, ByteSpan datagram) {
  ReplayWindow& window = counters(header.content).received;
  const std::uint64_t counter = window.expand(header.counter);
  if (!window.is_fresh(counter)) return std::nullopt;

  const ByteSpan box = datagram.subspan(Header::kBytes);
  if (!cipher(crypto).open(keys_.receive, nonce(header.content, counter), datagram.first(Header::kBytes),
                           box)) {
    return std::nullopt;
  }
  window.record(counter);
  return Unsealed{.counter = counter,
                  .plaintext = box.first(box.size() - sizeof(Tag)),
                  .newest = window.is_newest(counter)};
}

}  // namespace mixcast::linking
