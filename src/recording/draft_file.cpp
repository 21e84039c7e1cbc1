#include "recording/draft_file.h"

#include <fcntl.h>

#include <atomic>
#include <csignal>

#include "archive/disk.h"

namespace mixcast {
namespace {

constexpr std::array kSignals = {SIGINT, SIGTERM, SIGHUP};

std::atomic<const char*> doomed = nullptr;

void remove_and_die(int signal) {
  ::unlink(doomed);
  std::signal(signal, SIG_DFL);
  std::raise(signal);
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
  if (disk.sync(Fd{::open(path_.c_str(), O_RDONLY | O_CLOEXEC)}) &&
      ::rename(path_.c_str(), name_.c_str()) == 0 && disk.sync_entry(name_))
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

}  // namespace mixcast
