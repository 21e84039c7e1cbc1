#include "lab/sim/stuffers.h"

#include "protocol/tracking/messages.h"

namespace mixcast::lab {
namespace {

using namespace tracking;

constexpr Duration kAttackBegins = 10s;

class Stuffers final : public Process, public Node {
 public:
  Stuffers(const World& world, const StufferSpec& attack, const Tick& now, std::unique_ptr<Process> tracker,
           int* heard)
      : world_(world),
        attack_(attack),
        tracker_(std::move(tracker)),
        heard_(heard),
        next_lie_(now.local - now.at + kAttackBegins),
        cookies_(static_cast<std::size_t>(attack.sites) * attack.ports) {}

  Node& node() override { return *this; }
  void handle_stop(Instant now) override { tracker().handle_stop(now); }
  [[nodiscard]] bool finished() const override { return tracker().finished(); }
  [[nodiscard]] Instant next_wakeup() const override {
    return std::min(next_lie_ + 1ms, tracker().next_wakeup());
  }

  void handle_datagram(Instant now, const Datagram& datagram) override {
    const auto message = decode(world_.key.channel, datagram.bytes);
    if (const auto* request = message ? std::get_if<Request>(&*message) : nullptr) {
      const bool honest = world_.hosts[endpoint_of(datagram.from).host].behavior == Behavior::kHonest;
      std::vector<PeerId>& known = honest ? victims_ : boasters_;
      if (std::ranges::count(known, request->id) == 0) {
        known.push_back(request->id);
        if (honest && turn_ > 0) lie(now, request->id);
      }
    }
    tracker().handle_datagram(now, datagram);
  }
  void handle_wakeup(Instant now) override {
    for (; next_lie_ <= now; next_lie_ += Duration{2s} / attack_.ids)
      lie(now, PeerId{1 + turn_ % attack_.ids});
    tracker().handle_wakeup(now);
  }
  std::optional<Transmit> poll_transmit(Instant now, ByteSpan buffer) override {
    while (const auto transmit = tracker().poll_transmit(now, buffer)) {
      if (transmit->to.v4_ip() >> 16 != kNetwork) return transmit;
      const auto message = decode(world_.key.channel, buffer.first(transmit->size));
      if (heard_ != nullptr) *heard_ += std::holds_alternative<Verdicts>(*message);
      if (const auto* reply = std::get_if<Reply>(&*message)) cookies_[reply->token] = reply->cookie;
    }
    return std::nullopt;
  }

 private:
  static constexpr std::uint32_t kNetwork = 0xc612;  // 198.18.0.0/16

  [[nodiscard]] Node& tracker() const { return tracker_->node(); }

  void lie(Instant now, PeerId id) {
    if (victims_.empty()) return;
    const auto socket = static_cast<std::uint32_t>(turn_++ % cookies_.size());
    const PeerId victim = victims_[turn_ / 8 % victims_.size()];
    Statement statement{.token = socket, .dealings = {{victim, 2s}}};
    for (std::size_t lane = 0; lane < statement.sources.size() && lane < boasters_.size(); ++lane)
      statement.sources[lane] = {boasters_[lane], path_tag(boasters_[lane])};
    const Presence lure{.receiving = true, .spare_lanes = 12};
    tell(now, socket, Request{.token = socket, .cookie = cookies_[socket], .id = id, .presence = lure});
    tell(now, socket, statement);
  }
  void tell(Instant now, std::uint32_t socket, const Message& message) {
    std::array<std::uint8_t, kMaxDatagram> buffer;
    const Address from = Address::v4(kNetwork << 16 | socket % attack_.sites, 1024 + socket / attack_.sites);
    const ByteSpan bytes{buffer.data(), encode(world_.key.channel, message, buffer)};
    tracker().handle_datagram(now, {.from = from, .bytes = bytes, .arrived = now});
  }

  const World& world_;
  StufferSpec attack_;
  std::unique_ptr<Process> tracker_;
  int* heard_;
  Instant next_lie_;
  std::vector<Cookie> cookies_;  // By socket.
  std::vector<PeerId> victims_;
  std::vector<PeerId> boasters_;
  std::uint64_t turn_ = 0;
};

}  // namespace

std::unique_ptr<Process> with_stuffers(const World& world, const StufferSpec& attack, const Tick& now,
                                       std::unique_ptr<Process> tracker, int* heard) {
  if (attack.sites == 0) return tracker;
  return std::make_unique<Stuffers>(world, attack, now, std::move(tracker), heard);
}

}  // namespace mixcast::lab
