// Records after a real handshake, against OpenSSL's: what the caller sealed arrives once and is answered, and
// nothing else arrives or ends the session.
#include "protocol/webrtc/dtls.h"

#include "fuzz/harness/pieces.h"
#include "protocol/webrtc/sctp.h"
#include "tests/rtc/caller.h"

using namespace mixcast;

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  static rtc::DtlsListener listener;
  rtc::Caller caller{Address::v4(1, 1)};
  SSL* const ssl = caller.ssl.get();
  const rtc::DatagramSink to_caller = [&](ByteView datagram) { caller.receive(datagram); };
  std::optional<rtc::DtlsSession> session;
  while (!session) session = listener.listen(caller.take_output(), {}, to_caller);
  const auto opened = [&](ByteView datagram) {
    Bytes all;
    session->receive(datagram, to_caller,
                     [&](ByteSpan plaintext) { all.insert(all.end(), plaintext.begin(), plaintext.end()); });
    return all;
  };
  while (!session->established()) opened(caller.take_output());

  for (const Bytes& piece : fuzz::pieces_of({data, size})) {
    MIXCAST_CHECK(piece.empty() || opened(piece).empty());
    if (piece.size() < 2 || piece.size() > rtc::kMaxSctpPacket || piece[0] % 2 == 0) continue;
    SSL_write(ssl, piece.data(), static_cast<int>(piece.size()));
    const Bytes record = caller.take_output();
    Bytes forged = record;
    forged[piece[1] % forged.size()] ^= piece[0];
    MIXCAST_CHECK(opened(forged).empty() && opened(record) == piece && opened(record).empty());

    session->write(piece, [&](ByteView answer) {
      BIO_write(SSL_get_rbio(ssl), answer.data(), static_cast<int>(answer.size()));
    });
    Bytes echo(piece.size());
    MIXCAST_CHECK(SSL_read(ssl, echo.data(), static_cast<int>(echo.size())) > 0 && echo == piece);
  }
  MIXCAST_CHECK(!session->ended());
  return 0;
}
