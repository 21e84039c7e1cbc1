#include "platform/os/system.h"

#include <fcntl.h>
#include <sys/random.h>
#include <sys/resource.h>
#include <sstream>

#include <ctime>
#include <tuple>

namespace mixcast {
namespace {

Duration read_clock(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return std::chrono::seconds{time.tv_sec} + Duration{time.tv_nsec / 1000};
}

}  // namespace

Instant host_now() { return Instant{read_clock(CLOCK_BOOTTIME)}; }
EventTime wall_clock() { return EventTime{read_clock(CLOCK_REALTIME)}; }

Duration process_age() {
  constexpr int kFieldsBeforeStartTime = 19;  // From the program's name, which may hold anything.
  const Bytes stat = read_file("/proc/self/stat", 4096).value_or(Bytes{});
  std::istringstream fields(std::string{std::find(stat.rbegin(), stat.rend(), ')').base(), stat.end()});
  std::string skipped;
  for (int field = 0; field < kFieldsBeforeStartTime; ++field) fields >> skipped;
  std::int64_t ticks = 0;
  if (!(fields >> ticks)) return {};
  return std::max(host_now() - Instant{Duration{1s} * ticks / sysconf(_SC_CLK_TCK)}, Duration{});
}

Seed fresh_seed() {
  Seed seed{};
  MIXCAST_CHECK(getentropy(seed.data(), seed.size()) == 0);
  return seed;
}

void claim_open_files() {
  rlimit limit{};
  if (getrlimit(RLIMIT_NOFILE, &limit) != 0) return;
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

void claim_priority() { std::ignore = nice(-10); }

Result<Bytes> read_file(const Path& path, std::size_t max_bytes) {
  const Fd file{::open(path.c_str(), O_RDONLY | O_CLOEXEC)};
  if (!file) return fail_errno("cannot open {}", path.string());
  Bytes bytes;
  std::array<std::uint8_t, 65'536> buffer;
  while (const ssize_t count = ::read(file.get(), buffer.data(), buffer.size())) {
    if (count < 0) return fail_errno("cannot read {}", path.string());
    bytes.insert(bytes.end(), buffer.begin(), buffer.begin() + count);
    if (bytes.size() > max_bytes) return fail("{} is too large to be what was expected", path.string());
  }
  return bytes;
}

}  // namespace mixcast
