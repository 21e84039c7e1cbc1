#include "viewer/doctor/examination.h"

#include <poll.h>

#include "platform/net/udp_socket.h"
#include "platform/os/stop.h"
#include "viewer/run_viewer.h"

namespace mixcast {
namespace {

constexpr int kQuestions = 10;
constexpr Duration kQuestionGap = 50ms;
constexpr Duration kLastAnswerLimit = 1s;
constexpr Duration kWaitForVideo = 7s;
constexpr Duration kWatchFor = 2s;

std::uint32_t stamp(Instant time) { return static_cast<std::uint32_t>(time.time_since_epoch().count()); }

// Asks the trackers as a stranger would, which leaves no trace in them.
class Questioner {
 public:
  Questioner(UdpSocket& socket, const ChannelId& channel, std::vector<TrackerFindings>& trackers)
      : socket_(socket), channel_(channel), trackers_(trackers) {}

  void run() {
    for (int round = 0; round < kQuestions; ++round) {
      for (TrackerFindings& tracker : trackers_) ask(tracker);
      listen_for(kQuestionGap);
    }
    const auto complete = [](const TrackerFindings& tracker) { return tracker.answered >= tracker.asked; };
    if (!std::ranges::all_of(trackers_, complete)) listen_for(kLastAnswerLimit);
  }

 private:
  void ask(TrackerFindings& tracker) {
    if (!tracker.address) return;
    const tracking::Request request{.token = token_, .sent_us = stamp(host_now()), .padded = true};
    socket_.queue(*tracker.address, tracking::encode(channel_, request, socket_.send_buffer()));
    socket_.flush();
    if (++tracker.asked < kQuestions || tracker.answered > 0) return;
    socket_.queue(*tracker.address,
                  tracking::encode_version_1_question(channel_, token_, socket_.send_buffer()));
    socket_.flush();
  }

  void listen_for(Duration span) {
    pollfd readable{socket_.fd(), POLLIN};
    for (const Instant end = host_now() + span; host_now() < end; poll(&readable, 1, 5)) {
      for (const Datagram& datagram : socket_.receive()) hear(datagram);
    }
  }

  void hear(const Datagram& datagram) {
    const auto message = tracking::decode(channel_, datagram.bytes);
    const auto* reply = message ? std::get_if<tracking::Reply>(&*message) : nullptr;
    const auto other = tracking::other_version(channel_, datagram.bytes);
    for (TrackerFindings& tracker : trackers_) {
      if (tracker.address != datagram.from) continue;
      if (other && other->token == token_) tracker.other_version = other->version;
      if (reply == nullptr || reply->token != token_) continue;
      ++tracker.answered;
      tracker.round_trip = std::min(tracker.round_trip, Duration{stamp(datagram.arrived) - reply->sent_us});
      tracker.reply = *reply;
      tracker.other_event = reply->beacon && !is_authentic(real_crypto(), channel_, *reply->beacon);
    }
  }

  UdpSocket& socket_;
  const ChannelId& channel_;
  std::vector<TrackerFindings>& trackers_;
  const std::uint32_t token_ = Reader{fresh_seed()}.u32();
};

Trial try_watching(const EventLink& link, const std::vector<Address>& trackers) {
  Trial trial;
  const Instant start = host_now();
  ViewerOptions options{.listen = any_address_for(trackers)};
  options.on_event = [&](const ViewerEvent& event) {
    if (std::holds_alternative<Played>(event) && !trial.first_played) trial.first_played = host_now() - start;
    if (const auto* retry = std::get_if<RetryLater>(&event)) trial.retry_reason = retry->reason;
  };
  options.on_stats = [&](const ViewerStats& stats) {
    trial.stats = stats;
    trial.most_neighbors = std::max(trial.most_neighbors, stats.neighbors);
    if (host_now() - start > (trial.first_played ? *trial.first_played + kWatchFor : kWaitForVideo))
      request_stop();
  };
  // Without upload, so that nobody has come to depend on us when we leave.
  std::ignore = run_viewer(
      options, {.channel = link.channel, .trackers = trackers, .max_upload = Rate{}, .ticket = link.ticket});
  return trial;
}

}  // namespace

bool knows_running_event(const TrackerFindings& tracker) {
  return tracker.reply && tracker.reply->beacon && !tracker.reply->beacon->beacon.end && !tracker.other_event;
}

Findings examine(const EventLink& link) {
  Findings findings;
  std::vector<Address> addresses;
  for (const std::string& name : link.trackers_in_reach()) {
    findings.trackers.push_back({.name = name, .address = resolve_to_reach(name)});
    if (const auto& address = findings.trackers.back().address) addresses.push_back(*address);
  }
  findings.socket = UdpSocket::bind(any_address_for(addresses)).map([&](UdpSocket socket) {
    Questioner{socket, link.channel, findings.trackers}.run();
  });
  if (std::ranges::any_of(findings.trackers, knows_running_event))
    findings.trial = try_watching(link, addresses);
  return findings;
}

}  // namespace mixcast
