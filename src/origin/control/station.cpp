#include "origin/control/station.h"

#include "base/crypto/hex.h"
#include "origin/api/key_change.h"
#include "origin/archive/high_water.h"
#include "origin/control/handouts.h"
#include "platform/os/stop.h"

namespace mixcast {
namespace {

constexpr const char* kFolder = "api";
constexpr const char* kLacksKey =
    "a partner has changed the stream key, so this server admits no encoder until it has the new one from "
    "etcd";

// Earlier versions kept the events in the settings.
std::optional<Ledger> events_in(const api::SettingsStore& store) {
  const auto now = store.now();
  if (!now->knows_event) return std::nullopt;
  Ledger ledger;
  ledger.add(now->settings.event, {.begun = now->settings.ordered == now->settings.event});
  for (const auto& [event, ordinal] : now->settings.ended)
    ledger.add(event, {.ordered = EventTime{}, .recording = EventId{ordinal}});
  return ledger;
}

}  // namespace

Result<std::unique_ptr<Station>> Station::open(const BroadcastOptions& options, const Identity& identity) {
  auto store = read_poster(options.page.poster).and_then([&](const SharedPoster& poster) {
    return api::SettingsStore::open({.folder = options.origin.data / kFolder,
                                     .page = {.title = options.page.title,
                                              .starts_at = options.page.starts_at,
                                              .poster = poster,
                                              .is_carried = options.sources.front().kind == "carry"},
                                     .stream_key = identity.stream_key,
                                     .etcd = options.origin.standby.etcd,
                                     .key = identity.key,
                                     .has_key_flag = !options.stream_key.empty(),
                                     .server = identity.link.trackers.front()});
  });
  if (!store) return fail("{}", store.error());
  auto events =
      api::EventStore::open({options.origin.data, options.origin.standby.etcd, identity.key,
                             [&settings = **store] { return events_in(settings); }, options.origin.key_file});
  if (!events) return fail("{}", events.error());
  std::unique_ptr<Station> station{new Station{options, identity, std::move(*store), std::move(*events)}};
  const auto kbps = [](Rate rate) { return rate.bits_per_second / 1000; };
  ControlRoom::Config config{.address = options.control,
                             .token = identity.control_token,
                             .export_command = export_command(options.origin.data),
                             .delay_ms = options.config.event.delay.value_or(0ms) / 1ms,
                             .uplink_kbps = kbps(options.config.uplink)};
  if (!options.page.safety_net.empty()) config.net_cap_kbps = kbps(options.config.event.net_cap);
  auto room = ControlRoom::open(config, station->controls_);
  if (!room) return fail("--control: {}", room.error());
  station->room_.emplace(std::move(*room));
  return station;
}

Station::Station(const BroadcastOptions& options, const Identity& identity,
                 std::unique_ptr<api::SettingsStore> store, std::unique_ptr<api::EventStore> events)
    : options_(options),
      identity_(identity),
      controls_{.has_next_event = !options.exit_at_end && options.sources.front().kind != "stdin",
                .webhooks{options.origin.data / kFolder, identity.key, identity.link.trackers.front()},
                .reports = api::Reports{options.origin.data / kFolder / "reports"},
                .store = std::move(store),
                .events = std::move(events)},
      stream_key_(controls_.store->now()->stream_key),
      is_renamed_(is_renamed(*controls_.store->now())) {
  if (!options.origin.standby.partners.empty()) controls_.admissions.emplace(options.origin.data);
  std::ignore = serving(host_now(), wall_clock(), false);
}

Station::~Station() {
  controls_.events->finish();
  controls_.is_leaving = true;
  controls_.store->finish();
  for (const Instant began = host_now();
       controls_.webhooks.is_delivering() && host_now() - began < (stop_requested() ? 300ms : 5s);)
    std::this_thread::sleep_for(10ms);
}

void Station::note_start(const std::string& page_link) {
  controls_.phase = api::Phase::kOpen;
  if (!std::exchange(has_started_, true)) {
    controls_.webhooks.follow(controls_.store->now()->settings.webhooks, std::nullopt);
    controls_.store->start(std::bind_front(&Station::follow, this));
    controls_.events->start(std::bind_front(&Station::tell_of_close, this));
  }
  show_addresses(page_link);
}

void Station::note_on_air() {
  if (std::exchange(announced_, seat_.event()) != seat_.event())
    controls_.events->note(seat_.event(), {.begun = true});
}

void Station::note_end(const Closing& closing) {
  controls_.phase = api::Phase::kEnded;
  if (!options_.origin.standby.partners.empty()) ended_at_ = host_now();
  controls_.events->note_finished(seat_.event(), closing);
}

// Partners give the message one id, so that a receiver takes it once.
void Station::tell_of_close(EventNumber event, EventId recording) {
  const std::string id = fmt::format("{} {} {}", to_hex(identity_.key.channel), event, recording.random);
  controls_.webhooks.send(
      {.type = "event.ended",
       .data = {{"event", event},
                {"recording", recording.ordinal != 0 ? nlohmann::json(recording.ordinal) : nlohmann::json()}},
       .id = sha256_hex(bytes_of(id)).substr(0, 32)});
  const std::string hint =
      controls_.store->now()->page.is_carried
          ? fmt::format("event {} was carried, so its recording is your packager's", event)
          : export_hint(options_.origin.data, event, recording.ordinal);
  inform(hint);
  room_->notice(hint);
  const std::scoped_lock lock{webhooks_mutex_};
  controls_.webhooks.wait_for_disk();
}

void Station::note_standby(const standby::Status& status) {
  if (controls_.admissions && status.partners_api.key_version > controls_.store->now()->settings.key_version)
    controls_.admissions->doubt_all();
  if (std::exchange(partners_, status.partners_api) != status.partners_api)
    controls_.store->note_partners(partners_);
  if (std::exchange(heard_, status.heard) != status.heard) controls_.events->note_heard(heard_);
  if (status.is_level) controls_.store->note_partners_heard(host_now());
  if (status.is_level) controls_.events->note_level(host_now(), status.in_office);
  seat_.note(host_now(), status, controls_.events->now()->ledger);
  take_seat();
}

standby::Serving Station::serving(Instant now, EventTime clock, bool is_ending) {
  controls_.clock_offset = clock + (host_now() - now) - wall_clock();
  const auto events = controls_.events->now();
  if (events == reviewed_) return serving_;
  if (seat_.event() == 0 && events->is_current) seat_.join(now, clock, events->ledger, events->was_cut_off);
  const Instant input_from = serving_.input_from;
  serving_ = seat_.review(now, clock, events->ledger, is_ending || options_.origin.standby.partners.empty());
  if (serving_.input_from != input_from) {
    const Instant ended = now - (clock - serving_.head.ended_at);
    controls_.worker.post(
        [this, ended](const std::stop_token&) { controls_.ingest.note_end(ended).or_else(warn); });
  }
  take_seat();
  reviewed_ = events;
  return serving_;
}

void Station::take_seat() {
  if (controls_.event == seat_.event()) return;
  controls_.events->note_opened(seat_.event());
  controls_.event = seat_.event();
  reviewed_ = nullptr;
}

bool Station::end_is_ordered() const { return seat_.event() != 0 && serving_.head.ended >= seat_.event(); }

bool Station::is_past_end() const {
  return seat_.event() == 0 || controls_.events->now()->ledger.is_over(seat_.event());
}

// After the end the primary serves viewers their last seconds, while a standby has left already. If that
// began the next event sooner, it would do so alone, and the primary would tell the new viewers that the
// event has ended.
bool Station::is_behind() const {
  const Duration playing_out = options_.config.event.delay.value_or(kMaxDelay) + 500ms;
  const auto now = controls_.events->now();
  const EventNumber newest = now->ledger.newest();
  const Ledger::Entry facts = now->ledger[newest];
  return controls_.has_next_event && (serving_.missed_end || host_now() - ended_at_ >= playing_out) &&
         newest > seat_.event() && (facts.begun || facts.ordered) && !facts.recording;
}

void Station::move_on() {
  controls_.phase = api::Phase::kStarting;
  seat_.enter(host_now(), controls_.events->now()->ledger.newest());
  take_seat();
  room_->reset();
}

void Station::follow(const api::Snapshot& now) {
  std::unique_lock lock{webhooks_mutex_};
  controls_.webhooks.follow(now.settings.webhooks, now.current_at);
  lock.unlock();
  if (std::exchange(is_renamed_, is_renamed(now)) != is_renamed(now)) show_addresses();
  if (stream_key_ != now.stream_key) change_key(now);
  name_old_keys(now);
  if (controls_.admissions) controls_.admissions->doubt_unwritten();
}

void Station::name_old_keys(const api::Snapshot& now) {
  const auto events = controls_.events->now();
  if (!controls_.admissions || !events->is_complete || !events->ledger.events().contains(controls_.event))
    return;
  // After a failed read, the store's next round tries again.
  const auto found = controls_.admissions->judge(now, events->ledger, controls_.clock_offset);
  if (!found) return;
  for (const auto& [event, facts] : found->events()) controls_.events->note(event, facts);
}

void Station::change_key(const api::Snapshot& now) {
  if (controls_.admissions) controls_.admissions->note_old_key_held(now.key_checked_at);
  const Instant held_until =
      api::key_held_until(now, std::exchange(stream_key_, now.stream_key), host_now(), wall_clock());
  controls_.ingest.set_key(stream_key_, held_until).or_else(warn);
  if (now.lacks_key) warn(kLacksKey);
  room_->notice(now.lacks_key ? kLacksKey : "the stream key has changed");
  show_addresses();
}

void Station::show_addresses(const std::optional<std::string>& page_link) {
  const std::scoped_lock lock{addresses_mutex_};
  page_link_ = page_link.value_or(page_link_);
  if (page_link_.empty()) return;  // note_start() is about to bring it.
  const auto now = controls_.store->now();
  std::vector<Handout> handouts =
      handouts_for(identity_, now->lacks_key ? "unknown" : now->stream_key,
                   is_renamed(*now) ? without_title(page_link_) : page_link_, options_);
  room_->update(handouts);
  handouts.push_back({"Control room", room_->url(), identity_.control_token});
  handouts.push_back({"API address", room_->api_url(), identity_.control_token});
  handouts.push_back({"API token", identity_.control_token, identity_.control_token});
  hand_out(std::move(handouts), options_.origin.data, now->page.is_carried);
}

}  // namespace mixcast
