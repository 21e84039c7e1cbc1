#include "lab/run/namespace.h"

#include <fcntl.h>
#include <linux/if_tun.h>
#include <net/if.h>
#include <sched.h>
#include <sys/ioctl.h>

#include <cstring>
#include <fstream>
#include <iterator>
#include <sstream>

#include "lab/run/addresses.h"
#include "lab/run/process.h"

namespace mixcast::lab {
namespace {

auto refusal(std::string_view what) {
  return fail("cannot make a network namespace ({}: {}): it needs /dev/net/tun, and root or user namespaces",
              what, std::strerror(errno));
}

bool write_setting(const std::string& path, const std::string& value) {
  return static_cast<bool>(std::ofstream(path) << value << std::flush);
}

bool become_root_in_namespace() {
  const std::string user = fmt::format("0 {} 1", geteuid());
  const std::string group = fmt::format("0 {} 1", getegid());
  return unshare(CLONE_NEWUSER | CLONE_NEWNET) == 0 && write_setting("/proc/self/setgroups", "deny") &&
         write_setting("/proc/self/uid_map", user) && write_setting("/proc/self/gid_map", group);
}

Fd open_device(int index) {
  Fd device{open("/dev/net/tun", O_RDWR | O_NONBLOCK | O_CLOEXEC)};
  ifreq request{};
  request.ifr_flags = IFF_TUN | IFF_NO_PI;
  fmt::format_to(request.ifr_name, "tun{}", index);
  return device && ioctl(device.get(), TUNSETIFF, &request) == 0 ? std::move(device) : Fd{};
}

// The rule for local addresses moves last, or a packet to 10.1.x.y would bypass the forwarder.
std::string routing_script(int devices, int mtu) {
  std::string script = "link set lo up\nroute add local 10.1.0.0/16 dev lo\n";
  for (int device = 0; device < devices; ++device) {
    script +=
        fmt::format("link set tun{0} mtu {2} txqueuelen 16384 up\nroute add default dev tun{0} table {1}\n",
                    device, 100 + device, mtu);
    script += fmt::format("rule add pref 6 iif tun{} table local\n", device);  // From a host of the same LAN.
  }
  for (int block = 0; block < kBlocks; ++block) {
    script += fmt::format("rule add pref 10 from 10.1.{}.0/{} table {}\n", block_ip(block) >> 8 & 0xff,
                          32 - kBlockBits, 100 + block % devices);
  }
  return script +
         "rule add pref 5 from 10.2.0.0/16 table local\nrule add pref 20 table local\nrule del pref 0\n";
}

}  // namespace

bool unshare_network() { return unshare(CLONE_NEWNET) == 0 || become_root_in_namespace(); }

Result<std::vector<Fd>> enter_namespace(int devices, int mtu) {
  if (!unshare_network()) return refusal("unshare");
  // Together these spare each delivered packet a second route lookup, for its source.
  for (const char* scope : {"all", "default"}) {
    write_setting(fmt::format("/proc/sys/net/ipv4/conf/{}/rp_filter", scope), "0");
    write_setting(fmt::format("/proc/sys/net/ipv4/conf/{}/accept_local", scope), "1");
  }
  std::vector<Fd> opened;
  for (int device = 0; device < devices; ++device) {
    if (!opened.emplace_back(open_device(device))) return refusal("/dev/net/tun");
  }
  const auto routed =
      output_of({"sh", "-c", fmt::format("ip -batch - <<END\n{}END", routing_script(devices, mtu))});
  if (!routed) return fail("cannot set up routes: that needs `ip`, from the package iproute2");
  return opened;
}

Result<> route_unbound_as(HostId host) {
  return output_of({"ip", "route", "replace", "default", "dev", "tun0", "src", dotted(private_ip(host))})
      .map([](const std::string&) {});
}

std::int64_t device_drops() {
  constexpr int kSentDropsColumn = 12;
  std::int64_t drops = 0;
  std::ifstream table("/proc/self/net/dev");
  for (std::string line; std::getline(table, line);) {
    std::istringstream words(line);
    const std::vector<std::string> row{std::istream_iterator<std::string>(words), {}};
    if (row.size() > kSentDropsColumn && row[0].starts_with("tun"))
      drops += std::stoll(row[kSentDropsColumn]);
  }
  return drops;
}

}  // namespace mixcast::lab
