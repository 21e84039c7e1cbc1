#include "origin/control/broadcast.h"

#include "edge/page_documents.h"
#include "host/metrics/resting.h"
#include "origin/archive/high_water.h"
#include "origin/archive/notes.h"
#include "origin/control/intake.h"
#include "origin/control/lost_edges.h"
#include "origin/control/notifier.h"
#include "origin/control/station.h"
#include "origin/control/stocktaker.h"
#include "origin/status/distribution.h"
#include "platform/net/udp_socket.h"
#include "platform/os/backlog.h"
#include "platform/os/stop.h"

namespace mixcast {
namespace {

// Of etcd. A partner may then have begun the next event without our knowing.
constexpr Duration kUnheard = 4s;
// After a longer time off the air, what a packager has listed meanwhile is no part of the show.
constexpr Duration kLongestResumed = 15min;
const Verdict kEnded{"ended", "Ended", {}, "the event has ended"};
constexpr const char* kNotEnded =
    "the event is NOT ended: viewers wait for this command to run again. To end it, use the control room";
constexpr const char* kStreamsFull =
    "this uplink has no room for another browser whose network blocks UDP. A relay has: see --fallback";
constexpr std::string_view kPlainPageWarning =
    "the watch page is served without TLS: whoever is on a fan's path can change the page, show other video "
    "and take the fan's ticket. Give --web-cert and --web-key, or an https --web-url";

// Of mixcast-ingest.
constexpr std::string_view kTrouble = "warning: ";

bool is_bad_news(const std::string& line) {
  return line.starts_with("refused") || line.starts_with("left out") || line.starts_with("lost");
}

// Looks after the show once a second, from the origin's loop.
class Director {
 public:
  Director(Station& station, LostEdges& lost_edges, Intake intake, WatchPage page, const Report& report)
      : station_(station),
        lost_edges_(lost_edges),
        intake_(std::move(intake)),
        page_(std::move(page)),
        report_(report) {}

  Result<> run() {
    OriginOptions origin = options_.origin;
    origin.input = intake_.fd();
    origin.input_opened = intake_.opened();
    origin.on_started = [&] { station_.note_start(page_.link()); };
    origin.take_visits = [&] { return page_.take_visits(); };
    origin.web_rate = [&] { return page_.stream_stats().lasting_rate; };
    origin.on_published = [&](const Segment& segment) {
      stocktaker_.note(host_now(), segment);
      room_.preview(segment);
    };
    origin.on_warning = [&](const std::string& warning) { room_.notice(warning); };
    origin.on_news = origin.on_warning;
    origin.end_requested = [&] { return end_is_due(); };
    origin.input_is_paused = [&] { return intake_.is_paused(stop_requested() || end_requested()); };
    origin.end_input = [&] { intake_.end(); };
    origin.on_ended = [&](const Closing& closing) { note_end(closing); };
    origin.serving = std::bind_front(&Station::serving, &station_);
    if (!options_.exit_at_end) connect_rest(origin);
    origin.on_input_ended = [&] { input_ended_ = true; };
    connect_standby(origin);
    origin.on_own_tracker = [&](Tracker& tracker) { tracker_ = &tracker; };
    origin.on_input_wait = [&](InputWait wait) {
      if (const auto& why = intake_.trouble())
        wait.flaw = {"Input failed",
                     fmt::format("The input has failed, and is tried again each second: {}", *why), true};
      stocktaker_.note(wait);
    };
    origin.on_stats = [&](const OriginStats& stats) {
      tend_input();
      take_stock(host_now(), stats);
    };
    OriginConfig config = options_.config;
    config.on_signed = [&](const Body& body) {
      if (tracker_ != nullptr) page_.set_event(tracker_->event_state(host_now()));
      page_.add(body);
    };
    return run_origin(origin, config).and_then([&] {
      if (!rests_) take_leave();
      return outcome_;
    });
  }

 private:
  void connect_standby(OriginOptions& origin) {
    origin.take_request = [&](Term term) { return controls_.orders.take_request(host_now(), term); };
    origin.api_progress = [&] { return standby::ApiProgress{controls_.store->now()->settings.key_version}; };
    if (controls_.admissions) {
      origin.take_notes = std::bind_front(&api::Admissions::take_notes, &*controls_.admissions);
      origin.on_admitted = std::bind_front(&api::Admissions::add, &*controls_.admissions);
    }
    origin.on_standing = [&](const Horizon& horizon, bool partner_acts) {
      page_.set_horizon(horizon);
      page_.set_standing_by(partner_acts);
      announce_standby(intake_.fd(), partner_acts);
    };
    origin.on_standby = [&](const standby::Status& status) {
      stocktaker_.note(status);
      // Between events nobody is to act or to take over, but a partner may still come or go.
      if (!rests_) shown_standby_ = status;
      if (shown_standby_) {
        shown_standby_->partners = status.partners;
        room_.update(*shown_standby_);
      }
      station_.note_standby(status);
    };
  }

  void connect_rest(OriginOptions& origin) {
    origin.on_rest = [&] {
      take_leave();
      begin_rest();
    };
    origin.while_resting = [&](Instant now) { tell_latecomers(now); };
    origin.rest_is_over = [&] { return station_.is_behind(); };
  }

  [[nodiscard]] EventNumber event_number() const { return controls_.event; }
  [[nodiscard]] bool end_requested() const { return end_due_ != kNever || station_.end_is_ordered(); }

  // What had come before End, and waits for its transcoded rungs or its time, belongs to the event.
  bool end_is_due() {
    if (!end_requested()) return false;
    const Instant now = host_now();
    if (end_due_ == kNever) {
      const bool is_held = !options_.plan.renditions.empty() || delay_is_announced(intake_.fd());
      announce_end(intake_.fd());
      end_due_ = is_held ? now + kLongestTranscoding : now;
    }
    return now >= end_due_ || stop_requested();
  }

  void take_leave() {
    if (!stop_requested()) {
      room_.update(kEnded, {.disk_free_mb = disk_free_mb_});
      note_end({.has_all = false});
    }
    if (outcome_) tell(false, stop_requested() && !ended_ ? kNotEnded : "the event has ended");
  }

  void begin_rest() {
    rests_ = true;
    rests_since_ = host_now();
    if (station_.is_behind()) return;
    intake_.end();
    page_.update({.ended = true});
    page_.set_event({});
    tracker_->tell_latecomers();
    last_stored_ = read_high_water(options_.origin.data).value_or(HighWater{}).number;
    watches_partners_ = !options_.origin.standby.partners.empty();
    inform(
        "the link now tells latecomers so, until this command is stopped or the control room begins the next "
        "event");
  }

  void tell_latecomers(Instant now) {
    if (station_.is_behind()) return;
    Tracker& tracker = *tracker_;
    // A partner may begin the next event, and this archive's last must not pass for that.
    if (watches_partners_ && tracker.published(now) > last_stored_)
      watches_partners_ = !write_note(options_.origin.data, NoteKind::kReached, tracker.published(now));
    const Edition known = tracker.edition();
    const bool next_is_on = run_of(known) > last_stored_ && !has_ended(known);
    page_.update({.ended = true, .next_is_on = next_is_on});
    if (next_is_on || controls_.store->now()->current_at < now - kUnheard)
      page_.doubt_end(now - rests_since_);
    pass_on_settings(tracker, false);
    take_stock_at_rest(now);
    page_.set_edges(tracker.edges().reports());
    page_.share_uplink(options_.config.uplink, {}, options_.uplink_assumed);
    report_({.metrics = {resting(true)}, .ailment = kEnded.ailment});
  }

  void take_stock_at_rest(Instant now) {
    stocktaker_.tell_tracker(now, *tracker_, page_);
    const Distribution distribution{.edges = tracker_->edges().reports(),
                                    .figures = tracker_->figures(),
                                    .lost_edges = find_lost_edges()};
    room_.update(distribution, {});
    write_report(distribution);
  }

  void write_report(const Distribution& distribution) {
    controls_.reports.note(event_number(), {.time_s = std::time(nullptr),
                                            .servers = distribution.figures,
                                            .ladder = distribution.level.ladder,
                                            .is_over = rests_});
  }

  std::vector<std::string> find_lost_edges() {
    const auto now = controls_.store->now();
    const tracking::EdgeDirectory& edges = tracker_->edges();
    std::vector<std::string> lost = lost_edges_.review(edges.reports(), [&](const std::string& name) {
      return now->settings.revoked_edges.contains(name) ||
             edges.revoked().contains(tracking::tag_of_edge(real_crypto(), name));
    });
    for (const std::string& news : lost_edges_.take_news()) tell(false, news);
    // A replica's drain ends with the replica. The next one may have its name.
    for (const tracking::EdgeReport& edge : edges.reports()) {
      const std::string& name = edge.certificate.name;
      if (edge.certificate.pool && LostEdges::stops(edge) && now->settings.drained_edges.contains(name))
        controls_.store->change(
            [name](api::Settings& all) {
              return all.set_drained(name, false, wall_clock()), api::Outcome<>{};
            },
            [](auto&) {});
    }
    // It is lost again when it is put back.
    std::erase_if(lost, [&](const std::string& name) { return now->settings.drained_edges.contains(name); });
    return lost;
  }

  // Of two servers with the same settings, the one that acts knows better whether the event has begun.
  void pass_on_settings(Tracker& tracker, bool acts) {
    const auto now = controls_.store->now();
    PageDetails shown = now->page;
    // A server may have to stay in its event, for a partner, while the next one is open.
    shown.event = event_number() + (station_.is_behind() ? 1 : 0);
    page_.describe(shown);
    if (page_.has_begun()) shown.starts_at.clear();
    if (options_.page.past.window > 0s && options_.page.web.listen) shown.past_port = page_.port();
    // Until etcd has been read, they may come from an old disk.
    if (now->current_at > kLongAgo) tracker.revoke_edges(now->settings.revoked_edges);
    tracker.tell_edges(
        {2 * now->settings.revision + int{acts}, now->settings.drained_edges, page_documents_.write(shown)});
  }

  void note_end(const Closing& closing) {
    if (std::exchange(ended_, true)) return;
    for (api::Notification& each : notifier_.close(event_number())) controls_.webhooks.send(std::move(each));
    controls_.reports.close(event_number());
    station_.note_end(closing);
  }

  void tell_scripts(const Stocktaker::Stock& stock, const Verdict& verdict) {
    if (ended_ || input_ended_ || end_requested() || station_.is_past_end()) return;
    const Conditions& now = stock.conditions;
    if (stock.has_input && !now.stands_by()) station_.note_on_air();
    for (api::Notification& each :
         notifier_.weigh({event_number(), stock.has_input, now.stands_by(), verdict.advice}))
      controls_.webhooks.send(std::move(each));
  }

  void tend_input() {
    const auto news = intake_.tend();
    if (!news) {
      outcome_ = fail("{}", news.error());
      return request_stop();
    }
    for (const std::string& line : *news)
      line.starts_with(kTrouble) ? tell(true, line.substr(kTrouble.size())) : tell(is_bad_news(line), line);
  }

  void take_stock(Instant now, const OriginStats& stats) {
    const StreamSite::Stats streams = page_.stream_stats();
    if (streams.confined_refusals > 0 && options_.page.fallbacks.empty() &&
        !std::exchange(told_of_streams_, true))
      tell(false, kStreamsFull);
    Stocktaker::Stock stock = stocktaker_.take(now, stats, *tracker_, page_);
    Distribution& distribution = stock.distribution;
    stock.conditions.lost_edges = distribution.lost_edges = find_lost_edges();
    page_.set_event(tracker_->event_state(now));
    const Verdict verdict = weigh(stock);
    for (const Judge::News& news : judge_.take_news()) tell(news.bad, news.text);
    if (const auto news = identity_.mapping.poll_news()) tell(false, *news);
    if (const auto before = std::exchange(relays_, stock.sample.relays); before != relays_)
      tell(relays_ < before,
           fmt::format("a relay has {}; relays: {}", relays_ < before ? "gone" : "joined", relays_));
    page_.update({.viewers = stock.sample.viewers,
                  .on_air = stock.has_input,
                  .closing = ended_,
                  .edges = urls_of(tracker_->edges().neighbors_of(now, "")),
                  .in_house = tracker_->edges().in_house()});
    page_.share_uplink(options_.config.uplink, stock.mesh_rate, options_.uplink_assumed);
    pass_on_settings(*tracker_, !stock.conditions.stands_by());
    room_.update(verdict, stock.sample);
    tell_scripts(stock, verdict);
    room_.update(distribution, stocktaker_.pulse());
    write_report(distribution);
    page_.set_edges(distribution.edges);
    disk_free_mb_ = stock.sample.disk_free_mb;
    // The badge waits for a complaint to last. A standby's health cannot, since people act on it.
    if (!stock.conditions.stands_by() || !stock.vitals.ailment || end_requested())
      stock.vitals.ailment = verdict.ailment;
    report_(std::move(stock.vitals));
  }

  Verdict weigh(const Stocktaker::Stock& stock) {
    if (ended_) return kEnded;
    const Conditions& now = stock.conditions;
    if (!end_requested()) return judge_.weigh(advise(now), stock.has_input, now.stands_by());
    // The end waits for all that was read, and so for whatever holds that up.
    Verdict verdict{"ending", "Ending", advise(now), "the event is ending"};
    std::erase_if(verdict.advice, [](const Advice& each) {
      return each.topic != Advice::Topic::kHoldup && each.topic != Advice::Topic::kNoFitServer;
    });
    if (!verdict.advice.empty()) verdict.ailment = verdict.advice.front().text;
    return verdict;
  }

  void tell(bool bad, const std::string& news) {
    log(bad ? "warning" : "info", news);
    room_.notice(news);
  }

  Station& station_;
  LostEdges& lost_edges_;
  const BroadcastOptions& options_ = station_.options();
  const Identity& identity_ = station_.identity();
  api::Controls& controls_ = station_.controls();
  ControlRoom& room_ = station_.room();
  Intake intake_;
  WatchPage page_;
  const Report& report_;
  Stocktaker stocktaker_{options_, identity_};
  std::optional<standby::Status> shown_standby_;
  Judge judge_;
  Notifier notifier_;
  bool input_ended_ = false;
  std::int64_t relays_ = 0;
  std::int64_t disk_free_mb_ = 0;
  Instant end_due_ = kNever;
  bool ended_ = false;
  bool told_of_streams_ = false;
  PageDocuments page_documents_;
  Tracker* tracker_ = nullptr;
  bool rests_ = false;
  Instant rests_since_;
  SegmentId last_stored_ = 0;  // When it began to.
  bool watches_partners_ = false;
  Result<> outcome_;
};

// Each port would be blamed in turn, when there is one cause.
std::string with_hint(const std::string& error) {
  if (error.find("already in use") == std::string::npos) return error;
  return error +
         ". Is a broadcast running already? A second needs its own --data, --listen, --control and --input";
}

// One list of partners may serve all servers, so it may name this one too.
void add_partners_trackers(BroadcastOptions& options, Identity& identity) {
  std::vector<Address>& trackers = options.config.event.trackers;
  std::erase(options.origin.standby.partners, identity.address);
  options.config.event.partners_trackers = options.origin.standby.partners;
  for (const Address& partner : options.origin.standby.partners) {
    if (std::ranges::count(trackers, partner) > 0) continue;
    trackers.push_back(partner);
    identity.link.trackers.push_back(partner.to_string());
  }
}

// Of the event that the archive ends in, unless that was ended, or was a test before a new start was set.
Instant last_on_air(const Path& data, const api::Snapshot& now) {
  const HighWater stored = read_high_water(data).value_or(HighWater{});
  if (!read_notes(data).value_or(Notes{}).inside_event(stored.number)) return kLongAgo;
  const bool start_is_new = now.has_new_start_flag || now.settings.set_at(api::kStartsAt) > stored.born;
  if (start_is_new && !now.page.starts_at.empty()) return kLongAgo;
  return host_now() - (wall_clock() - stored.born);
}

Result<> run_event(Station& station, LostEdges& lost_edges, const std::vector<Address>& trackers,
                   const Report& report) {
  const BroadcastOptions& options = station.options();
  const Identity& identity = station.identity();
  WatchPageOptions site = options.page;
  site.partners = options.origin.standby.partners;
  site.on_air_at = last_on_air(options.origin.data, *station.controls().store->now());
  std::tie(site.past.folder, site.past.key) = std::pair{options.origin.data, identity.key};
  auto page = WatchPage::open(site, options.origin.listen, identity.link, trackers,
                              station.controls().store->now()->page);
  if (!page) return fail("the watch page: {}", page.error());
  if (page->link().starts_with("http:")) warn(kPlainPageWarning);
  // A partner has taken what the playlist listed meanwhile, and may have ended the event.
  if (std::error_code none; site.on_air_at < host_now() - kLongestResumed || !site.partners.empty())
    std::filesystem::rename(options.origin.data / kHlsLedger, options.origin.data / kClosedHlsLedger, none);
  Intake intake{options.sources,          options.plan,       options.origin.data,
                options.origin.retention, station.controls(), identity.stream_id};
  if (intake.trouble() && !station.has_started()) return fail("{}", *intake.trouble());
  return Director{station, lost_edges, std::move(intake), std::move(*page), report}.run();
}

Result<> set_up_and_run(BroadcastOptions& options, const Report& report) {
  // Before the router is asked: a start that is refused would close the ports of the one that runs.
  if (const auto port = UdpSocket::bind(options.origin.listen); !port) return fail("{}", port.error());
  auto identity = establish_identity(options);
  if (!identity) return fail("{}", identity.error());
  options.config.event.key = identity->key;
  options.config.event.trackers.push_back(identity->address);
  options.origin.own_tracker = identity->address;
  add_partners_trackers(options, *identity);
  // Only once, so that a Begin needs no name server.
  const auto trackers = resolve_all(identity->link.trackers, 1min);
  if (!trackers) return fail("the watch page: {}", trackers.error());

  return Station::open(options, *identity).and_then([&](const std::unique_ptr<Station>& station) {
    for (LostEdges lost_edges{options.origin.data / "api" / "edges.txt"};; station->move_on()) {
      Result<> outcome = run_event(*station, lost_edges, *trackers, report);
      if (!outcome || stop_requested() || options.exit_at_end) return outcome;
    }
  });
}

}  // namespace

Result<> run_broadcast(BroadcastOptions options, const Report& report) {
  return set_up_and_run(options, report).map_error(with_hint);
}

}  // namespace mixcast
