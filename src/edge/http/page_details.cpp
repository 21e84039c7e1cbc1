#include "edge/http/page_details.h"

#include "base/crypto/hex.h"

namespace mixcast {
namespace {

const char* type_of(std::string_view bytes) {
  if (bytes.starts_with("\xff\xd8")) return "image/jpeg";
  if (bytes.starts_with("\x89PNG")) return "image/png";
  return bytes.find("WEBP") == 8 ? "image/webp" : nullptr;
}

}  // namespace

Result<SharedPoster> make_poster(std::string bytes) {
  const char* type = type_of(bytes);
  if (type == nullptr) return fail("give a JPEG, PNG or WebP");
  std::string sha256 = sha256_hex(Bytes{bytes.begin(), bytes.end()});
  return std::make_shared<const Poster>(Poster{std::move(bytes), type, std::move(sha256)});
}

}  // namespace mixcast
