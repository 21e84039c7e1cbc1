#pragma once

#include <sys/wait.h>

#include <csignal>

#include "tests/system/homes.h"

namespace mixcast::testing {

inline constexpr const char* kNatPmp = "enable_natpmp=yes\nenable_upnp=no";
inline constexpr const char* kUpnp = "enable_natpmp=no\nenable_upnp=yes";

// The real one, which writes real rules into the home's router.
class Miniupnpd {
 public:
  Miniupnpd(const Home& home, const char* protocols) : home_(home) {
    home.router.run(R"(nft 'table inet mapped; delete table inet mapped; table inet mapped {
      chain miniupnpd {}; chain prerouting_miniupnpd {}; chain postrouting_miniupnpd {};
      chain arrive { type nat hook prerouting priority dstnat - 1; jump prerouting_miniupnpd; }; }')");
    std::ofstream{files_ / "conf"} << protocols << R"(
ext_ifname=wan
listening_ip=lan
secure_mode=yes
upnp_table_name=mapped
upnp_nat_table_name=mapped
uuid=00000000-0000-4000-8000-000000000001
)";
    home.router.visit([&] {
      const auto log = [&] {
        return Fd{::open((files_ / "log").c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0600)};
      };
      pid_ = lab::spawn({"/usr/sbin/miniupnpd", "-d", "-f", files_ / "conf", "-P", files_ / "pid"},
                        {.output = log(), .errors = log()})
                 .value();
    });
    home.router.run(
        "for i in $(seq 3000); do ss -Hlun | grep -qE ':(5351|1900) ' && exit; sleep 0.01; done; false");
  }
  Miniupnpd(const Miniupnpd&) = delete;
  ~Miniupnpd() {
    kill(pid_, SIGKILL);
    waitpid(pid_, nullptr, 0);
    const Bytes log = contents(files_ / "log");
    if (::testing::Test::HasFailure()) fmt::print("{}", std::string{log.begin(), log.end()});
  }

  void freeze() const { kill(pid_, SIGSTOP); }
  [[nodiscard]] bool has_mapping() const {
    return home_.router.run("nft list chain inet mapped prerouting_miniupnpd").find("dnat") !=
           std::string::npos;
  }

 private:
  const Home& home_;
  Scratch files_;
  pid_t pid_ = 0;
};

}  // namespace mixcast::testing
