#include "lab/client/crowd.h"

#include <fstream>
#include <future>
#include <list>
#include <numbers>

#include "host/event_link.h"
#include "host/event_log.h"
#include "lab/client/crowd_tally.h"
#include "lab/client/real_client.h"
#include "platform/net/loop.h"
#include "platform/os/stop.h"
#include "platform/os/trace_file.h"
#include "viewer/player/progress.h"

namespace mixcast::lab {
namespace {

// A browser answers at once. With the 4 to 16 ms of a native viewer's loop, the mesh's delay doubles
// (journal/real-clients.md).
constexpr Duration kShortestTurn = 1ms;
constexpr Duration kLongestTurn = 20ms;

std::string numbered(std::string path, int number) {
  const std::size_t place = path.find("{}");
  return place == std::string::npos ? path : path.replace(place, 2, std::to_string(number));
}

// A client, and all that is written down of it.
class Member {
 public:
  Member(UdpSocket socket, const ClientConfig& config, EventLog events, std::optional<Outlet> output,
         CrowdTally& tally)
      : tally_(tally),
        progress_(tally.add_client(host_now())),
        client_(progress_.clicked, std::move(socket), config),
        events_(std::move(events)),
        output_(std::move(output)) {}

  // Returns when it wants a turn, whatever its sockets do.
  Instant add_interest(std::vector<pollfd>& sockets) {
    first_socket_ = sockets.size();
    client_.add_interest(sockets);
    socket_count_ = sockets.size() - first_socket_;
    return client_.next_wakeup();
  }

  // Returns whether it is done.
  bool turn(bool leaves, std::span<const pollfd> sockets) {
    const bool is_ready =
        std::ranges::any_of(sockets.subspan(first_socket_, socket_count_), &pollfd::revents);
    if (!is_ready && !leaves && host_now() < client_.next_wakeup()) return false;
    if (leaves && !stopped_) tally_.note_leaving(host_now(), progress_);
    if (leaves) stop();
    client_.turn();
    while (auto event = client_.poll_event()) {
      event = unless_too_late(host_now(), std::move(*event));
      events_.set_ladder(client_.ladder());
      std::visit([&](const auto& kind) { write(kind); }, *event);
      tally_.note(host_now(), progress_, *event, client_.ladder());
    }
    if (ticker_.take(host_now()) || client_.finished()) events_.add(client_.take_stats());
    flush();
    if (!client_.finished()) return false;
    events_.drain();
    if (output_) output_->drain(1s);
    return true;
  }

 private:
  void stop() {
    if (!std::exchange(stopped_, true)) client_.stop();
  }
  void write(const auto& event) { events_.add(event); }
  void write(const Ended& /*event*/) { stop(); }
  void write(const Played& played) {
    events_.add(played);
    if (output_) output_->queue(played.segment.media);
    flush();
  }
  void flush() {
    events_.flush();
    if (output_ && !output_->flush()) stop();
  }

  CrowdTally& tally_;
  CrowdTally::Progress progress_;
  RealClient client_;
  EventLog events_;
  std::optional<Outlet> output_;
  std::size_t first_socket_ = 0;
  std::size_t socket_count_ = 0;
  SecondTicker ticker_;
  bool stopped_ = false;
};

void await(std::list<Member>& members, std::vector<pollfd>& sockets) {
  const Instant now = host_now();
  Instant wakeup = now + kLongestTurn;
  sockets.clear();
  for (Member& member : members) wakeup = std::min(wakeup, member.add_interest(sockets));
  const timespec timeout{.tv_nsec = (std::max(wakeup, now) - now) / 1ns};
  ppoll(sockets.data(), sockets.size(), &timeout, nullptr);
}

Result<> resolve_all(std::string_view flag, const std::vector<std::string>& names,
                     std::vector<Address>& into) {
  for (const std::string& name : names) {
    const auto address = resolve(name);
    if (!address || !address->is_v4()) return fail("{}: '{}' is no IPv4 host with a port", flag, name);
    into.push_back(*address);
  }
  return {};
}

class Crowd {
 public:
  explicit Crowd(const CrowdOptions& options) : options_(options) {}

  Result<> prepare() {
    const auto link = EventLink::parse(options_.link);
    const auto trackers = link.and_then([](const EventLink& read) { return read.resolve_trackers(); });
    if (!trackers) return fail("{}", trackers.error());
    page_.viewer = {.channel = link->channel, .trackers = *trackers};
    page_.viewer.ticket = link->ticket;
    page_.viewer.rung.max_height = options_.max_height;
    std::ifstream tickets{options_.tickets};
    tickets_.assign(std::istream_iterator<std::string>{tickets}, {});
    if (!options_.tickets.empty() && std::ssize(tickets_) < options_.count)
      return fail("--tickets: {} tickets are too few for {} clients", tickets_.size(), options_.count);
    for (const std::string& path : {options_.output, options_.events}) {
      if (options_.count > 1 && !path.empty() && numbered(path, 0) == path)
        return fail("several clients cannot share {}: put {{}} where a client's number goes", path);
    }
    return resolve_all("--edge", options_.edges, page_.edges)
        .and_then([&] { return resolve_all("--listen", options_.listen, hosts_); })
        .and_then([&] {
          return resolve_all("--site", options_.site.empty() ? options_.edges : std::vector{options_.site},
                             sites_);
        });
  }

  // Runs the clients whose numbers leave this remainder.
  Result<CrowdTally> run(int part) const {
    CrowdTally tally;
    std::list<Member> members;
    std::vector<pollfd> sockets;
    for (int next = part; next < options_.count || !members.empty();) {
      const Instant now = host_now();
      const bool is_over = stop_requested() || now - start_ >= from_seconds(options_.duration_s);
      if (is_over) next = options_.count;
      for (; next < options_.count && now - start_ >= from_seconds(options_.ramp_s * next / options_.count);
           next += options_.threads) {
        if (const auto added = add(next, members, tally); !added) {
          request_stop();
          return fail("client {}: {}", next, added.error());
        }
      }
      await(members, sockets);
      const Instant woken = host_now();
      members.remove_if([&](Member& member) { return member.turn(is_over, sockets); });
      // For one client, a second wakeup costs more than the turns that it saves.
      if (members.size() > 1) std::this_thread::sleep_for(woken + kShortestTurn - host_now());
    }
    return tally;
  }

 private:
  Result<> add(int number, std::list<Member>& members, CrowdTally& tally) const {
    auto socket = UdpSocket::bind(hosts_[number % hosts_.size()]);
    if (!socket) return fail("--listen: {}", socket.error());
    auto events = EventLog::open(numbered(options_.events, number));
    if (!events) return fail("{}", events.error());
    std::optional<Outlet> output;
    if (!options_.output.empty()) {
      auto opened = Outlet::open(numbered(options_.output, number));
      if (!opened) return fail("--output: {}", opened.error());
      output.emplace(std::move(*opened));
    }
    members.emplace_back(std::move(*socket), config_of(number), std::move(*events), std::move(output), tally);
    return {};
  }

  // The golden ratio spreads each kind evenly over the arrivals.
  [[nodiscard]] ClientConfig config_of(int number) const {
    const double draw = std::fmod((number + 1) * std::numbers::phi, 1);
    ClientConfig config{page_, draw >= options_.no_udp, draw < options_.secluded};
    config.page.rtp = 1 - draw <= options_.rtp;
    if (draw < options_.no_upload) config.page.viewer.max_upload = Rate{};
    if (!tickets_.empty()) config.page.viewer.ticket = tickets_[number];
    if (!sites_.empty()) config.page.site = sites_[number % sites_.size()];
    return config;
  }

  const CrowdOptions& options_;
  web::PageConfig page_;
  std::vector<Address> hosts_;
  std::vector<Address> sites_;
  std::vector<std::string> tickets_;
  Instant start_ = host_now();
};

Result<std::int64_t> conclude(const CrowdOptions& options, const CrowdTally& tally) {
  auto summary = tally.summary();
  if (!options.published.empty()) {
    std::ifstream events{options.published};
    if (!events) return fail_errno("--published: {}", options.published);
    summary["inexact_segments"] = tally.inexact_segments(events);
  }
  if (!options.summary.empty() && !(std::ofstream{options.summary} << summary.dump(2) << std::endl))
    return fail_errno("--summary: {}", options.summary);
  return summary.value("inexact_segments", std::int64_t{0});
}

}  // namespace

Result<std::int64_t> run_crowd(const CrowdOptions& options) {
  handle_signals();
  claim_open_files();
  Crowd crowd{options};
  if (const auto prepared = crowd.prepare(); !prepared) return fail("{}", prepared.error());
  const auto trace = options.trace.empty() ? nullptr : TraceFile::open(options.trace);
  if (!trace) return fail("--trace: {}", trace.error());
  const TraceScope tracing{trace->get()};
  std::vector<std::future<Result<CrowdTally>>> others;
  for (int part = 1; part < options.threads; ++part)
    others.push_back(std::async(std::launch::async, &Crowd::run, &crowd, part));
  Result<CrowdTally> all = crowd.run(0);
  for (auto& other : others) {
    const Result<CrowdTally> tally = other.get();
    if (!tally) all = tally;
    if (all) all->merge(*tally);
  }
  return all.and_then([&](const CrowdTally& tally) { return conclude(options, tally); });
}

}  // namespace mixcast::lab
