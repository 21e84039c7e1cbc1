#include "origin/control/station.h"

#include "base/crypto/hex.h"
#include "origin/archive/high_water.h"
#include "origin/control/handouts.h"
#include "platform/os/stop.h"

namespace mixcast {
namespace {

constexpr const char* kFolder = "api";
constexpr Duration kLongestSecond = 3s;  // Of the origin's loop, unless the process was paused.
constexpr const char* kLacksKey =
    "a partner has changed the stream key, so this server admits no encoder until it has the new one from "
    "etcd";

}  // namespace

Result<std::unique_ptr<Station>> Station::open(const BroadcastOptions& options, const Identity& identity) {
  auto store = read_poster(options.page.poster).and_then([&](const SharedPoster& poster) {
    return api::SettingsStore::open({.folder = options.origin.data / kFolder,
                                     .page = {options.page.title, options.page.starts_at, poster},
                                     .stream_key = identity.stream_key,
                                     .etcd = options.origin.standby.etcd,
                                     .key = identity.key});
  });
  if (!store) return fail("{}", store.error());
  std::unique_ptr<Station> station{new Station{options, identity, std::move(*store)}};
  const auto kbps = [](Rate rate) { return rate.bits_per_second / 1000; };
  ControlRoom::Config config{.address = options.control,
                             .token = identity.control_token,
                             .delay_ms = options.config.event.delay.value_or(0ms) / 1ms,
                             .uplink_kbps = kbps(options.config.uplink)};
  if (!options.page.safety_net.empty()) config.net_cap_kbps = kbps(options.config.event.net_cap);
  auto room = ControlRoom::open(config, station->controls_);
  if (!room) return fail("--control: {}", room.error());
  station->room_.emplace(std::move(*room));
  return station;
}

Station::Station(const BroadcastOptions& options, const Identity& identity,
                 std::unique_ptr<api::SettingsStore> store)
    : options_(options),
      identity_(identity),
      controls_{.has_next_event = !options.exit_at_end && options.sources.front().kind != "stdin",
                .webhooks{options.origin.data / kFolder, identity.key, identity.link.trackers.front()},
                .store = std::move(store)},
      stream_key_(controls_.store->now()->stream_key) {}

Station::~Station() {
  controls_.store->finish();
  for (const Instant began = host_now();
       controls_.webhooks.is_delivering() && host_now() - began < (stop_requested() ? 300ms : 5s);)
    std::this_thread::sleep_for(10ms);
}

void Station::note_start(const std::string& page_link) {
  controls_.phase = api::Phase::kOpen;
  if (!std::exchange(has_started_, true)) {
    controls_.webhooks.follow(controls_.store->now()->settings.webhooks);
    controls_.store->start(std::bind_front(&Station::follow, this));
  }
  show_addresses(page_link);
}

void Station::note_on_air() {
  const auto now = controls_.store->now();
  if (now->settings.ordered >= now->own_event || std::exchange(announced_, now->own_event) == now->own_event)
    return;
  controls_.store->note_order(now->own_event);
}

// Partners give the message one id, so that a receiver takes it once.
void Station::note_end(SegmentId last_end) {
  controls_.phase = api::Phase::kEnded;
  if (!options_.origin.standby.partners.empty()) ended_at_ = host_now();
  controls_.store->note_end([this, last_end] {
    const auto now = controls_.store->now();
    const HighWater stored = read_high_water(options_.origin.data).value_or(HighWater{});
    // A standby may only have caught up with an earlier event.
    const auto has_it = [&](const auto& ended) {
      return ended.first < now->own_event && ended.second == stored.event.ordinal;
    };
    const bool was_copied =
        !options_.origin.standby.partners.empty() && std::ranges::any_of(now->settings.ended, has_it);
    const std::uint32_t ordinal = stored.number > last_end && !was_copied ? stored.event.ordinal : 0;
    // A server that was away at the end may have copied the next event since. Its partner has told of the
    // end.
    if (now->settings.is_settled(now->own_event) && now->settings.ended.at(now->own_event) != ordinal)
      return now->settings.ended.at(now->own_event);
    const std::string id =
        fmt::format("{} {} {}", to_hex(identity_.key.channel), now->own_event, stored.event.random);
    controls_.webhooks.send(
        {.type = "event.ended",
         .data = {{"event", now->own_event},
                  {"recording", ordinal != 0 ? nlohmann::json(ordinal) : nlohmann::json()}},
         .id = sha256_hex(bytes_of(id)).substr(0, 32)});
    controls_.webhooks.wait_for_disk();
    return ordinal;
  });
}

void Station::note_standby(const standby::Status& status) {
  if (std::exchange(partners_, status.partners_api) != status.partners_api)
    controls_.store->note_partners(partners_);
  const Instant now = host_now();
  const bool was_awake = now - std::exchange(standby_noted_at_, now) < kLongestSecond;
  const bool is_in_step = was_awake && partners_.event <= controls_.store->now()->own_event;
  controls_.in_step_until = is_in_step ? now + kLongestSecond : kLongAgo;

  const bool goes_on = controls_.phase == api::Phase::kOpen && is_past_end();
  past_end_since_ = goes_on ? std::min(past_end_since_, now) : kNever;
  if (status.went_on_at <= past_end_since_) return;
  past_end_since_ = kNever;
  controls_.store->join_newest();
}

bool Station::is_past_end() const {
  const auto now = controls_.store->now();
  return now->own_event < now->settings.event || now->settings.has_ended();
}

// After the end the primary serves viewers their last seconds, while a standby has left already. If that
// began the next event sooner, it would do so alone, and the primary would tell the new viewers that the
// event has ended.
bool Station::is_behind() const {
  const Duration playing_out = options_.config.event.delay.value_or(kMaxDelay) + 500ms;
  const auto now = controls_.store->now();
  return controls_.has_next_event && host_now() - ended_at_ >= playing_out &&
         now->settings.ordered > now->own_event && !now->settings.has_ended();
}

void Station::move_on() {
  controls_.phase = api::Phase::kStarting;
  controls_.store->enter_newest();
  room_->reset();
}

void Station::follow(const api::Snapshot& now) {
  controls_.webhooks.follow(now.settings.webhooks);
  if (std::exchange(stream_key_, now.stream_key) == now.stream_key) return;
  controls_.ingest.set_key(stream_key_, now.key_checked_at).or_else(warn);
  if (now.lacks_key) warn(kLacksKey);
  room_->notice(now.lacks_key ? kLacksKey : "the stream key has changed");
  show_addresses();
}

void Station::show_addresses(const std::optional<std::string>& page_link) {
  const std::scoped_lock lock{addresses_mutex_};
  page_link_ = page_link.value_or(page_link_);
  const auto now = controls_.store->now();
  std::vector<Handout> handouts =
      handouts_for(identity_, now->lacks_key ? "unknown" : now->stream_key, page_link_, options_);
  room_->update(handouts);
  handouts.push_back({"Control room", room_->url(), identity_.control_token});
  handouts.push_back({"API address", room_->api_url(), identity_.control_token});
  handouts.push_back({"API token", identity_.control_token, identity_.control_token});
  hand_out(std::move(handouts), options_.origin.data);
}

}  // namespace mixcast
