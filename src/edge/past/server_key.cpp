#include "edge/past/server_key.h"

#include "base/crypto/hex.h"
#include "platform/os/system.h"

namespace mixcast::past {

constexpr std::size_t kNonceBytes = sizeof(std::uint64_t);

ServerKey::ServerKey(const ticket::Secrets& secrets)
    : seed_(real_crypto().derive(secrets.shared(), "past between servers")) {}

Key ServerKey::key_for(std::string_view purpose, std::string_view name) const {
  return real_crypto().hmac(real_crypto().derive(seed_, purpose), bytes_of(name));
}

std::string ServerKey::path_of(std::string_view name) const {
  return fmt::format("server-{}/{}", to_hex(key_for("path", name)), name);
}

std::optional<std::string_view> ServerKey::name_in(std::string_view path) const {
  const std::string_view name = path.substr(path.find('/') + 1);
  return path == path_of(name) ? std::optional{name} : std::nullopt;
}

std::string ServerKey::encrypt(std::string_view name, std::string_view file) const {
  const std::uint64_t nonce = Reader{fresh_seed()}.u64();
  Bytes body(kNonceBytes + file.size() + sizeof(Tag));
  Writer out{body};
  out.u64(nonce);
  out.bytes(bytes_of(file));
  real_crypto().seal(key_for("file", name), nonce, {}, ByteSpan{body}.subspan(kNonceBytes));
  return {body.begin(), body.end()};
}

std::optional<std::string> ServerKey::decrypt(std::string_view name, std::string_view body) const {
  if (body.size() < kNonceBytes + sizeof(Tag)) return std::nullopt;
  Bytes box(body.begin() + kNonceBytes, body.end());
  if (!real_crypto().open(key_for("file", name), Reader{bytes_of(body)}.u64(), {}, box)) return std::nullopt;
  return std::string{box.begin(), box.end() - sizeof(Tag)};
}

}  // namespace mixcast::past
