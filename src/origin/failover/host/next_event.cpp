#include "origin/failover/host/next_event.h"

#include <condition_variable>

#include "base/crypto/hex.h"

namespace mixcast::standby {
namespace {

constexpr Duration kPollPeriod = 500ms;

// A swap that must fail.
Result<Etcd::Entry> read(Etcd& etcd, const std::string& key) {
  return etcd.compare_and_swap(key, {.revision = -1});
}

}  // namespace

NextEvent::NextEvent(EtcdConfig etcd, const ChannelId& channel)
    : etcd_(std::move(etcd)), key_(fmt::format("/mixcast/{}/next", to_hex(channel))) {
  if (!etcd_.urls.empty()) watcher_ = std::jthread{std::bind_front(&NextEvent::watch, this)};
}

Result<> NextEvent::order(Term term) const {
  if (etcd_.urls.empty() || is_ordered(term)) return {};
  return Etcd::open(etcd_).and_then([&](Etcd etcd) {
    const auto write = [&](const Etcd::Entry& seen) {
      return etcd.compare_and_swap(key_, {std::to_string(term), seen.revision}, seen.value);
    };
    return read(etcd, key_).and_then(write).map([](const Etcd::Entry&) {});
  });
}

void NextEvent::watch(const std::stop_token& stop) {
  auto etcd = Etcd::open(etcd_);
  std::optional<std::string> obeyed;
  std::mutex mutex;
  for (std::unique_lock lock{mutex}; etcd && !stop.stop_requested();) {
    const auto entry = read(*etcd, key_);
    if (entry && !obeyed) obeyed = entry->value;
    if (entry && !entry->value.empty() && entry->value != obeyed)
      ordered_after_ = std::strtoll(entry->value.c_str(), nullptr, 10);
    std::condition_variable_any{}.wait_for(lock, stop, kPollPeriod, [] { return false; });
  }
}

}  // namespace mixcast::standby
