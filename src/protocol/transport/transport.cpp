#include "protocol/transport/transport.h"

#include <algorithm>

namespace mixcast {
namespace {

// SCTP's, at about 0.5% loss. It holds about one lane's share of a keyframe.
constexpr std::int64_t kUsualWindow = 24'000;
// Of the audience. For no more than these, all others would pay more for small rows than browsers save.
constexpr double kFewBrowsers = 0.05;

}  // namespace

// A host without windows of its own acknowledges whatever it is sent, lost or not, so the other's never
// closes.
PathTraits Transport::path_to(const Address& address) const {
  const Transport& far_end = transport_at(address);
  return {.far_end = &far_end,
          .largest_datagram = std::min(largest_datagram, far_end.largest_datagram),
          .header_bytes = static_cast<std::size_t>(address.header_bytes()),
          .ack_bytes = ack_bytes,
          .window = windowed && far_end.windowed ? kUsualWindow : 0};
}

const Transport& transport_of_audience(std::int64_t viewers, std::int64_t browsers) {
  return static_cast<double>(browsers) > static_cast<double>(viewers) * kFewBrowsers ? kDataChannels : kUdp;
}

}  // namespace mixcast
