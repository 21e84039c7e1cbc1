#include "origin/archive/key_file.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>

#include "base/crypto/hex.h"
#include "origin/archive/disk.h"
#include "origin/archive/key_mark.h"

namespace mixcast {
namespace {

// So that a channel id, which has as many digits, cannot pass for a key.
constexpr std::string_view kPrefix = "mixcast-secret-key ";

}  // namespace

Result<EventKey> create_key_file(const Path& path) {
  const Fd file{::open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600)};
  if (!file) return fail_errno("cannot create {}", path.string());
  std::ignore = flock(file.get(), LOCK_EX);  // Of two at once, the second finds the first one's key.
  if (lseek(file.get(), 0, SEEK_END) != 0)
    return fail("{} exists already; remove it to make a new key", path.string());

  const Seed seed = fresh_seed();
  const std::string line = fmt::format("{}{}\n", kPrefix, to_hex(seed));
  Disk disk;
  if (!std::filesystem::is_regular_file(path) || fchmod(file.get(), 0600) != 0 ||
      !disk.write(file, 0, Bytes{line.begin(), line.end()}) || !disk.sync(file) || !disk.sync_entry(path)) {
    auto failure = fail_errno("cannot write {}", path.string());
    std::ignore = ftruncate(file.get(), 0);  // Half a key would block every later try.
    return failure;
  }
  const EventKey key = real_crypto().event_key(seed);
  KeyMark{path, key.channel}.declare_new();
  return key;
}

Result<EventKey> read_key_file(const Path& path) {
  return read_file(path, 4096).and_then([&](const Bytes& bytes) -> Result<EventKey> {
    std::string line{bytes.begin(), bytes.end()};
    line.erase(line.find_last_not_of(" \r\n") + 1);
    const auto seed = line.starts_with(kPrefix) ? from_hex(line.substr(kPrefix.size())) : std::nullopt;
    if (!seed) return fail("{} is not a key from 'mixcast keygen'", path.string());
    return real_crypto().event_key(*seed);
  });
}

}  // namespace mixcast
