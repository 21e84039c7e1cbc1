// No text crashes the reader of tickets or of issuers' keys, even where every signature holds.
#include "base/crypto/base64.h"
#include "lab/stand_in_crypto.h"
#include "protocol/ticket/jwt.h"
#include "protocol/ticket/keys.h"

using namespace mixcast;

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  const Crypto& crypto = lab::gullible_crypto();
  const ByteView bytes{data, size};
  const std::string text{bytes.begin(), bytes.end()};
  std::ignore = ticket::read_issuer(text);
  std::ignore = ticket::Secrets::unwrap(crypto, {}, {.box = {bytes.begin(), bytes.end()}}, {});

  // As a whole token, and as the claims of one.
  const std::string wrapped = to_base64url(bytes_of(R"({"alg":"EdDSA"})")) + '.' + to_base64url(bytes) + '.' +
                              to_base64url(Signature{});
  for (const std::string& token : {text, wrapped}) {
    const auto read = ticket::read_ticket(crypto, {}, {}, token, EventTime{1s});
    MIXCAST_CHECK(!read || read->expires > EventTime{1s});
  }
  return 0;
}
