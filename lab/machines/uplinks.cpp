#include "lab/machines/uplinks.h"

#include "lab/run/process.h"

namespace mixcast::lab {
namespace {

// A detour for the hosts' packets, so that one queue serves both ways out.
constexpr const char* kDetour = "mixcast0";
constexpr int kFilterPriority = 7000;

std::string rules_for(const std::string& device, int port, const Host& host) {
  const std::string match = fmt::format(
      "protocol ip pref {} u32 match ip protocol 17 0xff match ip sport {} 0xffff", kFilterPriority, port);
  return fmt::format(
      "class add dev {0} parent 1: classid 1:{1:x} htb rate {2}bit quantum 1500\n"
      "qdisc add dev {0} parent 1:{1:x} bfifo limit {3}\n"
      "filter add dev {0} parent 1: {4} flowid 1:{1:x}\n"
      "filter add dev {5} egress {4} action mirred egress redirect dev {0}\n"
      "filter add dev lo egress {4} action mirred egress redirect dev {0}\n",
      kDetour, port, host.upload.bits_per_second, host.upload.bytes_in(host.queue), match, device);
}

}  // namespace

Result<> Uplinks::limit(const std::map<int, Host>& hosts) {
  lift();  // What a recorder that was killed has left.
  std::string script = fmt::format(
      "set -e\nip link add {0} up type ifb\ntc -batch - <<END\nqdisc add dev {0} root handle 1: htb\n"
      "qdisc replace dev {1} clsact\nqdisc replace dev lo clsact\n",
      kDetour, device_);
  for (const auto& [port, host] : hosts) script += rules_for(device_, port, host);
  if (output_of({"sh", "-c", script + "END"})) return {};
  return fail("cannot limit uplinks on {}: that needs root, iproute2, and htb and ifb in the kernel",
              device_);
}

void Uplinks::lift() const {
  std::ignore = output_of(
      {"sh", "-c",
       fmt::format(
           "exec 2>&-; for way in {} lo; do tc filter del dev $way egress pref {}; done; ip link del {}",
           device_, kFilterPriority, kDetour)});
}

}  // namespace mixcast::lab
