// delay_line DEVICE MS: makes a TUN device that gives every packet back after MS. It stands in for netem,
// which some kernels lack.

#include <fcntl.h>
#include <linux/if_tun.h>
#include <net/if.h>
#include <poll.h>
#include <sys/ioctl.h>

#include <deque>

#include "base/bytes.h"
#include "platform/os/system.h"

using namespace mixcast;

int main(int count, char** arguments) {
  MIXCAST_CHECK(count == 3);
  const Duration delay = from_ms(std::stod(arguments[2]));
  const Fd device{open("/dev/net/tun", O_RDWR | O_NONBLOCK)};
  ifreq request{};
  request.ifr_flags = IFF_TUN | IFF_NO_PI;
  fmt::format_to_n(request.ifr_name, IFNAMSIZ - 1, "{}", arguments[1]);
  MIXCAST_CHECK(ioctl(device.get(), TUNSETIFF, &request) == 0);

  std::deque<std::pair<Instant, Bytes>> held;
  std::array<std::uint8_t, 2048> packet;
  for (;;) {
    pollfd readable{device.get(), POLLIN};
    poll(&readable, 1, held.empty() ? -1 : 1);
    for (ssize_t size = 0; (size = read(device.get(), packet.data(), packet.size())) > 0;)
      held.emplace_back(host_now() + delay, Bytes{packet.begin(), packet.begin() + size});
    for (; !held.empty() && held.front().first <= host_now(); held.pop_front())
      std::ignore = write(device.get(), held.front().second.data(), held.front().second.size());
  }
}
