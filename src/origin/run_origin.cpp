#include "origin/run_origin.h"

#include "edge/run_tracker.h"
#include "edge/shared_port.h"
#include "edge/websocket/origin_tunnels.h"
#include "host/event_log.h"
#include "media/gatherer.h"
#include "origin/archive/archive_thread.h"
#include "origin/archive/evidence.h"
#include "origin/archive/incomplete.h"
#include "origin/archive/kept/cut_queue.h"
#include "origin/archive/lone_past.h"
#include "origin/failover/partnership.h"
#include "origin/failover/rival_guard.h"
#include "origin/ingest.h"
#include "origin/ladder_publisher.h"
#include "origin/stored_state.h"
#include "platform/net/loop.h"
#include "protocol/webrtc/gateway.h"

namespace mixcast {
namespace {

// Beyond this, the kernel's half of the work gets a thread of its own.
constexpr Rate kOneCoreUplink = Rate::kbps(250'000);
constexpr std::size_t kMaxPendingBytes = 8 << 20;
constexpr Duration kMaxWaitToEnd = 5s;      // For the trackers, to tell them that the event is over.
constexpr Duration kLongestEnding = 700ms;  // SIGTERM allows 2 s.
constexpr const char* kWhenFull =
    ". Nothing is sent that is not stored. Free some room, or start again with --oldest-gives-way or "
    "--keep-mb";

std::unique_ptr<SharedPort> share_port(Origin& origin, const AnnouncerConfig& event,
                                       std::optional<Address> self, std::shared_ptr<AnswerBudget> budget) {
  if (!self) return nullptr;
  const TrackerConfig config{.channel = event.key.channel,
                             .wall_clock = wall_clock(),
                             .public_address = self,
                             .budget = std::move(budget)};
  return std::make_unique<SharedPort>(origin, Tracker{host_now(), real_crypto(), config, fresh_seed()}, *self,
                                      event.trackers);
}

// A segment's way is input -> number -> disk -> a partner's disk, if there is one -> `published` -> the mesh.
class OriginHost {
 public:
  OriginHost(const OriginOptions& options, const OriginConfig& config, UdpSocket& socket, EventLog& events,
             Archive archive, KeyMark mark, KeeperThread& keeper, std::unique_ptr<standby::Driver> driver)
      : options_(options),
        events_(events),
        config_(config),
        origin_(std::in_place, host_now(), real_crypto(), config, fresh_seed()),
        shared_port_(share_port(*origin_, config.event, options.own_tracker, budget_)),
        tunnels_(shared_port_ ? std::make_unique<OriginTunnels>(*shared_port_, config.event.key.channel,
                                                                *options.tunnels, config.uplink)
                              : nullptr),
        gateway_(tunnels_ ? static_cast<Node&>(*tunnels_) : *origin_, real_crypto(),
                 shared_port_ ? kTrackerChannels : 2 * server_links(config.uplink), fresh_seed(),
                 [this](Instant now, const Address& browser) {
                   return shared_port_ && shared_port_->counts_in(now, browser);
                 }),
        keeper_(keeper),
        // Input may have waited ever since the process began. An old process was another program before.
        ingest_(std::max(host_now() - std::min<Duration>(process_age(), 1min), options.input_opened),
                options.input, std::bind_front(&OriginHost::note_cut, this), options.input_is_paused),
        driver_(std::move(driver)),
        partnership_(driver_ ? std::make_unique<Partnership>(
                                   host_now(), member_config(options, config, archive, mark),
                                   standby::MemberId{Reader{fresh_seed()}.u64() | 1}, gateway_, *origin_)
                             : nullptr),
        loop_(socket, partnership_ ? static_cast<Node&>(*partnership_) : gateway_,
              {.send_threads = config.uplink > kOneCoreUplink ? 1 : 0,
               .puts_off_stop = [this] { return finishes_end(); }}),
        last_numbered_(high_water(archive, mark).number),
        lone_past_(partnership_ ? std::nullopt : std::optional{lone_past(options.data, archive, mark)}),
        archive_(std::move(archive), std::move(mark)) {}

  Result<> run() {
    gateway_.set_budget(budget_);
    if (tunnels_) tunnels_->on_request = std::bind_front(&Tracker::note_caller, &shared_port_->tracker());
    if (tunnels_ && partnership_) tunnels_->stands_by = [this] { return !origin_->ready(); };
    if (options_.on_started) options_.on_started();
    while (stays_for_partners(host_now()) || !origin_->finished()) {
      if (over_ || loop_.stopping()) {
        std::array others{events_.interest()};
        loop_.turn(ticker_.next(), others);
        ingest_.note_awake(host_now());
        if (partnership_ && !loop_.stopping()) tend_member(host_now());
      } else {
        broadcast();
      }
      // Whoever hears of it may stop us.
      if (!stays_for_partners(host_now())) tell_of_end();
      if (tunnels_)
        for (const Address& visitor : options_.tunnels->take_visits()) budget_->note_visit(visitor);
      while (const auto warning = origin_->poll_warning()) pass_on(*warning);
      while (const auto warning = ingest_.poll_warning()) pass_on(*warning);
      if (const auto warning = publisher_.poll_warning()) pass_on(*warning);
      if (const auto warning = keeper_.poll_warning()) pass_on(*warning);
      if (ticker_.take(host_now())) {
        read_wall_clock();
        std::ignore = hear_witnesses();
        budget_->review(stats().bytes_sent);
        report_stats();
        if (options_.end_input && wants_end() && has_read_for_end(host_now())) options_.end_input();
      }
      events_.flush();
    }
    publisher_.flush(host_now(), *origin_);
    tell_of_end();
    report_stats();
    hear_witnesses().or_else(warn);
    ingest_.catch_up_and_close();
    while (const auto warning = ingest_.poll_warning()) warn(*warning);
    const Result<> kept = keeper_.finish();
    events_.drain();
    if (shared_port_ && options_.keep_own_tracker)
      options_.keep_own_tracker(std::move(shared_port_->tracker()));
    return outcome_ ? kept : outcome_;
  }

 private:
  bool stays_for_partners(Instant now) {
    if (!partnership_ || loop_.stopping()) return false;
    return (over_ && !driver_->kept_post().is_done(now)) || partnership_->stays_for_copies(now);
  }

  void broadcast() {
    std::array others{ingest_.interest(), archive_.interest(), events_.interest(),
                      driver_ ? driver_->interest() : pollfd{-1}};
    loop_.turn(std::min({ticker_.next(), ingest_.next_wakeup(), next_numbering()}), others);
    if (loop_.stopping()) return dismiss();
    if (others[1].revents != 0) take_stored();
    if (auto advanced = ingest_.advance(host_now(), others[0].revents != 0); !advanced) outcome_ = advanced;
    tell_keeper_the_time(host_now());
    partnership_ ? tend_partnership(host_now()) : queue_cuts(host_now());
    number_cuts();
    publisher_.advance(host_now(), *origin_);
    const bool all_published =
        ingest_.ended() && next_segment_at() == kNever && archive_.pending_bytes() == 0 && publisher_.idle();
    if (!loop_.stopping() && (all_published || (!outcome_ && !origin_->ready()))) end();
  }

  [[nodiscard]] bool wants_end() const { return options_.end_requested && options_.end_requested(); }
  bool has_read_for_end(Instant now) { return partnership_ ? ingest_.ended() : !ingest_.owes_backlog(now); }

  // A stop that comes just after the organizer's End leaves that a moment to be stored and announced.
  bool finishes_end() {
    if (!wants_end()) return false;
    const Instant now = host_now();
    if (stop_at_ == kNever) {
      stop_at_ = now + kLongestEnding;
      if (!partnership_) ingest_.catch_up_and_close();
    }
    return now < stop_at_;
  }

  void note_cut(const Cut& cut) {
    keeper_.add_cut(cut);
    publisher_.preview(host_now(), cut);
  }

  void tell_keeper_the_time(Instant now) {
    if (const auto clock = origin_->announcer().read_clock(now)) keeper_.set_clock(now, *clock);
  }

  void queue_cuts(Instant now) {
    const bool waits = origin_->next_number_at() == kNever;
    if (!shared_port_ || config_.event.trackers.size() > 1) rival_guard_.advance(now, waits);
    queue_.advance(now, waits);
    while (queue_.has_room() && ingest_.has_cut()) queue_.add(*ingest_.poll_cut());
  }

  void tend_partnership(Instant now) {
    const auto request = options_.take_request ? options_.take_request() : standby::Request::kNone;
    if (request != standby::Request::kNone) partnership_->ask(now, request);
    const bool ordered = wants_end();
    if (ordered) partnership_->member().wish_end();
    if (partnership_->ends_elsewhere(now) || end_wished_ != kNever) wind_down(now, ordered);
    if (shared_port_) partnership_->note_viewer_reached(shared_port_->tracker().viewer_reached());
    feed_partnership(now);
    tend_member(now);
    while (const auto news = partnership_->poll_news()) {
      inform(*news);
      if (options_.on_news) options_.on_news(*news);
    }
    if (partnership_->take_renewal(now)) renew_origin(now);
    if (partnership_->dismissal() && driver_->kept_post().is_done(now)) dismiss();
    if (partnership_->gives_up(now)) give_up();
  }

  void wind_down(Instant now, bool ordered) {
    const bool was_open = !ingest_.ended();
    if (was_open || end_wished_ == kNever) end_wished_ = now;
    if (was_open)
      stop_at_ == kNever || ingest_.is_waking(now) ? ingest_.close_once_read(now) : ingest_.close(now);
    // What came from a backlog is not on its way to a partner, however it is dated.
    if (ingest_.ended() && (was_open || ordered))
      keeper_.close(std::max(now, ingest_.caught_up_at() + Keeper::kPatience));
  }

  void feed_partnership(Instant now) {
    while (!partnership_->has_cut() && ingest_.has_cut()) partnership_->add_cut(now, *ingest_.poll_cut());
    if (ingest_.ended()) partnership_->end_input();
  }

  void tend_member(Instant now) {
    driver_->deliver(now, partnership_->member());
    partnership_->advance(
        now, gatherer_.next_wakeup() == kNever && archive_.pending_bytes() == 0 && publisher_.idle());
    while (const auto segment = partnership_->poll_cleared()) {
      hashes_.erase(hashes_.begin(), hashes_.lower_bound(segment->id));
      publish(*segment, hashes_.at(segment->id));
    }
    events_.flush();
    driver_->dispatch(now, partnership_->member());
    loop_.transmit();
  }

  void dismiss() {
    if (!partnership_ || !partnership_->dismissal()) return;
    if (partnership_->has_own_show())
      write_note(options_.data, NoteKind::kTime, end_time().time_since_epoch() / 1ms).or_else(warn);
    if (const SegmentId last = *partnership_->dismissal(); last != 0) write_end(last);
    if (outcome_ && partnership_->member().incomplete())
      outcome_ =
          fail("the event is over, and this server lacks part of its recording; export it from the partner");
    loop_.stop();
  }

  void give_up() {
    if (outcome_)
      outcome_ = fail(
          "the input has ended, and no server could publish the event's end. What this one has read is in {}",
          options_.data.string());
    loop_.stop();
  }

  void renew_origin(Instant now) {
    publisher_.flush(now, *origin_);
    earlier_ = stats();
    gatherer_ = {};  // What a disk that hangs has left in it is the successor's to publish.
    config_.event.wall_clock = wall_clock();
    origin_.emplace(now, real_crypto(), config_, fresh_seed());
  }

  void number_cuts() {
    for (const Instant now = host_now(); now >= next_numbering();) {
      auto cut = gather(now);
      if (!cut) return;
      // A number that is never stored leaves a hole in the archive's chain, for an export to name.
      if (queue_.take_loss(cut->born)) last_numbered_ = origin_->number({.born = cut->born}).id;
      Segment segment = origin_->number(std::move(*cut));
      segment.previous = std::exchange(last_numbered_, segment.id);
      segment.source = cut->source;
      if (partnership_) partnership_->note_numbered(segment);
      if (lone_past_ && linked_run_ != origin_->announcer().first_segment()) link_to_past(segment);
      archive_.store(std::move(segment), origin_->announcer().term());
    }
  }

  void link_to_past(Segment& first) {
    if (linked_run_) lone_past_->stored = first.previous;
    hear_witnesses().or_else(warn);
    linked_run_ = origin_->announcer().first_segment();
    lone_past_->link(first);
    lone_past_->note_break(options_.data, first).or_else(warn);
  }

  Result<> hear_witnesses() {
    if (!lone_past_) return {};
    const Announcer& announcer = origin_->announcer();
    if (linked_run_ && announcer.has_lost()) lone_past_->stored = last_numbered_;
    lone_past_->told = announcer.published_before();
    // Our beacon replaces the one that says so, and we may be restarted before we have stored anything.
    if (!linked_run_ && announcer.ended_before() > lone_past_->ended)
      KeyMark::note_end(options_.key_file, config_.event.key.channel, announcer.ended_before());
    lone_past_->ended = std::max(lone_past_->ended, announcer.ended_before());
    return lone_past_->note_loss(options_.data);
  }

  std::optional<Cut> gather(Instant now) {
    while (auto cut = poll_cut(now))
      if (auto gathered = gatherer_.add(now, std::move(*cut))) return gathered;
    return gatherer_.poll(now);
  }

  std::optional<Cut> poll_cut(Instant now) {
    if (!partnership_) return queue_.poll();
    feed_partnership(now);
    return partnership_->poll_cut();
  }

  [[nodiscard]] Instant next_segment_at() const {
    const bool has_cut = partnership_ ? partnership_->has_cut() : queue_.has_room() && ingest_.has_cut();
    return has_cut ? kLongAgo : std::min(queue_.next_cut_at(host_now()), gatherer_.next_wakeup());
  }

  [[nodiscard]] Instant next_numbering() const {
    return archive_.pending_bytes() < kMaxPendingBytes
               ? std::max(rival_guard_.put_off(origin_->next_number_at()), next_segment_at())
               : kNever;
  }

  void take_stored() {
    auto stored = archive_.take_stored();
    if (!stored) {
      const bool full = stored.error().ends_with(std::generic_category().message(ENOSPC));
      outcome_ = fail("{}{}", stored.error(), full ? kWhenFull : "");
      return loop_.stop();
    }
    for (auto& [segment, sha256] : *stored) {
      keeper_.add_stored(segment);
      if (!partnership_) {
        publish(segment, sha256);
        continue;
      }
      hashes_.emplace(segment.id, std::move(sha256));
      partnership_->note_stored(host_now(), std::move(segment));
    }
    events_.flush();
    loop_.transmit();
  }

  void publish(const Segment& segment, const std::string& sha256) {
    const std::optional<Dealing> dealing = publisher_.publish(host_now(), *origin_, segment, sha256);
    if (partnership_ && dealing) partnership_->note_pushed(segment.id, *dealing);
    if (options_.on_published && !segment.media.empty()) options_.on_published(segment);
  }

  void end() {
    if (outcome_ && partnership_ && !partnership_->may_end()) return;
    if (outcome_ && origin_->ready()) {
      const EventTime time = end_time();
      if (partnership_) partnership_->end_event(host_now(), time);
      over_ = true;
      store_end(time);
      origin_->end_event(host_now());
      loop_.transmit();
    } else if (!outcome_ || host_now() > started_ + kMaxWaitToEnd) {
      if (outcome_ && !partnership_) store_end(end_time());
      loop_.stop();
    }
  }

  [[nodiscard]] EventTime end_time() const { return keeper_.date(std::min(end_wished_, host_now())); }

  // It names the event's last segment, whichever run or server published that.
  void store_end(EventTime ended) {
    hear_witnesses().or_else(warn);
    const Note time{NoteKind::kTime, ended.time_since_epoch() / 1ms};
    write_note(options_.data, time).or_else(warn);
    if (partnership_) partnership_->member().copier().note_term(time);
    const SegmentId next = number_at(ended, config_.event.last_term);
    const SegmentId last = partnership_  ? partnership_->member().state().stored.number
                           : linked_run_ ? lone_past_->end_after(last_numbered_)
                                         : lone_past_->end_before(next, options_.data);
    write_end(lone_past_ && !linked_run_ && lone_past_->on_disk() == 0 ? 0 : last);
    if (partnership_) partnership_->member().copier().note_end(last);
  }

  // An archive that holds nothing needs no note.
  void write_end(SegmentId last) {
    const Result<> written = last == 0 ? Result<>{} : write_note(options_.data, NoteKind::kEnd, last);
    if (!written)
      outcome_ = fail("the event has ended, but the archive does not say so: {}", written.error());
    if (written && last != 0) KeyMark::note_end(options_.key_file, config_.event.key.channel, last);
    owes_word_of_end_ = written && options_.on_ended;
  }

  void tell_of_end() {
    if (std::exchange(owes_word_of_end_, false)) options_.on_ended();
  }

  void pass_on(const std::string& warning) {
    warn(warning);
    if (options_.on_warning) options_.on_warning(warning);
  }

  [[nodiscard]] OriginStats stats() const {
    OriginStats all = origin_->stats();
    for (const auto count :
         {&OriginStats::published, &OriginStats::coded_sent, &OriginStats::bytes_sent, &OriginStats::dropped})
      all.*count += earlier_.*count;
    return all;
  }

  // It may have been set, as when a time server first answers.
  void read_wall_clock() {
    const Instant now = host_now();
    const EventTime time = wall_clock();
    origin_->set_wall_clock(now, time);
    if (shared_port_) shared_port_->tracker().set_wall_clock(now, time);
  }

  void report_stats() {
    const OriginStats stats = this->stats();
    if (partnership_ && options_.on_standby) options_.on_standby(partnership_->member().status(host_now()));
    events_.add(stats);
    if (shared_port_ && options_.on_own_tracker) options_.on_own_tracker(shared_port_->tracker());
    if (tunnels_) tunnels_->set_stream_rate(stats.stream_rate);
    if (tunnels_ && options_.on_tunnels) options_.on_tunnels(tunnels_->is_full());
    if (options_.on_input_wait)
      options_.on_input_wait({archive_.commit_time(host_now()), !origin_->ready() && !queue_.empty()});
    if (options_.on_stats) options_.on_stats(stats);
  }

  const OriginOptions& options_;
  EventLog& events_;
  Instant end_wished_ = kNever;  // With partners. Input that was read by then belongs to the event.
  OriginConfig config_;
  std::optional<Origin> origin_;  // One for each term, all in the same place.
  std::shared_ptr<AnswerBudget> budget_ = std::make_shared<AnswerBudget>(config_.uplink);
  std::unique_ptr<SharedPort> shared_port_;
  std::unique_ptr<OriginTunnels> tunnels_;
  rtc::Gateway gateway_;
  KeeperThread& keeper_;
  LadderPublisher publisher_{events_, config_.rung_names};
  Ingest ingest_;
  CutQueue queue_{keeper_};  // Only without partners.
  RivalGuard rival_guard_;   // The same, and if a rival can reach one of its trackers.
  std::unique_ptr<standby::Driver> driver_;
  std::unique_ptr<Partnership> partnership_;
  Loop loop_;
  Gatherer gatherer_;
  SegmentId last_numbered_;
  std::optional<LonePast> lone_past_;
  std::optional<SegmentId> linked_run_;  // Its first segment is joined to that. After a rival, a new one.
  ArchiveThread archive_;
  SecondTicker ticker_;
  const Instant started_ = host_now();

  std::map<SegmentId, std::string> hashes_;  // Of those that wait for a partner.
  OriginStats earlier_;                      // Of past terms.
  Instant stop_at_ = kNever;
  bool over_ = false;
  bool owes_word_of_end_ = false;
  Result<> outcome_;
};

}  // namespace

Result<> run_origin(const OriginOptions& options, OriginConfig config) {
  claim_priority();
  Disk disk;
  const SegmentId witnessed = KeyMark{options.key_file, config.event.key.channel}.found().number;
  auto archive = Archive::open(options.data, disk, options.retention, witnessed);
  if (!archive) return fail("{}", archive.error());
  auto socket = UdpSocket::bind(options.listen);
  if (!socket) return fail("{}", socket.error());
  socket->answer_from_address_asked();
  auto events = EventLog::open(options.events);
  if (!events) return fail("{}", events.error());
  KeyMark mark{options.key_file,
               config.event.key.channel};  // Again, now that no earlier origin can write it.
  mark.serve(options.data);
  const HighWater water = high_water(*archive, mark);
  config.event.last_stored = options.standby.partners.empty() ? water.time_in_term() : water.time;
  config.event.last_term = water.term;
  config.event.key_is_new = mark.key_is_new();
  config.event.wall_clock = wall_clock();
  config.event.own_tracker = options.own_tracker;
  if (options.own_tracker) config.relays.push_back(guest_address(0));
  config.event.elected = !options.standby.partners.empty();
  close_old_terms(options.data, archive->high_water(), mark.found());
  if (!config.event.elected) mark_alone(options.data).or_else(warn);
  KeeperThread keeper{{options.data, options.retention, !config.event.elected, archive->high_water()}};
  auto driver = config.event.elected
                    ? standby::Driver::open(options.standby, config.event.key, options.listen, options.data,
                                            options.retention, keeper)
                    : nullptr;
  if (!driver) return fail("{}", driver.error());
  return OriginHost{options,         config, *socket,           *events, std::move(*archive),
                    std::move(mark), keeper, std::move(*driver)}
      .run();
}

}  // namespace mixcast
