#include "origin/export/draft_file.h"

#include <fcntl.h>

#include <atomic>
#include <csignal>

#include "origin/archive/disk.h"

namespace mixcast {
namespace {

constexpr std::array kSignals = {SIGINT, SIGTERM, SIGHUP};

std::atomic<const char*> doomed = nullptr;

void remove_and_die(int signal) {
  ::unlink(doomed);
  std::signal(signal, SIG_DFL);
  std::raise(signal);
}

// Fails with EEXIST if the name is taken. Not every file system knows RENAME_NOREPLACE, but all know O_EXCL.
bool rename_to_new(const Path& from, const Path& to) {
  if (::renameat2(AT_FDCWD, from.c_str(), AT_FDCWD, to.c_str(), RENAME_NOREPLACE) == 0) return true;
  if (!Fd{::open(to.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600)}) return false;
  if (::rename(from.c_str(), to.c_str()) == 0) return true;
  const int cause = errno;
  ::unlink(to.c_str());
  errno = cause;
  return false;
}

}  // namespace

DraftFile::DraftFile(Path name)
    : name_(std::move(name)),
      path_(name_.parent_path() / fmt::format(".partial-{}-{}", getpid(), name_.filename().string())) {
  doomed = path_.c_str();
  for (const int signal : kSignals) {
    if (std::signal(signal, remove_and_die) == SIG_IGN) std::signal(signal, SIG_IGN);  // As under nohup.
  }
}

DraftFile::~DraftFile() {
  ::unlink(path_.c_str());
  doomed = "";
}

Result<> DraftFile::publish() const {
  Disk disk;
  if (disk.sync(Fd{::open(path_.c_str(), O_RDONLY | O_CLOEXEC)}) && rename_to_new(path_, name_) &&
      disk.sync_entry(name_))
    return {};
  return fail_errno("cannot write {}", name_.string());
}

Result<Fd> scratch_file_beside(const Path& neighbor) {
  std::string name = neighbor.parent_path() / ".partial-XXXXXX";
  Fd file{mkostemp(name.data(), O_CLOEXEC)};
  if (!file) return fail_errno("cannot write {}", neighbor.string());
  ::unlink(name.c_str());
  return file;
}

std::string path_of(const Fd& file) { return fmt::format("/proc/{}/fd/{}", getpid(), file.get()); }

std::string text_of(const Fd& file) {
  const Bytes bytes = read_file(path_of(file), SIZE_MAX).value_or(Bytes{});
  return {bytes.begin(), bytes.end()};
}

}  // namespace mixcast
