// The ledger's side that reads and writes a folder.
#include <fcntl.h>

#include "origin/archive/disk.h"
#include "origin/archive/ledger.h"

namespace mixcast {
namespace {

constexpr const char* kFolder = "ledger";

Result<std::set<std::string>> names_in(const Path& folder) {
  std::set<std::string> names;
  std::error_code error;
  for (std::filesystem::directory_iterator entry{folder, error}, end; entry != end; entry.increment(error))
    names.insert(entry->path().filename());
  if (error && error != std::errc::no_such_file_or_directory)
    return fail("cannot read {}: {}", folder.string(), error.message());
  return names;
}

}  // namespace

Result<Ledger> read_ledger(const Path& data) {
  return names_in(data / kFolder).map([](const std::set<std::string>& names) {
    Ledger ledger;
    for (const std::string& name : names) ledger.add(name);
    return ledger;
  });
}

Result<> write_ledger(const Path& data, const Ledger& ledger) {
  const Path folder = data / kFolder;
  auto others = names_in(folder);
  if (!others) return fail("{}", others.error());
  Disk disk;
  if (others->empty() && !create_folders(folder, disk))
    return fail_errno("cannot create {}", folder.string());
  for (const std::string& word : ledger.words()) {
    const Path path = folder / word;
    if (others->erase(word) == 0 && !Fd{::open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0644)})
      return fail_errno("cannot write {}", path.string());
  }
  if (!disk.sync_entry(folder / "any")) return fail_errno("cannot write {}", folder.string());
  for (const std::string& name : *others) {
    Ledger superseded;
    superseded.add(name);
    if (superseded.newest() != 0) ::unlink((folder / name).c_str());
  }
  return {};
}

}  // namespace mixcast
