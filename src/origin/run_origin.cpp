#include "origin/run_origin.h"

#include "host/event_log.h"
#include "origin/announcements.h"
#include "origin/archive/evidence.h"
#include "origin/archive/kept/input_log.h"
#include "origin/archive/old_formats.h"
#include "origin/chunk_mark_file.h"
#include "origin/lone_term.h"
#include "origin/origin_input.h"
#include "origin/origin_port.h"
#include "origin/recorder.h"
#include "platform/net/loop.h"
#include "platform/os/heap.h"
#include "platform/os/stop.h"

namespace mixcast {
namespace {

// Beyond this, the kernel's half of the work gets a thread of its own.
constexpr Rate kOneCoreUplink = Rate::kbps(250'000);
constexpr Duration kMaxWaitToEnd = 5s;      // For the trackers, to tell them that the event is over.
constexpr Duration kLongestEnding = 700ms;  // SIGTERM allows 2 s.
constexpr Duration kLongestSaving = 1s;     // The disk then has 0.5 s, until the process is ended.
constexpr const char* kWhenFull =
    ". Nothing is sent that is not stored. Free some room, or start again with --oldest-gives-way or "
    "--keep-mb";

// Drives a Publisher with the real socket, input, disk and clock, and carries out the organizer's orders.
class OriginHost {
 public:
  OriginHost(const OriginOptions& options, const OriginConfig& config, UdpSocket& socket, EventLog& events,
             Archive archive, KeyMark mark, const Notes& notes, KeeperThread& keeper,
             std::unique_ptr<standby::Driver> driver)
      : options_(options),
        events_(events),
        keeper_(keeper),
        driver_(std::move(driver)),
        // Input may have waited ever since the process began. An old process was another program before.
        ingest_(std::max(host_now() - std::min<Duration>(process_age(), 1min), options.input_opened),
                options.input, std::bind_front(&OriginHost::note_cut, this), options.input_is_paused),
        input_(ingest_, keeper, !driver_),
        publisher_(host_now(), real_crypto(),
                   {.origin = config,
                    .last_numbered = high_water(archive, mark).number,
                    .may_have_rival = !driver_ && (!options.own_tracker || config.event.trackers.size() > 1)},
                   fresh_seed, input_),
        port_(publisher_.origin(), options, config),
        partnership_(driver_ ? &publisher_.join_partners(
                                   host_now(), member_config(options, config, archive, mark, notes),
                                   standby::MemberId{Reader{fresh_seed()}.u64() | 1}, port_.node())
                             : nullptr),
        loop_(socket, driver_ ? *partnership_ : port_.node(),
              {.send_threads = config.uplink > kOneCoreUplink ? 1 : 0,
               .puts_off_stop = [this] { return finishes_end(); }}),
        recorder_(options, config, publisher_, std::move(archive), std::move(mark)) {
    if (const auto last = chunk_mark_.read(wall_clock()); last && !driver_) origin().resume_chunks(*last);
    if (driver_ && !options.events.empty()) announcements_.emplace(events, options.data, config.rung_names);
  }

  Result<> run() {
    ingest_.keep_early_sound(std::bind_front(&KeeperThread::add_early_sound, &keeper_));
    if (!driver_) ingest_.keep_lone_sound();
    ingest_.keep_losses(std::bind_front(&KeeperThread::add_loss, &keeper_));
    ingest_.measure_log_by(std::bind_front(input_log_bytes, options_.data));
    if (driver_) ingest_.keep_marks(std::bind_front(&OriginHost::note_mark, this));
    label_input_log(options_.data, {ingest_.take_id(), !driver_, keeper_.date({}).time_since_epoch(),
                                    keeper_.date(host_now())})
        .or_else(warn);
    if (driver_) store_rank(options_.data, partnership_->member().state()).or_else(warn);
    if (options_.on_started) options_.on_started();
    if (driver_ && options_.api_progress)
      partnership_->member().election().set_api_progress(options_.api_progress());
    while (stays_for_partners(host_now()) || !(is_finished() || (is_dismissed_ && !loop_.stopping()))) {
      publisher_.has_ended() || loop_.stopping() ? linger() : broadcast();
      // Whoever hears of it may stop us.
      if (!stays_for_partners(host_now())) tell_of_end();
      port_.take_visits();
      while (const auto warning = publisher_.poll_warning()) pass_on(*warning);
      while (const auto warning = ingest_.poll_warning()) pass_on(*warning);
      if (const auto warning = keeper_.poll_warning()) pass_on(*warning);
      if (ticker_.take(host_now())) {
        std::ignore = recorder_.hear_witnesses();
        take_stock();
        if (options_.end_input && wants_end() && has_read_for_end(host_now())) options_.end_input();
      }
      events_.flush();
    }
    if (outcome_ && may_rest() && !loop_.stopping()) rest();
    return finish();
  }

 private:
  [[nodiscard]] Origin& origin() { return publisher_.origin(); }
  [[nodiscard]] bool is_finished() { return origin().finished() || (driver_ && partnership_->finished()); }
  [[nodiscard]] bool may_rest() const { return options_.on_rest != nullptr; }

  void broadcast() {
    std::array others{ingest_.interest(), recorder_.archive().interest(), events_.interest(),
                      driver_ ? driver_->interest() : pollfd{-1}};
    loop_.turn(std::min({ticker_.next(), ingest_.next_wakeup(), publisher_.next_numbering(host_now())}),
               others);
    if (loop_.stopping()) return dismiss();
    if (others[1].revents != 0) take_stored();
    ingest_.set_disk_is_behind(keeper_.is_behind());
    if (auto advanced = ingest_.advance(host_now(), others[0].revents != 0); !advanced) {
      // An input that ends by itself is stdin or a file. Any other has been closed for the End.
      wants_end() ? pass_on(advanced.error()) : void(outcome_ = advanced);
    }
    const Instant now = host_now();
    if (const auto clock = origin().announcer().read_clock(now)) keeper_.set_clock(now, *clock);
    follow_ledger(now);
    input_.advance(now, origin().next_number_at() == kNever);
    driver_ ? tend_partnership(now) : advance(now);
    while (auto segment = publisher_.poll_numbered(now)) {
      if (announcements_) announcements_->note_numbered(segment->id, origin().announcer().term());
      recorder_.store(std::move(*segment));
    }
    const bool all_published = ingest_.ended() && publisher_.is_drained(now);
    if (!loop_.stopping() && !is_dismissed_ && (all_published || (!outcome_ && !origin().ready()))) end();
  }

  // After the end or a stop, viewers and partners may still need something.
  void linger() {
    std::array others{events_.interest(), driver_ && !loop_.stopping() ? driver_->interest() : pollfd{-1}};
    loop_.turn(ticker_.next(), others);
    ingest_.note_awake(host_now());
    if (loop_.stopping()) return;
    follow_ledger(host_now());
    if (driver_) advance(host_now());
  }

  void rest() {
    tell_of_end();
    take_stock();
    keeper_.settle_all();
    if (driver_) partnership_->member().rest();
    rests_ = true;
    options_.on_rest();
    while (!loop_.stopping() || !is_finished()) {
      linger();
      port_.take_visits();
      if (ticker_.take(host_now())) take_stock();
      if (options_.rest_is_over()) loop_.stop();
    }
  }

  void follow_ledger(Instant now) {
    if (!options_.serving) return;
    const bool is_ending =
        ingest_.ended() || end_wished_ != kNever || (driver_ && partnership_->member().wants_end());
    const standby::Serving serving = options_.serving(now, keeper_.date(now), is_ending);
    recorder_.archive().set_occasion({serving.head.event, serving.closed_ordinal});
    if (!driver_) return;
    if (partnership_->member().state().role == standby::Role::kStandby) missed_end_ = serving.missed_end;
    partnership_->member().serve(serving);
  }

  Result<> finish() {
    if (driver_) recorder_.archive().seal_at_stop(partnership_->member().state().term);
    publisher_.flush(host_now());
    log_published();
    tell_of_end();
    take_stock();
    recorder_.hear_witnesses().or_else(warn);
    set_last_words(
        "mixcast: the stop could wait no longer for the disk: the recording may lack the last input\n");
    const Instant stopped = std::min(stop_seen_, host_now());
    ingest_.save_backlog(stopped + kLongestSaving);
    while (const auto warning = ingest_.poll_warning()) warn(*warning);
    const Result<> kept = keeper_.finish();
    if (keeper_.refused_from() < stopped - kMostUnstored) ingest_.note_unwritten(keeper_.refused_from());
    if (const auto warning = ingest_.poll_warning()) warn(*warning);
    if (kept && !ingest_.has_left_backlog()) unlabel_input_log(options_.data);
    set_last_words(nullptr);
    events_.drain();
    return outcome_ ? kept : outcome_;
  }

  void note_cut(Cut& cut) {
    if (driver_) partnership_->align_timestamps(cut);
    keeper_.add_cut(cut);
    publisher_.preview(host_now(), cut);
  }

  void note_mark(const ConnectionMark& mark) {
    if (!mark.admission.empty() && options_.on_admitted) options_.on_admitted(mark.admission);
  }

  void take_stored() {
    auto stored = recorder_.archive().take_stored();
    if (!stored) {
      const bool full = stored.error().ends_with(std::generic_category().message(ENOSPC));
      outcome_ = fail("{}{}", stored.error(), full ? kWhenFull : "");
      ingest_.note_stopping();
      return loop_.stop();
    }
    for (auto& [segment, sha256] : *stored) {
      keeper_.add_stored(segment);
      publisher_.note_stored(host_now(), {std::move(segment), std::move(sha256)});
    }
    log_published();
    loop_.transmit();
  }

  void advance(Instant now) {
    if (driver_) driver_->deliver(now, partnership_->member());
    if (announcements_) announcements_->note_heard(partnership_->member().copier().last_dealt());
    if (driver_ && options_.take_notes) share_doubts_of_keys(now);
    publisher_.advance(now);
    log_published();
    if (!driver_) return;
    if (options_.on_standing)
      options_.on_standing(partnership_->member().horizon(), partnership_->member().is_relieved(now));
    driver_->dispatch(now, partnership_->member());
    loop_.transmit();
  }

  // A partner that has just come gets no input before it has named its key, and stored our doubts.
  void share_doubts_of_keys(Instant now) {
    standby::Member& member = partnership_->member();
    const auto* partner =
        member.find(now, [](const standby::State& each) { return each.api.key_version > 0; });
    if (partner != nullptr && partners_key_ < partner->state.api.key_version) {
      partners_key_ = partner->state.api.key_version;
      exchange_standby_status(now);
    }
    for (const Note& note : options_.take_notes()) member.copier().note_term(note);
    const bool holds_back = member.find(now, [](const standby::State&) { return true; }) == nullptr ||
                            member.copier().owes_doubt();
    member.copier().hold_back(holds_back);
    driver_->spares().copier().hold_back(holds_back);
  }

  // Each line must be out before its segment's first push.
  void log_published() {
    while (const auto published = publisher_.poll_published()) {
      if (announcements_) announcements_->note_published(published->segment);
      events_.set_ladder(publisher_.ladder());
      events_.published(published->segment, published->sha256, published->versions);
      if (!driver_) chunk_mark_.note(published->segment);
      if (options_.on_published) options_.on_published(published->segment);
    }
    events_.flush();
  }

  void tend_partnership(Instant now) {
    const auto request = options_.take_request
                             ? options_.take_request(partnership_->member().state().highest_term)
                             : standby::Request::kNone;
    if (request != standby::Request::kNone) partnership_->ask(now, request);
    if (wants_end()) partnership_->member().wish_end();
    if (partnership_->ends_elsewhere(now) || end_wished_ != kNever) wind_down(now);
    if (port_.tracker() != nullptr) partnership_->note_viewer_reached(port_.tracker()->viewer_reached());
    if (ingest_.ended()) partnership_->end_input();
    advance(now);
    while (const auto news = partnership_->poll_news()) {
      inform(*news);
      if (options_.on_news) options_.on_news(*news);
    }
    if (partnership_->dismissal()) ingest_.shorten_patience();
    const bool is_closing = end_wished_ != kNever && !ingest_.ended();
    if (partnership_->dismissal() && !is_closing && driver_->spares().may_leave(now)) dismiss();
    if (!may_rest() && partnership_->gives_up(now)) give_up();
  }

  // A partner that comes after the others have left is there for the next event, which must not wait for us.
  bool stays_for_partners(Instant now) {
    if (!driver_ || loop_.stopping() || !publisher_.has_ended() || partners_have_left_) return false;
    partners_have_left_ = driver_->spares().may_leave(now) && !partnership_->stays_for_copies(now);
    return !partners_have_left_;
  }

  [[nodiscard]] bool wants_end() const { return options_.end_requested && options_.end_requested(); }
  bool has_read_for_end(Instant now) { return driver_ ? ingest_.ended() : !ingest_.owes_backlog(now); }
  [[nodiscard]] EventTime end_time() const {
    return missed_end_.value_or(keeper_.date(std::min(end_wished_, host_now())));
  }

  // A stop that comes just after the organizer's End leaves that a moment to be stored and announced.
  bool finishes_end() {
    const Instant now = host_now();
    stop_seen_ = std::min(stop_seen_, now);
    follow_ledger(now);
    if (!wants_end()) return false;
    if (stop_at_ == kNever) {
      stop_at_ = now + kLongestEnding;
      if (!driver_) ingest_.catch_up_and_close();
    }
    return now < stop_at_;
  }

  void wind_down(Instant now) {
    const bool was_open = !ingest_.ended();
    if (was_open || end_wished_ == kNever) end_wished_ = now;
    if (was_open) stop_at_ == kNever ? ingest_.close_once_read(now) : ingest_.close_soon(now);
  }

  void end() {
    if (outcome_ && driver_ && !partnership_->may_end()) return;
    if (outcome_ && origin().ready()) {
      const EventTime time = end_time();
      publisher_.end_event(host_now(), time);
      note_end(recorder_.store_end(time));
      loop_.transmit();
    } else if (!outcome_ || host_now() > started_ + kMaxWaitToEnd) {
      if (outcome_ && !driver_) note_end(recorder_.store_end(end_time()));
      leave();
    }
  }

  void dismiss() {
    if (!driver_ || !partnership_->dismissal()) return;
    if (partnership_->has_own_show() || missed_end_) recorder_.write_end_time(end_time());
    const SegmentId last = *partnership_->dismissal();
    const bool lacks_some = partnership_->member().may_lack_segments();
    has_all_ = last != 0 && !lacks_some;
    if (last != 0 || may_rest()) note_end(recorder_.write_end(last));
    if (outcome_ && lacks_some && !may_rest())
      outcome_ =
          fail("the event is over, and this server lacks part of its recording; export it from the partner");
    leave();
  }

  // A standby's origin goes on while it rests, since that reads the event clock.
  void leave() {
    is_dismissed_ = true;
    if (!outcome_ || !may_rest()) return loop_.stop();
    if (!driver_) origin().handle_stop(host_now());
  }

  void give_up() {
    if (outcome_)
      outcome_ = fail(
          "the input has ended, and no server could publish the event's end. What this one has read is in {}",
          options_.data.string());
    loop_.stop();
  }

  void note_end(const Result<>& written) {
    if (!written) outcome_ = written;
    owes_word_of_end_ = written && options_.on_ended;
  }

  void tell_of_end() {
    if (!std::exchange(owes_word_of_end_, false)) return;
    Closing closing{.has_all = has_all_};
    closing.met_all = !driver_ || (has_all_ && partnership_->member().have_all_closed());
    if (driver_) closing.newest = partnership_->member().newest_event();
    if (driver_ && partnership_->member().end_is_ordered()) closing.ordered = end_time();
    options_.on_ended(closing);
  }

  void pass_on(const std::string& warning) {
    warn(warning);
    if (options_.on_warning) options_.on_warning(warning);
  }

  void exchange_standby_status(Instant now) {
    if (options_.api_progress) partnership_->member().election().set_api_progress(options_.api_progress());
    if (!options_.on_standby) return;
    standby::Status status = partnership_->member().status(now);
    if (end_wished_ != kNever || ingest_.ended()) status.went_on_at = kLongAgo;
    options_.on_standby(status);
  }

  void take_stock() {
    const Instant now = host_now();
    const EventTime time = wall_clock();  // It may have been set, as when a time server first answers.
    const OriginStats stats = publisher_.stats();
    publisher_.set_wall_clock(now, time);
    if (driver_) exchange_standby_status(now);
    port_.review(now, time, stats);
    if (rests_) return options_.while_resting(now);
    events_.add(stats);
    if (options_.on_input_wait)
      options_.on_input_wait({recorder_.archive().commit_time(now), !origin().ready() && input_.has_queued(),
                              ingest_.flaw(now), publisher_.ladder_refusal()});
    if (options_.on_input_ended && ingest_.ended()) options_.on_input_ended();
    if (options_.on_stats) options_.on_stats(stats);
  }

  const OriginOptions& options_;
  EventLog& events_;
  KeeperThread& keeper_;
  std::unique_ptr<standby::Driver> driver_;  // Null without partners.
  Ingest ingest_;
  OriginInput input_;
  Publisher publisher_;
  OriginPort port_;
  Partnership* partnership_;  // The publisher's.
  Loop loop_;
  Recorder recorder_;
  ChunkMarkFile chunk_mark_{options_.data};
  std::optional<Announcements> announcements_;
  SecondTicker ticker_;

  const Instant started_ = host_now();
  Instant end_wished_ = kNever;  // With partners. Input that was read by then belongs to the event.
  Instant stop_seen_ = kNever;
  Instant stop_at_ = kNever;
  std::optional<EventTime> missed_end_;  // As in Serving, if we stood by then.
  std::uint32_t partners_key_ = 0;
  bool is_dismissed_ = false;
  bool has_all_ = true;
  bool rests_ = false;
  bool owes_word_of_end_ = false;
  bool partners_have_left_ = false;
  Result<> outcome_;
};

}  // namespace

Result<> run_origin(const OriginOptions& options, OriginConfig config) {
  claim_priority();
  give_back_freed_memory();
  Disk disk;
  const KeyMark witness{options.key_file, config.event.key.channel};
  if (!witness.was_read()) return witness.was_read();
  const bool is_no_copy = is_original(options.data);
  if (auto adopted = adopt_input_log(options.data, options.retention); !adopted) return adopted;
  if (!is_no_copy) Announcements::forget(options.data);
  auto archive = Archive::open(options.data, disk, options.retention, witness.found().number);
  if (!archive) return fail("{}", archive.error());
  auto socket = UdpSocket::bind(options.listen);
  if (!socket) return fail("{}", socket.error());
  socket->answer_from_address_asked();
  auto events = EventLog::open(options.events);
  if (!events) return fail("{}", events.error());
  KeyMark mark{options.key_file,
               config.event.key.channel};  // Again, now that no earlier origin can write it.
  if (!mark.was_read()) return mark.was_read();
  mark.serve(options.data);
  const HighWater water = high_water(*archive, mark);
  config.event.last_stored = water.time;
  config.event.last_moment = last_moment(options.data, *archive, mark, is_no_copy);
  config.event.key_is_new = mark.key_is_new();
  config.event.wall_clock = wall_clock();
  config.event.own_tracker = options.own_tracker;
  config.event.elected = !options.standby.partners.empty();
  convert_old_formats(options.data, archive->high_water(), mark.found(), config.event.elected);
  if (!config.event.elected) mark_alone(options.data).or_else(warn);
  const auto term = config.event.elected ? water.term : claim_lone_term(options.data, water, wall_clock());
  if (!term) return fail("{}", term.error());
  config.event.last_term = *term;
  const auto notes = read_notes(options.data);
  if (!notes) return fail("{}", notes.error());
  config.event.last_number = std::max(water.number, notes->highest());
  KeeperThread keeper{{options.data, options.retention, !config.event.elected, archive->high_water()}};
  auto driver = config.event.elected
                    ? standby::Driver::open(options.standby, config.event.key, options.listen, options.data,
                                            options.retention, keeper)
                    : nullptr;
  if (!driver) return fail("{}", driver.error());
  return OriginHost{options,         config, *socket, *events,           std::move(*archive),
                    std::move(mark), *notes, keeper,  std::move(*driver)}
      .run();
}

}  // namespace mixcast
