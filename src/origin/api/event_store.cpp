#include "origin/api/event_store.h"

#include <sstream>

#include "base/crypto/hex.h"
#include "origin/archive/kept/files.h"
#include "origin/archive/key_mark.h"
#include "origin/archive/spooled_event.h"
#include "platform/os/stop.h"

namespace mixcast::api {
namespace {

constexpr Duration kPollPeriod = 250ms;
constexpr Duration kReadingPeriod = 1s;
constexpr Duration kShortestHold = 14s;  // Of a request that waits for its verdict.
constexpr Duration kLongestHold = 15500ms;
constexpr Duration kLatestRepeat = 30s;
constexpr Duration kAbsence = 3s;  // Partners that are level say so each second.
constexpr int kMostSwaps = 20;

tl::unexpected<Refusal> lacks_etcd(const std::string& why) {
  return refuse(503, "etcd_unavailable", "etcd has not confirmed it, so repeat the request: {}", why);
}

std::string to_text(const Ledger& ledger) {
  std::string text = "events";
  for (const std::string& word : ledger.words()) text.append(" ").append(word);
  return text;
}

Ledger parse_ledger(std::string_view text) {
  Ledger ledger;
  std::istringstream words{std::string{text}};
  for (std::string word; words >> word;) ledger.add(word);
  return ledger;
}

// An earlier version that has run in between uses ids again.
void add_inherited(Ledger& ledger, const Ledger& inherited) {
  for (const auto& [event, facts] : inherited.events()) {
    if (!ledger.is_closed(event) || ledger[event].ordered == EventTime{}) ledger.add(event, facts);
  }
}

// A folder that was restored has missed events. The key's mark names the last with video, and the newest.
void add_marked(Ledger& ledger, const KeyMark& mark) {
  if (ledger.newest() == 0) return;
  if (const EventId last = mark.found().event; number_of(last) > ledger.newest()) {
    ledger.add(number_of(last), {});
    if (mark.found().number <= mark.ended()) ledger.add(number_of(last), {.recording = last});
  }
  if (mark.running() > ledger.running_at(EventTime::max())) ledger.add(mark.running(), {});
}

EventNumber last_closed(const Ledger& ledger) {
  EventNumber last = 0;
  for (const auto& [event, facts] : ledger.events()) {
    if (facts.recording) last = event;
  }
  return last;
}

}  // namespace

tl::unexpected<Refusal> no_such_event(EventNumber event, EventNumber newest) {
  return refuse(404, "no_such_event", "there is no event {}: the newest is {}", event, newest);
}

Result<std::unique_ptr<EventStore>> EventStore::open(Config config) {
  auto saved = read_ledger(config.data);
  if (!saved) return fail("{}", saved.error());
  std::optional<standby::Etcd> etcd;
  if (!config.etcd.urls.empty()) {
    auto opened = standby::Etcd::open(config.etcd);
    if (!opened) return fail("{}", opened.error());
    etcd.emplace(std::move(*opened));
  }
  return std::unique_ptr<EventStore>{new EventStore{std::move(config), std::move(*saved), std::move(etcd)}};
}

EventStore::EventStore(Config config, Ledger saved, std::optional<standby::Etcd> etcd)
    : config_(std::move(config)),
      key_(standby::partner_key(config_.key, "events")),
      etcd_(std::move(etcd)),
      events_{.ledger = saved, .is_current = !etcd_, .is_complete = !etcd_},
      saved_(std::move(saved)) {
  add_inherited(events_.ledger, config_.inheritance().value_or(Ledger{}));
  if (!etcd_) add_marked(events_.ledger, KeyMark{config_.key_file, config_.key.channel});
  // What the archive adds is stored, and told of, only after start().
  Events first = events_;
  if (const auto catalog = read_catalog(config_.data)) first.ledger.learn_from(*catalog);
  published_ = std::make_shared<const Events>(std::move(first));
}

void EventStore::start(OnClosed on_closed) {
  on_closed_ = std::move(on_closed);
  thread_ = std::jthread{std::bind_front(&EventStore::run, this)};
}

std::shared_ptr<const Events> EventStore::now() const {
  const std::scoped_lock lock{mutex_};
  return published_;
}

void EventStore::begin(EventNumber event, bool may_open, Done done) {
  post([this, event, may_open, done = std::move(done)] {
    const Outcome<> outcome = sync().and_then([&] { return try_begin(event, may_open); });
    publish();
    done(outcome);
  });
}

// A request may come before this server has opened the event that its start begins.
EventNumber EventStore::newest_event() const {
  return entered_ != 0 ? events_.ledger.newest() : events_.ledger.running_at(EventTime::max());
}

Outcome<> EventStore::try_begin(EventNumber event, bool may_open) {
  Ledger next = events_.ledger;
  const EventNumber newest = newest_event();
  if (next.is_over(event))
    return refuse(409, "event_ended", "event {} has ended, and the next is {}", event, newest + 1);
  if (event != newest) {
    if (!next.is_closed(newest)) return refuse(409, "event_not_ended", "end event {} first", newest);
    if (event != newest + 1) return refuse(409, "not_next_event", "the next event is {}", newest + 1);
    if (!may_open)
      return refuse(
          409, "no_next_event",
          "this server runs only one event, by --exit-at-end or since its input is a file or stdin");
  }
  next.add(event, {.begun = true});
  if (etcd_) return exchange(next).map([&] { events_.ledger = next; });
  if (const Result<> saved = save(next); !saved && event != newest) {
    std::ignore = write_ledger(config_.data, events_.ledger);
    return refuse(507, "disk_failed", "{}", saved.error());
  }
  events_.ledger = next;
  return {};
}

void EventStore::order_end(EventNumber event, EventTime time, Done done) {
  post([this, event, time, done = std::move(done)] {
    const Ledger& ledger = events_.ledger;
    // A partner may have begun it.
    if (!events_.is_complete || event > ledger.newest()) {
      if (const Outcome<> synced = sync(); !synced) return done(synced);
    }
    // The server would take this End for one from before its start, and open the next event.
    if (entered_ == 0) return void(early_jobs_.emplace_back([=, this] { order_end(event, time, done); }));
    const EventNumber newest = newest_event();
    if (event != newest && !ledger.events().contains(event)) return done(no_such_event(event, newest));
    if (event == newest) events_.ledger.add(event, {.ordered = time});
    if (!etcd_) held_.insert(event);
    // Video may have come from a partner since, or been lost.
    if (events_.exports(event) && trials_.contains(event) && !trials_.at(event).is_fresh())
      forget_trial(event);
    events_.exports(event) ? void(asked_.erase(event)) : void(asked_[event] = host_now());
    publish();
    done({});
  });
}

void EventStore::note_opened(EventNumber event) {
  post([this, event] {
    events_.ledger.add(event, {});
    opened_ = event;
    entered_ = event;
    for (const auto& repeat : std::exchange(early_jobs_, {})) repeat();
    read_archive();
  });
}

void EventStore::note(EventNumber event, const Ledger::Entry& facts) {
  post([this, event, facts] { events_.ledger.add(event, facts); });
  const std::scoped_lock lock{mutex_};
  noted_.add(event, facts);
  Events next = *published_;
  next.ledger.add(noted_);
  published_ = std::make_shared<const Events>(std::move(next));
}

void EventStore::note_finished(EventNumber event, const Closing& closing) {
  post([=, this] {
    if (!events_.ledger[event].ordered) events_.ledger.add(event, {.ordered = closing.ordered});
    if (!closing.has_all) std::ignore = sync();
    finishing_.emplace_back(event, closing);
  });
}

void EventStore::note_heard(const standby::Head& head) {
  post([this, head] {
    if (!sync() && std::max(head.event, head.ended) > events_.ledger.newest()) events_.is_complete = false;
    events_.ledger.add(head.event, {});
    events_.ledger.add(head.ended, {.ordered = head.ended_at});
    events_.is_current = events_.is_current || head.event != 0;
    publish();
  });
}

void EventStore::note_level(Instant now, EventNumber in_office) {
  level_at_ = now;
  in_office_ = in_office;
}

void EventStore::post(std::function<void()> job) {
  const std::scoped_lock lock{mutex_};
  jobs_.push_back(std::move(job));
  posted_.notify_one();
}

void EventStore::run(const std::stop_token& stop) {
  std::ignore = sync();
  read_archive();
  for (std::unique_lock lock{mutex_};;) {
    const auto jobs = std::exchange(jobs_, {});
    if (stop.stop_requested()) leaving_since_ = std::min(leaving_since_, host_now());
    if (jobs.empty() && stop.stop_requested() && !owes_verdict()) return;
    lock.unlock();
    for (const auto& job : jobs) job();
    tend();
    lock.lock();
    posted_.wait_for(lock, owes_verdict() ? std::stop_token{} : stop, kPollPeriod,
                     [&] { return !jobs_.empty(); });
  }
}

// etcd comes before the disk, which may hang. Whichever refuses is tried again on the next round.
void EventStore::tend() {
  const Instant level = level_at_;
  const bool has_caught_up = level > std::exchange(seen_level_, level) + kAbsence;
  if (has_caught_up || !finishing_.empty() || !asked_.empty() ||
      ((has_unclosed_past() || owes_ends_ || read_for_ != last_closed(events_.ledger)) &&
       host_now() >= next_reading_))
    read_archive();
  std::ignore = sync();
  publish();
  const Result<> saved = save(events_.ledger);
  if (!saved && std::exchange(complaint_, saved.error()) != saved.error()) warn(complaint_);
  if (saved_.is_closed(closed_) || shared_.is_closed(closed_)) events_.finished = closed_;
  publish();
}

bool EventStore::has_unclosed_past() const {
  return std::ranges::any_of(events_.ledger.events(), [&](const auto& each) {
    return each.first < events_.ledger.newest() && !each.second.recording;
  });
}

Result<Catalog> EventStore::store_missed_ends(const Ledger& ledger, Instant level) {
  const bool is_level = level > host_now() - kAbsence;
  for (;;) {
    auto catalog = read_catalog(config_.data);
    if (!catalog || !etcd_) return catalog;
    const Result<bool> stored = missed_ends_.store_next(ledger, *catalog, is_level);
    if (stored.value_or(false)) continue;
    if (!stored && std::exchange(complaint_, stored.error()) != stored.error()) warn(complaint_);
    owes_ends_ = !stored || std::ranges::any_of(catalog->events(), [&](const Catalog::Entry& each) {
      return lacks_ordered_end(each, ledger, *catalog);
    });
    return catalog;
  }
}

void EventStore::read_archive() {
  next_reading_ = host_now() + kReadingPeriod;
  const EventNumber in_office = etcd_ ? in_office_.load() : events_.ledger.newest();
  const Instant level = level_at_;
  read_for_ = last_closed(events_.ledger);
  auto catalog = store_missed_ends(events_.ledger, level);
  if (!catalog) {
    if (std::exchange(complaint_, catalog.error()) != catalog.error()) warn(complaint_);
    return;
  }
  Ledger next = events_.ledger;
  next.learn_from(*catalog);
  std::set<EventNumber> served;
  for (const auto& [event, closing] : std::exchange(finishing_, {})) {
    next.close(closed_ = event, *catalog, closing.newest);
    served.insert(event);
    // A standby marks a loss of its input only as it leaves.
    if (std::ranges::any_of(list_owed(config_.data).value_or(std::set<Path>{}), is_unread_input))
      forget_trial(event);
    if (closing.has_all) held_.insert(event);
    if (closing.met_all) unpublished_since_[event] = kLongAgo;
  }
  // Nobody adds video to an event once a later one has a primary.
  for (const auto& [event, before] : events_.ledger.events()) {
    if (event < in_office) next.close(event, *catalog);
  }
  // An event that has just been closed without video may yet get some.
  if (etcd_ && last_closed(next) != std::exchange(read_for_, last_closed(next)))
    catalog = store_missed_ends(next, level).value_or(*catalog);
  find_spooled(next, *catalog, level);
  for (const auto& [event, before] : events_.ledger.events()) {
    const bool is_news = !before.recording || served.contains(event) ||
                         before.spooled != next[event].spooled ||
                         (before.spooled && before.recording != next[event].recording);
    if (next.is_closed(event) && is_news) on_closed_(event, next.recording_of(event));
  }
  if (const auto event = std::exchange(opened_, std::nullopt)) next.inherit(*event, *catalog);
  events_.ledger = next;
  try_exports(*catalog);
}

// No server may have stored such an event's End, and its input would then open the next event.
void EventStore::find_spooled(Ledger& ledger, const Catalog& catalog, Instant level) {
  for (const auto known = ledger.events(); const auto& [event, facts] : known) {
    if (!facts.recording || (facts.recording->ordinal != 0 && !facts.spooled)) continue;
    const Instant since = unpublished_since_.try_emplace(event, host_now()).first->second;
    if (facts.ordered && ledger.find_video(event, catalog) != nullptr) {
      ledger.add(event, {.spooled = true});
      continue;
    }
    const auto span = span_of(event, ledger, catalog);
    const Result<bool> has_input = span ? has_spooled_input(config_.data, *span, catalog) : false;
    if (!has_input) {
      warn(has_input.error());
    } else if (!span || !*has_input) {
      ledger.add(event, {.empty = !etcd_ || level >= since});
    } else {
      if (!catalog.ended_between(span->end, span->end + kDatingDoubt))
        write_note(config_.data, NoteKind::kTime, span->end.time_since_epoch() / 1ms).or_else(warn);
      ledger.add(event, {.spooled = true});
    }
  }
}

// "No video" speaks for every disk, and a silent partner may have had the only encoder.
void EventStore::judge_empty(EventNumber event) {
  if (events_.ledger[event].empty) {
    events_.holes[event] = {};
  } else if (host_now() - std::max(unpublished_since_[event], level_at_.load()) > kAbsence) {
    events_.holes[event] = {"a partner may have input for this event, and has not been heard since its end"};
  }
}

// A server that exits at the End stays until a request has got its verdict, or nobody asks any more. One with
// holes is answered only when its wait is over.
bool EventStore::owes_verdict() const {
  return !stop_requested() && std::ranges::any_of(asked_, [&](const auto& each) {
    return events_.ledger.is_closed(each.first) &&
           (!events_.holes.contains(each.first) || events_.exports(each.first) ||
            host_now() < std::min(each.second, leaving_since_) + kLongestHold);
  });
}

bool EventStore::is_held(EventId recording, Instant asked, const Catalog& catalog) const {
  const auto is_it = [&](const Catalog::Entry& each) { return each.id.ordinal == recording.ordinal; };
  const bool is_level = level_at_.load() > asked;
  if (std::ranges::none_of(catalog.events(), is_it))
    return recording.ordinal > Ledger::kSpooledBase || is_level;
  return std::ranges::any_of(catalog.events(), [&](const Catalog::Entry& video) {
    return is_it(video) && (catalog.holds_all_of(video) || (video.end && is_level));
  });
}

void EventStore::try_exports(const Catalog& catalog) {
  forget_stale_trials();
  for (const auto& [event, since] : asked_) {
    if (!events_.ledger.is_closed(event) || events_.exports(event)) continue;
    const EventId recording = events_.ledger.recording_of(event);
    if (recording.ordinal == 0) {
      judge_empty(event);
      continue;
    }
    if (!held_.contains(event) && !is_held(recording, since, catalog)) continue;
    held_.insert(event);
    ExportTrial& trial = trials_.try_emplace(event, config_.data, recording.ordinal).first->second;
    if (const auto holes = trial.poll(catalog)) events_.holes[event] = *holes;
  }
  std::erase_if(asked_, [&](const auto& each) {
    const Duration age = host_now() - each.second;
    return (events_.exports(each.first) && age < kShortestHold) || age > kLatestRepeat;
  });
}

// Afterwards etcd and `ledger` each have the other's facts. A value that a partner has not written is empty.
Outcome<> EventStore::exchange(Ledger& ledger) {
  if (!etcd_) return {};
  const std::string name = fmt::format("/mixcast/{}/events", to_hex(config_.key.channel));
  auto entry = etcd_->compare_and_swap(name, {.revision = -1});
  for (int swaps = 0; entry && swaps < kMostSwaps; ++swaps) {
    shared_ = parse_ledger(standby::without_tag(key_, entry->value).value_or(""));
    ledger.add(shared_);
    if (ledger == shared_) return {};
    entry = etcd_->compare_and_swap(name, {standby::with_tag(key_, to_text(ledger)), entry->revision},
                                    entry->value);
  }
  return lacks_etcd(entry ? "a partner keeps changing the events" : entry.error());
}

Outcome<> EventStore::sync() {
  Outcome<> outcome = exchange(events_.ledger);
  events_.was_cut_off = events_.was_cut_off || (!outcome && !events_.is_current);
  if (!outcome || events_.is_complete) return outcome;
  // The settings are being read from the same etcd.
  auto inherited = config_.inheritance();
  for (const Instant limit = host_now() + config_.etcd.patience; !inherited && host_now() < limit;) {
    std::this_thread::sleep_for(10ms);
    inherited = config_.inheritance();
  }
  if (!inherited && events_.ledger.newest() == 0) return lacks_etcd("the settings have yet to be read");
  add_inherited(events_.ledger, inherited.value_or(Ledger{}));
  events_.is_current = events_.is_complete = true;
  return {};
}

// Nobody else could finish a lone server's End. So after a crash that event is still open, for the End's
// repeat.
Result<> EventStore::save(const Ledger& all) {
  Ledger ledger;
  for (auto [event, facts] : all.events()) {
    if (!etcd_ && !facts.recording) facts.ordered = saved_[event].ordered;
    ledger.add(event, facts);
  }
  if (ledger == saved_) return {};
  return write_ledger(config_.data, ledger).map([&] {
    saved_ = ledger;
    if (!etcd_)
      KeyMark::note_running(config_.key_file, config_.key.channel, ledger.running_at(EventTime::max()));
  });
}

// What was found of an event without video says nothing of the recording that it has got since.
void EventStore::forget_stale_trials() {
  for (const auto& [event, facts] : events_.ledger.events()) {
    const std::pair subject{events_.ledger.recording_of(event), facts.old_key};
    if (std::exchange(tried_[event], subject) != subject) forget_trial(event);
  }
}

void EventStore::forget_trial(EventNumber event) {
  events_.holes.erase(event);
  trials_.erase(event);
}

void EventStore::publish() {
  forget_stale_trials();
  Events next = events_;
  const std::scoped_lock lock{mutex_};
  next.ledger.add(noted_);
  published_ = std::make_shared<const Events>(std::move(next));
}

}  // namespace mixcast::api
