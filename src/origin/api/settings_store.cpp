#include "origin/api/settings_store.h"

#include "base/crypto/hex.h"

namespace mixcast::api {
namespace {

constexpr Duration kPollPeriod = 250ms;
constexpr int kMostSwaps = 20;

Values values_of(const SettingsStore::Config& flags) {
  return {{kTitle, flags.page.title},
          {kStartsAt, flags.page.starts_at},
          {kPoster, flags.page.poster ? flags.page.poster->sha256 : ""},
          {kStreamKey, flags.stream_key}};
}

bool has_same_choices(const Settings& a, const Settings& b) {
  return a.values == b.values && a.drained_edges == b.drained_edges && a.webhooks == b.webhooks;
}

Outcome<> change_nothing(Settings&) { return {}; }

tl::unexpected<Refusal> lacks_etcd(const std::string& why) {
  return refuse(503, "etcd_unavailable", "etcd has not confirmed it, so repeat the request: {}", why);
}

}  // namespace

Result<std::unique_ptr<SettingsStore>> SettingsStore::open(Config config) {
  auto file = SettingsFile::open(config.folder, values_of(config));
  if (!file) return fail("{}", file.error());
  std::optional<SharedSettings> shared;
  if (!config.etcd.urls.empty()) {
    auto opened = SharedSettings::open(config.etcd, config.key);
    if (!opened) return fail("{}", opened.error());
    shared.emplace(std::move(*opened));
  }
  return std::unique_ptr<SettingsStore>{
      new SettingsStore{std::move(config), std::move(*file), std::move(shared)}};
}

SettingsStore::SettingsStore(Config config, SettingsFile file, std::optional<SharedSettings> shared)
    : config_(std::move(config)),
      file_(std::move(file)),
      shared_(std::move(shared)),
      settings_(file_.saved()),
      unknown_key_(to_hex(fresh_seed())) {
  publish(with_own_changes(settings_));
}

void SettingsStore::start(std::function<void(const Snapshot&)> on_change) {
  on_change_ = std::move(on_change);
  post([this] { std::ignore = commit(change_nothing); });
  thread_ = std::jthread{std::bind_front(&SettingsStore::run, this)};
}

std::shared_ptr<const Snapshot> SettingsStore::now() const {
  const std::scoped_lock lock{mutex_};
  return snapshot_;
}

void SettingsStore::change(Edit edit, Done done) {
  post([this, edit = std::move(edit), done = std::move(done)] { done(commit(edit)); });
}

void SettingsStore::enter_newest() {
  const std::scoped_lock lock{mutex_};
  Snapshot next = *snapshot_;
  next.own_event = next.settings.event;
  snapshot_ = std::make_shared<const Snapshot>(std::move(next));
}

void SettingsStore::join_newest() {
  post([this] {
    const bool was_joining = std::exchange(is_joining_, true);
    if (commit_facts()) return;
    settings_.event = now()->own_event;
    is_joining_ = was_joining;
  });
}

void SettingsStore::note_partners(const standby::ApiProgress& theirs) {
  post([this, theirs] {
    if (theirs.event <= now()->settings.event && theirs.key_version <= settings_.key_version) return;
    lacks_events_ = lacks_events_ || theirs.event > settings_.event;
    settings_.event = std::max<EventNumber>(settings_.event, theirs.event);
    partners_key_version_ = std::max(partners_key_version_, theirs.key_version);
    commit_facts();
  });
}

void SettingsStore::note_order(EventNumber event) {
  post([this, event] { settings_.ordered = std::max(settings_.ordered, event); });
}

void SettingsStore::note_end(std::function<std::uint32_t()> find_ordinal) {
  post([this, find_ordinal = std::move(find_ordinal)] {
    const EventNumber event = now()->own_event;
    is_joining_ = false;
    settings_.event = std::max(settings_.event, event);
    settings_.note_end(event, find_ordinal());
    if (!commit_facts()) file_.save(settings_).or_else(warn);
  });
}

void SettingsStore::post(std::function<void()> job) {
  const std::scoped_lock lock{mutex_};
  jobs_.push_back(std::move(job));
  posted_.notify_one();
}

void SettingsStore::run(const std::stop_token& stop) {
  for (std::unique_lock lock{mutex_};; lock.lock()) {
    posted_.wait_for(lock, stop, kPollPeriod, [&] { return !jobs_.empty(); });
    const auto jobs = std::exchange(jobs_, {});
    if (jobs.empty() && stop.stop_requested()) return;
    lock.unlock();
    for (const auto& job : jobs) job();
    if (jobs.empty()) std::ignore = commit(change_nothing);
  }
}

// Whoever restarts a server with another flag means that, and not what the API was told before.
Settings SettingsStore::with_own_changes(Settings settings) const {
  if (is_joining_ && settings.has_ended()) ++settings.event;
  for (const auto& [name, value] : file_.changed_flags()) {
    if (!is_new_ || !settings.values.contains(name)) continue;
    settings.values[name] = value;
    if (name == kPoster) settings.poster = config_.page.poster;
  }
  return settings;
}

const std::string& SettingsStore::key_in(const Settings& settings) const {
  return settings.values.contains(kStreamKey) ? settings.values.at(kStreamKey) : config_.stream_key;
}

// They apply whether or not etcd hears of them now. Returns whether it did.
bool SettingsStore::commit_facts() {
  if (commit(change_nothing)) return true;
  publish(with_own_changes(settings_));
  return false;
}

Outcome<> SettingsStore::commit(const Edit& edit) {
  Outcome<> edited;
  const Outcome<Settings> next = agree(edit, edited);
  if (!next) return tl::unexpected{next.error()};
  const Result<> saved = file_.save(*next);
  if (const Settings unedited = with_own_changes(settings_);
      !saved && !shared_ && (!has_same_choices(*next, unedited) || next->event != unedited.event))
    return refuse(507, "disk_failed", "{}", saved.error());
  if (!saved && std::exchange(complaint_, saved.error()) != saved.error()) warn(complaint_);
  settings_ = *next;
  is_new_ = lacks_events_ = false;
  publish(settings_);
  is_joining_ = false;
  return edited;
}

Outcome<Settings> SettingsStore::agree(const Edit& edit, Outcome<>& edited) {
  for (int swaps = 0; swaps < kMostSwaps; ++swaps) {
    const Instant asked = host_now();
    const Result<Settings> theirs = shared_ ? shared_->read() : settings_;
    if (!theirs) return lacks_etcd(theirs.error());
    Settings known = merge(settings_, *theirs);
    if (shared_ && !known.poster && !known.poster_name().empty())
      known.poster = shared_->read_poster(known.poster_name()).value_or(nullptr);
    Settings next = with_own_changes(known);
    if (key_in(next) == now()->stream_key && known.key_version >= partners_key_version_)
      key_checked_at_ = asked;
    edited = edit(next);
    if (!edited) next = with_own_changes(known);
    if (!has_same_choices(next, known)) ++next.revision;
    if (key_in(next) != key_in(known))
      next.key_version = std::max(known.key_version, partners_key_version_) + 1;
    const Result<bool> swapped = shared_ ? shared_->write(next) : true;
    if (!swapped) return lacks_etcd(swapped.error());
    if (*swapped) return next;
  }
  return lacks_etcd("a partner keeps changing the settings");
}

void SettingsStore::publish(const Settings& settings) {
  Values values = settings.values;
  values.merge(values_of(config_));
  const bool lacks_key = settings.key_version < partners_key_version_;
  Snapshot next{.settings = settings,
                .page = {values[kTitle], values[kStartsAt],
                         settings.values.contains(kPoster) ? settings.poster : config_.page.poster},
                .stream_key = lacks_key ? unknown_key_ : key_in(settings),
                .lacks_key = lacks_key,
                .key_checked_at = key_checked_at_,
                .knows_event = !shared_ || !(is_new_ || lacks_events_)};
  {
    const std::scoped_lock lock{mutex_};
    next.own_event = is_joining_ ? settings.event : snapshot_->own_event;
    snapshot_ = std::make_shared<const Snapshot>(next);
  }
  if (on_change_) on_change_(next);
}

}  // namespace mixcast::api
