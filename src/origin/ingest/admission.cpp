#include "origin/ingest/admission.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <thread>

#include "base/crypto/crypto.h"
#include "base/crypto/hex.h"
#include "origin/ingest/stage.h"

namespace mixcast::ingest {
namespace {

bool sync_folder(const Path& folder) {
  return fsync(Fd{::open(folder.c_str(), O_RDONLY | O_CLOEXEC)}.get()) == 0;
}

void create(const Path& file) {
  const Path folder = file.parent_path();
  ::mkdir(folder.c_str(), 0700);  // A weak key could be guessed from its digest.
  if (Fd{::open(file.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600)} && sync_folder(folder) &&
      sync_folder(folder.parent_path()))
    return;
  tell_trouble(fail_errno("cannot note this encoder's admission in {}", folder.string()).value());
}

}  // namespace

std::string note_admission(const Path& folder, const std::string& key) {
  const auto us = wall_clock().time_since_epoch() / 1us;
  std::string name = fmt::format("{}-{}", us, sha256_hex(bytes_of(key)));
  std::thread{create, folder / name}.detach();
  return name;
}

}  // namespace mixcast::ingest
