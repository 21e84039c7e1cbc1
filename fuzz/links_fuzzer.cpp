// Hosts with small tables dial, punch, talk and close at random. Afterwards no slot has leaked.
#include <set>

#include "fuzz/harness/network.h"
#include "lab/stand_in_crypto.h"
#include "protocol/link/links.h"

using namespace mixcast;
using fuzz::Network;

namespace {

constexpr int kHosts = 4;
constexpr int kSlots = 2;

class Host final : public fuzz::Driven<Links> {
 public:
  explicit Host(int index)
      : Driven(lab::stand_in_crypto(), LinkConfig{.max_links = kSlots},
               Seed{static_cast<std::uint8_t>(index)}),
        contact{Network::address(index), part.self()} {}

  void handle_datagram(Instant now, const Datagram& datagram) override {
    const auto message = part.handle_datagram(now, datagram);
    if (const auto opened = part.poll_opened()) open_.insert(opened->link);
    MIXCAST_CHECK(!message || open_.contains(message->link));
    MIXCAST_CHECK(open_.size() < 2 || part.peer(0).id != part.peer(1).id);
  }

  std::optional<Transmit> poll_transmit(Instant now, ByteSpan buffer) override {
    const std::optional<LinkId> link = std::exchange(talk_on_, std::nullopt);
    return link && open_.contains(*link) ? part.seal(*link, buffer, 0) : part.poll_transmit(now, buffer);
  }

  void act(Instant now, Random& random, const Contact& other) {
    if (random.chance(0.4)) part.dial(now, other);
    if (random.chance(0.1)) part.punch(now, other);
    if (random.chance(0.2)) close(random.below(kSlots));
    talk_on_ = random.below(kSlots);
  }

  void close(LinkId link) {
    if (open_.erase(link)) part.close(link);
  }
  [[nodiscard]] bool is_full() const { return open_.size() == kSlots; }

  const Contact contact;

 private:
  std::set<LinkId> open_;
  std::optional<LinkId> talk_on_;
};

void check_for_leaks(Network& network, std::deque<Host>& hosts) {
  network.run_for(10s);
  for (Host& host : hosts) {
    MIXCAST_CHECK(host.next_wakeup() == kNever);
    for (LinkId link = 0; link < kSlots; ++link) host.close(link);
  }
  for (int i = 0; i < kHosts; ++i) hosts[i].part.dial(network.now(), hosts[(i + 1) % kHosts].contact);
  network.run_for(100ms);
  MIXCAST_CHECK(std::ranges::all_of(hosts, &Host::is_full));
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  Network network{{data, size}};
  std::deque<Host> hosts;
  for (int i = 0; i < kHosts; ++i) network.add(hosts.emplace_back(i));

  Random random{size > 0 ? data[0] : 0u};
  for (int step = 0; step < 500 && !network.script_is_done(); ++step) {
    Host& host = hosts[random.below(kHosts)];
    host.act(network.now(), random, hosts[random.below(kHosts)].contact);
    network.run_for(random.between(Duration{}, 40ms));
  }
  if (network.script_is_done()) check_for_leaks(network, hosts);
  return 0;
}
