#include "base/crypto/gcm.h"

#include <gtest/gtest.h>

#include "base/crypto/gcm_library.h"

namespace mixcast {
namespace {

Bytes random_bytes(Random& random, std::size_t size) {
  Bytes bytes(size);
  for (std::uint8_t& each : bytes) each = static_cast<std::uint8_t>(random.next());
  return bytes;
}

TEST(Gcm, ABoxIsTheSameWhateverTheLibraryThePartsAndTheOrderOfKeys) {
  Random random{1};
  const std::array keys{Bytes(16), Bytes(32), random_bytes(random, 16), random_bytes(random, 32)};
  for (int round = 0; round < 2000; ++round) {
    const Bytes& key = keys[random.below(keys.size())];
    const gcm::Nonce nonce{static_cast<std::uint8_t>(round)};
    const Bytes associated = random_bytes(random, 1 + random.below(20));
    const Bytes text = random_bytes(random, 1 + random.below(round % 10 == 0 ? 17'000 : 1500));
    std::vector<ByteView> parts;
    for (ByteView rest = text; !rest.empty(); rest = rest.subspan(parts.back().size()))
      parts.push_back(rest.first(1 + random.below(rest.size())));
    Bytes box(text.size() + sizeof(Tag));
    Bytes other = box;
    gcm::openssl().seal(key, nonce, associated, std::array{ByteView{text}}, box);
    for (const gcm::Library* library : {&gcm::openssl(), gcm::wide()}) {
      if (library == nullptr) continue;
      library->seal(key, nonce, associated, parts, other);
      ASSERT_EQ(box, other);
      library->seal(key, nonce, associated, std::array{ByteView{text}}, other);
      ASSERT_EQ(box, other);

      other[random.below(other.size())] ^= 1;
      Bytes opened(text.size());
      ASSERT_FALSE(library->open(key, nonce, associated, other, opened));
      ASSERT_TRUE(library->open(key, nonce, associated, box, opened));
      ASSERT_EQ(opened, text);
    }
  }
}

TEST(Gcm, AServerAndAViewerOpenEachOthersBoxes) {
  Random random{2};
  for (std::size_t size = sizeof(Tag); size < 1500; size += 37) {
    const Key key{static_cast<std::uint8_t>(size % 3)};
    const Bytes text = random_bytes(random, size);
    Bytes by_server = text;
    Bytes by_viewer = text;
    server_crypto().seal(key, size, bytes_of("head"), by_server);
    real_crypto().seal(key, size, bytes_of("head"), by_viewer);
    ASSERT_EQ(by_server, by_viewer);
    ASSERT_FALSE(server_crypto().open(key, size + 1, bytes_of("head"), by_server));
    ASSERT_TRUE(server_crypto().open(key, size, bytes_of("head"), by_viewer));
    ASSERT_TRUE(std::equal(text.begin(), text.end() - sizeof(Tag), by_viewer.begin()));
  }
}

}  // namespace
}  // namespace mixcast
