#include "origin/api/settings_store.h"

#include <charconv>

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

Values given_flags(const SettingsStore::Config& config) {
  Values flags = values_of(config);
  if (!config.has_key_flag) flags.erase(kStreamKey);
  std::erase_if(flags, [](const auto& flag) { return flag.second.empty(); });
  return flags;
}

Outcome<> change_nothing(Settings&) { return {}; }

tl::unexpected<Refusal> lacks_etcd(const std::string& why) {
  return refuse(503, "etcd_unavailable", "etcd has not confirmed it, so repeat the request: {}", why);
}

}  // namespace

Result<std::unique_ptr<SettingsStore>> SettingsStore::open(Config config) {
  auto file = SettingsFile::open(config.folder, given_flags(config));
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
  current_at_ = caught_up_to_ = shared_ ? kLongAgo : kNever;
  post([this] { commit_facts(); });
  thread_ = std::jthread{std::bind_front(&SettingsStore::run, this)};
}

std::shared_ptr<const Snapshot> SettingsStore::now() const {
  const std::scoped_lock lock{mutex_};
  return snapshot_;
}

void SettingsStore::change(Edit edit, Done done) {
  post([this, edit = std::move(edit), done = std::move(done)] { done(commit(edit)); });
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

void SettingsStore::note_partners_heard(Instant at) {
  // Heartbeats tell of a new key within this time.
  post([this, checked = at - 2s] {
    if (now()->lacks_key || checked <= key_checked_at_) return;
    key_checked_at_ = checked;
    publish(with_own_changes(settings_));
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

Settings SettingsStore::with_own_changes(Settings settings) const {
  if (is_joining_ && settings.has_ended()) ++settings.event;
  if (is_new_) apply_flags(settings);
  return settings;
}

// Either the disk or etcd may be old, so a flag must be new to both, unless the disk is empty. A server at a
// new address may be any of those that the partners have known.
bool SettingsStore::is_new_flag(const Settings& settings, const std::string& name,
                                const std::string& digest) const {
  if (const auto own = settings.last_flags.find(config_.server + " " + name);
      shared_ && own != settings.last_flags.end())
    return own->second != digest && (file_.changed_flags().contains(name) || file_.saved() == Settings{});
  return file_.changed_flags().contains(name) && !(shared_ && settings.has_outlived_flag(name, digest));
}

// Whoever restarts a server with another flag means that, and not what the API was told before. It gets the
// lowest stamp that replaces the value at hand, and so gives way to any change that this server has yet to
// hear of.
void SettingsStore::apply_flags(Settings& settings) const {
  for (const auto& [name, value] : given_flags(config_)) {
    const std::string flag = config_.server + " " + name;
    const std::string digest = sha256_hex(bytes_of(value));
    const bool is_new = is_new_flag(settings, name, digest);
    if (shared_ && settings.last_flags[flag] != digest) settings.set_last_flag(flag, digest, started_);
    // A stamp on the disk is from before the start, whatever the clock said then.
    const bool is_overtaken =
        settings.was_set_since(name, started_) && !file_.saved().was_set_since(name, started_);
    if (!is_new || !settings.values.contains(name) || is_overtaken) continue;
    settings.set_value(name, value, EventTime{});
    if (name == kPoster) settings.poster = config_.page.poster;
  }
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
  if (revocations_.read_into(settings_)) publish(with_own_changes(settings_));
  if (!shared_ && !settings_.poster) settings_.poster = file_.read_poster(settings_);
  Outcome<> edited;
  const Instant began = host_now();
  const Outcome<Settings> next = agree(edit, edited);
  if (!next) {
    caught_up_to_ = began;
    return tl::unexpected{next.error()};
  }
  const Result<> saved = file_.save(*next, revocations_.lines());
  if (const Settings unedited = with_own_changes(settings_);
      !saved && !shared_ && (!next->has_same_choices(unedited) || next->event != unedited.event))
    return refuse(507, "disk_failed", "{}", saved.error());
  if (!saved && std::exchange(complaint_, saved.error()) != saved.error()) warn(complaint_);
  settings_ = *next;
  is_new_ = lacks_events_ = false;
  publish(settings_);
  if (shared_) caught_up_to_ = began;
  is_joining_ = false;
  if (saved) revocations_.write(settings_.revoked_edges);
  return edited;
}

Outcome<Settings> SettingsStore::agree(const Edit& edit, Outcome<>& edited) {
  for (int swaps = 0; swaps < kMostSwaps; ++swaps) {
    const Instant asked = host_now();
    const Result<Settings> theirs = shared_ ? shared_->read(settings_.poster) : settings_;
    if (!theirs) return lacks_etcd(theirs.error());
    Settings known = merge(settings_, *theirs);
    Settings next = with_own_changes(known);
    if (key_in(next) == now()->stream_key && known.key_version >= partners_key_version_)
      key_checked_at_ = asked;
    edited = edit(next);
    if (!edited) next = with_own_changes(known);
    if (!next.has_same_choices(known)) ++next.revision;
    if (key_in(next) != key_in(known)) {
      next.key_version = std::max(known.key_version, partners_key_version_) + 1;
      next.note_replaced_key(sha256_hex(bytes_of(key_in(known))), wall_clock());
    }
    const Result<bool> swapped = shared_ ? shared_->write(next) : true;
    if (!swapped) return lacks_etcd(swapped.error());
    if (!*swapped) continue;
    if (shared_) current_at_ = asked;
    return next;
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
                .has_new_start_flag = file_.changed_flags().contains(kStartsAt),
                .stream_key = lacks_key ? unknown_key_ : key_in(settings),
                .lacks_key = lacks_key,
                .key_checked_at = key_checked_at_,
                .knows_event = !shared_ || !(is_new_ || lacks_events_),
                .current_at = current_at_};
  const std::string& percent = values[kMeshPercent];
  std::from_chars(percent.data(), percent.data() + percent.size(), next.page.mesh_percent);
  next.page.browser_rtp = values[kBrowserRtp] != "false";
  next.page.is_carried = config_.page.is_carried;
  {
    const std::scoped_lock lock{mutex_};
    snapshot_ = std::make_shared<const Snapshot>(next);
  }
  if (on_change_) on_change_(next);
}

}  // namespace mixcast::api
