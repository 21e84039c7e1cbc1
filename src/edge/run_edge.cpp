#include "edge/run_edge.h"

#include "base/rate_meter.h"
#include "edge/http/relay_site.h"
#include "edge/page_documents.h"
#include "edge/shard/feeder.h"
#include "edge/shard_thread.h"
#include "platform/net/loop.h"
#include "platform/os/stop.h"
#include "protocol/mesh/viewer.h"

namespace mixcast {
namespace {

using tracking::EdgeStanding;

constexpr Duration kClockLeeway = 1min;
// Longer than an HLS player waits between requests, and than a load balancer usually takes to notice a drain.
constexpr Duration kVacancy = 6s;
// A stream whose keyframes are far apart may not fill a playlist sooner.
constexpr Duration kLongestWarmUp = 40s;

// The feeder's thread. It hands segments to the shards' threads and the web server's.
class EdgeHost {
 public:
  EdgeHost(const EdgeOptions& options, const EdgeConfig& config, const ViewerConfig& feeder)
      : options_(options),
        config_(config),
        channel_(feeder.channel),
        trackers_(feeder.trackers),
        registration_(real_crypto(), channel_, config.credential, feeder.trackers, fresh_seed()) {}

  Result<> open_shards() {
    shards_.clear();
    for (int i = 0; i < config_.shards; ++i) {
      auto socket = UdpSocket::bind(tracking::shard_at(options_.listen, i));
      if (!socket) return fail("--listen: {}", socket.error());
      shards_.emplace_back(std::move(*socket), ShardConfig{channel_, wall_clock(), config_.shard_uplink(),
                                                           config_.viewers_per_shard, false, trackers_,
                                                           CpuBudget::kChannelCost, config_.in_house});
    }
    return {};
  }

  Result<> open_site() {
    if (!options_.server) return {};
    auto site = RelaySite::open(channel_, trackers_, options_.server, options_.share);
    if (!site) return fail("--web: {}", site.error());
    site_.emplace(std::move(*site));
    if (config_.in_house) site_->serve_only(config_.serves);
    site_->offer_past(options_.past);
    return {};
  }

  Result<> run(const ViewerConfig& feeder) {
    // The trackers know an edge by this port, so it stays the same.
    Result<> outcome = UdpSocket::bind({options_.listen.ip}).map([&](const UdpSocket& socket) {
      feeder_port_ = {options_.listen.ip, socket.local_address().port};
    });
    while (outcome && !termination_is_due()) {
      outcome = serve(feeder).and_then([&] { return standing_; });
      if (!outcome || termination_is_due()) break;
      inform(is_drained() ? "drained by the organizer" : "the event has ended; waiting for the next");
      outcome = idle().and_then([&] { return standing_; });
      if (!outcome || termination_is_due()) break;
      inform("serving again");
      outcome = open_shards();
    }
    if (site_) site_->close();
    return outcome;
  }

 private:
  Result<> serve(const ViewerConfig& feeder) {
    ViewerOptions relay{.listen = feeder_port_};
    Instant last_media = kLongAgo;  // An event's end is a segment too, but an empty one.
    departure_.reset();
    relay.on_verified = [&](const HeldSegment& segment) {
      const auto body = std::make_shared<const Body>(*segment.body());
      if (!body->media().empty()) last_media = host_now();
      for (ShardThread& shard : shards_) shard.add(body, segment.seal_signature());
    };
    Feeder* running = nullptr;
    relay.on_stats = [&](const ViewerStats& stats) {
      take_stock(stats, last_media);
      if (!standing_ || termination_is_due()) running->handle_stop(host_now());
    };
    if (site_) site_->attach(relay);
    relay.wrap = [&](Viewer& viewer) {
      feeder_ = &viewer;
      coordinator_.emplace(host_now(), config_, viewer, registration_);
      if (site_) earlier_ = {site_->load(), site_->stats().hls_bytes};
      auto node = std::make_unique<Feeder>(
          viewer, registration_, [this](Instant now, bool draining) { survey(now, draining); },
          std::bind_front(&EdgeHost::lingers, this));
      running = node.get();
      return node;
    };
    return run_viewer(relay, feeder);
  }

  // After an event's end or a drain. The old shards stay, since their viewers play further behind than the
  // feeder did.
  Result<> idle() {
    constexpr Duration kLongestSilence = 4s;
    auto socket = UdpSocket::bind(feeder_port_);
    if (!socket) return fail("{}", socket.error());
    const tracking::EdgeReport report{.first_shard = coordinator_->report().first_shard,
                                      .url = url(),
                                      .serves = coordinator_->report().serves};
    // The totals stay, for an origin that has yet to hear them.
    const Totals totals = coordinator_->figures().experience.totals;
    RateMeter replay;
    coordinator_.reset();
    if (site_) site_->end_streams();
    registration_.set_report(report);
    registration_.set_lans({});
    IdleFeeder feeder{registration_};
    Loop loop{*socket, feeder};
    for (const Instant began = host_now(); !feeder.finished() && standing_;) {
      if (termination_is_due()) loop.stop();
      loop.turn(kNever);
      const tracking::Figures figures = figures_at_rest(totals, replay);
      registration_.set_figures(figures);
      tell_status({.report = report, .figures = figures, .is_idle = true});
      if (site_) tend_site({}, {});
      // Earlier answers may be to the feeder's reports, which do not ask for the edition.
      const auto edition = registration_.edition_since(std::max(began + 1s, host_now() - 1s));
      const Instant lately = host_now() - kLongestSilence;
      if (site_ && began < lately && !registration_.edition_since(lately))
        site_->doubt_end(host_now() - began);
      if (!edition) continue;
      if (site_) site_->set_edition(*edition);
      if (!is_drained() && !has_ended(*edition) && (*edition != 0 || host_now() > began + kMaxDelay)) break;
    }
    return {};
  }

  // Pages still tell of their last seconds, and some watch the replay.
  tracking::Figures figures_at_rest(const Totals& at_end, RateMeter& replay) {
    tracking::Figures figures{.region = config_.region, .experience = {.totals = at_end}};
    if (!site_) return figures;
    figures.experience.totals += site_->stats().experience.totals.since(survey_.http_experience.totals);
    replay.note(host_now(), site_->load().bulk_bytes);
    if (replay.rate() > Rate{}) figures.load = config_.load_of(replay.rate(), site_->load().busy);
    return figures;
  }

  [[nodiscard]] bool is_drained() const { return registration_.bulletin().is_drained(); }

  [[nodiscard]] bool is_leaving() const { return is_drained() || termination_is_due(); }

  // Whether to feed the web server for a little longer, since players have yet to move.
  [[nodiscard]] bool lingers(Instant now) const {
    return departure_ && is_leaving() && standing_ && !stop_requested() &&
           now < std::min(departure_->began + options_.longest_drain, departure_->last_used + kVacancy);
  }

  void note_departure(Instant now) {
    if (!departure_) departure_ = {now, now, survey_.hls_bytes};
    if (std::exchange(departure_->hls_bytes, survey_.hls_bytes) != survey_.hls_bytes)
      departure_->last_used = now;
  }

  void survey(Instant now, bool draining) {
    if (site_ && is_leaving()) note_departure(now);
    if (termination_is_due() && !lingers(now + Shard::kDrain)) registration_.report_stop();
    survey_ = {.wall_clock = wall_clock(), .draining = draining, .url = url()};
    for (ShardThread& shard : shards_) survey_.shards.push_back(shard.status());
    if (site_) {
      const SiteStats stats = site_->stats();
      const http::Load load = site_->load();
      survey_.http_viewers = stats.viewers;
      survey_.http_booked = stats.rate;
      survey_.http_bytes = load.bytes_sent - earlier_.load.bytes_sent;
      survey_.hls_bytes = stats.hls_bytes - earlier_.hls_bytes;
      survey_.past_bytes = load.bulk_bytes - earlier_.load.bulk_bytes;
      survey_.http_experience = stats.experience;
      survey_.http_busy = load.busy;
      survey_.http_handshaking = load.busy - load.serving;
      survey_.http_waiting = load.waiting;
    }
    Coordinator::Plan plan = coordinator_->update(now, survey_);
    plan.conditions.drained = draining;
    for (ShardThread& shard : shards_) shard.update(plan.conditions);
    if (!site_) return;
    site_->set_stream_bandwidth(plan.stream_bandwidth, plan.bandwidth_to_resume);
    site_->set_busy_beside(plan.shard_cpu);
    tend_site(plan, coordinator_->live_sending());
    if (std::exchange(site_is_drained_, draining) != draining) draining ? site_->drain() : site_->resume();
  }

  void tend_site(const Coordinator::Plan& plan, Rate sending) {
    site_->share_uplink(config_.uplink, sending);
    site_->describe(page_.read(registration_.bulletin()).value_or(PageDetails{options_.title}),
                    registration_.viewers());
    site_->set_route({.shards = plan.open_shards,
                      .edges = tracking::urls_of(registration_.neighbors()),
                      .base = plan.base,
                      .unlisted = registration_.standing() != tracking::EdgeStanding::kListed,
                      .in_house = plan.conditions.in_house});
    if (!plan.conditions.serves.empty()) site_->serve_only(plan.conditions.serves);
    std::vector<Address> others;
    for (const tracking::EdgeContact& edge : registration_.neighbors()) others.push_back(edge.first_shard);
    site_->set_other_edges(others);
  }

  [[nodiscard]] std::string url() const {
    if (options_.web.certificate && options_.web.certificate->has_expired()) return {};
    if (!site_ || !options_.web_url.empty()) return options_.web_url;
    const Address site{coordinator_->report().first_shard.ip, options_.web.listen->port};
    if (site.ip == Address{}.ip) return {};
    return fmt::format("{}://{}/", options_.web.certificate ? "https" : "http", site.to_string());
  }

  void take_stock(const ViewerStats& stats, Instant last_media) {
    tell_status({.report = coordinator_->report(),
                 .figures = coordinator_->figures(),
                 .shards = survey_.shards,
                 .has_stream = host_now() - last_media < 1s,
                 .ticket_flaw = stats.ticket_flaw,
                 .lacks_secrets = feeder_->trackers().wallet().pass() != nullptr && !stats.entry.issuer,
                 .version_mismatch = feeder_->trackers().version_mismatch()});
  }

  [[nodiscard]] bool has_warmed_up(const EdgeStatus& status) {
    const Instant now = host_now();
    if (status.standing == EdgeStanding::kListed) listed_ = std::min(listed_, now);
    if (status.has_stream) fed_ = std::min(fed_, now);
    if (fed_ == kNever) return listed_ < now - kMaxDelay;
    return !site_ || now - fed_ >= (status.http.has_playlist ? kMaxDelay : kLongestWarmUp);
  }

  void tell_status(EdgeStatus status) {
    status.standing = registration_.standing();
    status.is_drained = is_drained();
    status.is_leaving = is_leaving();
    if (site_) status.http = site_->stats();
    if (site_) site_->set_closes_connections(status.is_leaving);
    status.is_warm = is_warm_ = is_warm_ || has_warmed_up(status);
    if (site_) status.past_bytes = site_->load().bulk_bytes;
    // A tracker's clock may be fast, and be set right.
    const bool has_expired = status.standing == EdgeStanding::kExpired &&
                             wall_clock() + kClockLeeway >= config_.credential.certificate.expires;
    if (status.standing == EdgeStanding::kRevoked || has_expired)
      standing_ = fail("{}", explain(status.standing));
    if (options_.on_status) options_.on_status(status);
  }

  const EdgeOptions& options_;
  const EdgeConfig& config_;
  ChannelId channel_;
  std::vector<Address> trackers_;
  Registration registration_;
  std::deque<ShardThread> shards_;
  std::optional<RelaySite> site_;
  // The site outlives each coordinator, whose meters begin at zero.
  struct {
    http::Load load;
    std::uint64_t hls_bytes = 0;
  } earlier_;
  const Viewer* feeder_ = nullptr;
  std::optional<Coordinator> coordinator_;
  Coordinator::Survey survey_;
  Address feeder_port_;
  PageDocuments page_;
  bool site_is_drained_ = false;
  struct Departure {
    Instant began;
    Instant last_used;  // By an HLS player.
    std::uint64_t hls_bytes = 0;
  };
  std::optional<Departure> departure_;
  Instant listed_ = kNever;
  Instant fed_ = kNever;
  bool is_warm_ = false;
  Result<> standing_;  // Fails once the credential is refused for good.
};

}  // namespace

std::string_view explain(EdgeStanding standing) {
  switch (standing) {
    case EdgeStanding::kUnproven:
      return "no tracker of the link answers";
    case EdgeStanding::kForged:
      return "the credential is not this event's";
    case EdgeStanding::kExpired:
      return "the credential has expired";
    case EdgeStanding::kRevoked:
      return "the organizer has revoked the credential";
    case EdgeStanding::kNameInUse:
      return "another edge runs under this name: each needs a credential or a --replica of its own";
    case EdgeStanding::kListed:
      break;
  }
  return {};
}

Result<> run_edge(const EdgeOptions& options, const EdgeConfig& config, ViewerConfig feeder) {
  feeder.relay_uplink = config.feeder_uplink();
  feeder.max_upload = config.most_lent();
  feeder.wants_seals = true;
  feeder.all_rungs = true;
  feeder.reports_elsewhere = true;
  EdgeHost host{options, config, feeder};
  return host.open_shards().and_then([&] { return host.open_site(); }).and_then([&] {
    return host.run(feeder);
  });
}

}  // namespace mixcast
