#include "viewer/run_viewer.h"

#include "platform/net/loop.h"
#include "platform/os/stop.h"
#include "platform/portmap/port_mapper.h"
#include "protocol/mesh/viewer.h"
#include "protocol/webrtc/gateway.h"
#include "viewer/playout.h"
#include "viewer/rung_commands.h"

namespace mixcast {
namespace {

// Loading can take seconds on a busy machine. A process that is older than promise 4 allows was, most likely,
// another program before.
Duration startup_time() {
  const Duration age = process_age();
  return age < 4s ? age : 0s;
}

// Twice its links, since a channel outlasts its link.
int most_channels(const ViewerConfig& config) {
  return config.relay_uplink ? 2 * server_links(*config.relay_uplink) : 64;
}

class ViewerHost {
 public:
  ViewerHost(const ViewerOptions& options, const ViewerConfig& config, UdpSocket& socket, EventLog& events,
             std::optional<Outlet> output, std::optional<CommandReader> commands)
      : options_(options),
        events_(events),
        mapper_(map_port(options.port_mapping, socket.local_address(), config.trackers)),
        viewer_(host_now(), real_crypto(), config, fresh_seed()),
        wrapper_(options.wrap ? options.wrap(viewer_) : nullptr),
        gateway_(wrapper_ ? *wrapper_ : viewer_, real_crypto(), most_channels(config), fresh_seed()),
        loop_(socket, gateway_, {.batches = true}),
        playout_(std::move(output), events, host_now() - config.startup),
        commands_(std::move(commands)),
        wish_(config.rung) {}

  Result<> run() {
    if (options_.on_started) options_.on_started(viewer_);
    while (!viewer_.finished() || (!playout_.idle() && !stop_requested())) turn();
    report_stats();
    events_.drain();
    playout_.drain();
    return outcome_;
  }

 private:
  void turn() {
    std::array others{events_.interest(), playout_.interest()};
    loop_.turn(std::min(ticker_.next(), playout_.next_wakeup(host_now())), others);
    follow_wishes();
    while (auto event = viewer_.poll_event()) {
      if (options_.on_event) options_.on_event(*event);
      std::visit([&](auto& kind) { handle(std::move(kind)); }, *event);
    }
    if (const auto advanced = playout_.advance(); !advanced) {
      outcome_ = fail("--output: {}", advanced.error());
      loop_.stop();
    }
    playout_.break_silence(host_now());
    if (ticker_.take(host_now())) {
      tend_mapping();
      report_stats();
    }
    events_.flush();
  }

  void handle(const Decoded& event) { events_.add(event); }
  void handle(const RetryLater& event) { playout_.add(host_now(), event); }
  void handle(Played event) { playout_.add(host_now(), std::move(event)); }
  void handle(const Skipped& event) { playout_.add(event); }
  void handle(const Ended& /*event*/) { loop_.stop(); }

  void follow_wishes() {
    const Ladder& ladder = viewer_.trackers().level().ladder;
    events_.set_ladder(ladder);
    while (const auto line = commands_ ? commands_->poll_line(host_now()) : std::nullopt) {
      if (const auto wish = apply_command(wish_, *line, ladder)) {
        viewer_.wish_for(wish_ = *wish);
      } else if (!line->empty()) {
        warn(fmt::format("--commands: {}", wish.error()));
      }
    }
    if (const auto known = check_wish(wish_, ladder); !known && outcome_) {
      outcome_ = known;
      loop_.stop();
    }
  }

  void tend_mapping() {
    if (!mapper_) return;
    viewer_.set_mapping(mapper_->state().outer);
    if (const auto news = mapper_->poll_news()) inform(*news);
  }

  void report_stats() {
    ViewerStats stats = viewer_.take_stats();
    stats.played -= playout_.dropped() + playout_.waiting();
    stats.skipped += playout_.dropped();
    events_.add(stats);
    if (std::exchange(ticket_flaw_, stats.ticket_flaw) != stats.ticket_flaw && ticket_flaw_)
      warn(reason_for(*ticket_flaw_));
    if (options_.on_stats) options_.on_stats(stats);
  }

  const ViewerOptions& options_;
  EventLog& events_;
  std::unique_ptr<PortMapper> mapper_;
  Viewer viewer_;
  std::unique_ptr<Node> wrapper_;
  rtc::Gateway gateway_;
  Loop loop_;
  Playout playout_;
  std::optional<CommandReader> commands_;
  RungWish wish_;
  SecondTicker ticker_;
  std::optional<ticket::Flaw> ticket_flaw_;
  Result<> outcome_;
};

}  // namespace

Result<> run_viewer(const ViewerOptions& options, ViewerConfig config) {
  auto socket = UdpSocket::bind(options.listen);
  if (!socket) return fail("{}", socket.error());
  auto events = EventLog::open(options.events);
  if (!events) return fail("{}", events.error());
  std::optional<Outlet> output;
  if (!options.output.empty()) {
    auto opened = Outlet::open(options.output);
    if (!opened) return fail("--output: {}", opened.error());
    output.emplace(std::move(*opened));
  }
  std::optional<CommandReader> commands;
  if (!options.commands.empty()) {
    auto opened = CommandReader::open(options.commands);
    if (!opened) return fail("--commands: {}", opened.error());
    commands.emplace(std::move(*opened));
  }
  if (options.listen.is_wildcard() && socket->allow_broadcasts())
    config.lan_port = socket->local_address().port;
  config.startup = startup_time();
  if (options.on_verified)
    config.on_verified = [&](Instant, const HeldSegment& segment) { options.on_verified(segment); };
  config.stopwatch = [] { return host_now().time_since_epoch(); };
  return ViewerHost{options, config, *socket, *events, std::move(output), std::move(commands)}.run();
}

}  // namespace mixcast
