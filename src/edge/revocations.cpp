#include "edge/revocations.h"

#include <fcntl.h>

#include <set>
#include <sstream>

#include "protocol/tracking/messages.h"

namespace mixcast {
namespace {

constexpr std::size_t kMaxFileBytes = 65'536;

}  // namespace

Result<std::vector<std::string>> read_revocations(const Path& data) {
  std::vector<std::string> names;
  const Path path = data / kRevocationsFile;
  if (access(path.c_str(), F_OK) != 0 && errno == ENOENT) return names;
  return read_file(path, kMaxFileBytes).map([&](const Bytes& bytes) {
    std::istringstream lines{std::string{bytes.begin(), bytes.end()}};
    for (std::string name; lines >> name;) names.push_back(name);
    return names;
  });
}

Result<> revoke_edge(const Path& data, const std::string& name) {
  const auto names = tracking::check_edge_name(name).and_then([&] { return read_revocations(data); });
  if (!names) return fail("{}", names.error());
  const Path path = data / kRevocationsFile;
  const std::set<std::string> edges{names->begin(), names->end()};
  if (!edges.contains(name) && edges.size() >= tracking::kMaxRevokedEdges)
    return fail("at most {} edges can be revoked: remove those that have expired from {}",
                tracking::kMaxRevokedEdges, path.string());
  const Fd file{::open(path.c_str(), O_WRONLY | O_APPEND | O_CREAT | O_CLOEXEC, 0644)};
  if (!file) return fail_errno("cannot write {}", path.string());
  const Fd folder{::open(data.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC)};
  // The server may be another user, whom our umask would shut out. Only the file's owner can do this.
  std::error_code ignored;
  std::filesystem::permissions(path, std::filesystem::perms{0044}, std::filesystem::perm_options::add,
                               ignored);
  // A file that was edited by hand may not end its last line.
  const std::string line = "\n" + name + "\n";
  if (::write(file.get(), line.data(), line.size()) != std::ssize(line) || ::fsync(file.get()) != 0 ||
      ::fsync(folder.get()) != 0)
    return fail_errno("cannot write {}", path.string());
  return {};
}

}  // namespace mixcast
