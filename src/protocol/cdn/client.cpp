#include "protocol/cdn/client.h"

#include <fmt/format.h>

#include "base/trace.h"

namespace mixcast::safety {
namespace {

// A browser's viewer lacks the library behind to_hex().
std::string digits_of(ByteView bytes) { return fmt::format("{:02x}", fmt::join(bytes, "")); }

}  // namespace

std::vector<Request> Client::poll(Instant now) {
  const TrackerClient& trackers = viewer_.trackers();
  const Playback& playback = viewer_.playback();
  if (now < next_plan_ || !trackers.beacon() || playback.ended()) return {};
  if (std::exchange(channel_.rung, viewer_.channel().rung) != viewer_.channel().rung)
    policy_.emplace(viewer_.store(), last_request_);
  const auto folder = this->folder();
  if (!folder) return {};
  next_plan_ = now + tuning::kTick;
  const Policy::Need need{.first = viewer_.first_wanted(),
                          .run = trackers.beacon()->first_segment,
                          .playing = playback.playing(),
                          .in_step = playback.in_step(),
                          .delay = playback.delay(),
                          .closed = trackers.net_closed()};
  std::vector<Request> requests;
  for (Policy::Fetch& fetch : policy_->plan(now, need)) {
    MIXCAST_TRACE("net.asked", {"request", fetch.id}, {"from", fetch.object.first},
                  {"count", fetch.object.count});
    last_request_ = fetch.id;
    fetch.object.rung = channel_.rung;
    requests.push_back({fetch.id, *folder + "/" + fetch.object.name()});
  }
  viewer_.set_backing(policy_->backing(now));
  return requests;
}

// What follows a forgery is not read.
void Client::handle_answer(Instant now, int request, ByteView body) {
  std::size_t bytes = 0;
  for (Reader in{body}; in.remaining() > 0;) {
    auto segment = Body::read(channel_, in);
    if (!segment) break;
    bytes += segment->whole().size();
    viewer_.handle_whole(now, std::move(*segment));
  }
  MIXCAST_TRACE("net.answered", {"request", request}, {"bytes", bytes});
  policy_->handle_answer(now, request, bytes);
  viewer_.set_backing(policy_->backing(now));
}

// With tickets its name is a secret, which comes with each pass.
std::optional<std::string> Client::folder() const {
  if (!viewer_.trackers().beacon()->tickets) return digits_of(channel_.id);
  const tracking::Wallet& wallet = viewer_.trackers().wallet();
  return wallet.pass() != nullptr && !wallet.flaw() ? std::optional{digits_of(wallet.net_folder())}
                                                    : std::nullopt;
}

}  // namespace mixcast::safety
