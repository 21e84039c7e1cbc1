#include "origin/api/settings.h"

#include <nlohmann/json.hpp>

namespace mixcast::api {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Settings, revision, values, drained_edges, revoked_edges,
                                                webhooks, stamps, forgotten, last_flags, key_version, event,
                                                ordered, ended)

namespace {

constexpr const char* kValues = "values/";
constexpr const char* kDrained = "drained/";
constexpr const char* kRevoked = "revoked/";
constexpr const char* kWebhooks = "webhooks/";
constexpr const char* kFlags = "flags/";
constexpr const char* kReplacedKeys = "replaced/";

void for_each_kind(auto visit) {
  visit(kValues, &Settings::values);
  visit(kDrained, &Settings::drained_edges);
  visit(kRevoked, &Settings::revoked_edges);
  visit(kWebhooks, &Settings::webhooks);
  visit(kFlags, &Settings::last_flags);
}

const std::string& name_of(const std::string& edge) { return edge; }
const std::string& name_of(const Values::value_type& entry) { return entry.first; }

Stamp stamp_of(const Settings& settings, const std::string& item) {
  if (settings.stamps.contains(item)) return settings.stamps.at(item);
  const bool is_never_removed = item.starts_with(kValues) || item.starts_with(kFlags);
  return is_never_removed ? 0 : settings.forgotten;
}

void restamp(Settings& settings, const std::string& item, EventTime now) {
  const Stamp stamp = std::max<Stamp>(now.time_since_epoch() / 1us, stamp_of(settings, item) + 1);
  settings.stamps[item] = stamp;
}

void forget_old_removals(Settings& settings) {
  std::map<std::string, Stamp> removed = settings.stamps;
  for_each_kind([&](const char* kind, auto member) {
    for (const auto& entry : settings.*member) removed.erase(kind + name_of(entry));
  });
  while (removed.size() > Settings::kMaxRemovals) {
    const auto oldest = std::ranges::min_element(removed, {}, [](const auto& each) { return each.second; });
    settings.forgotten = std::max(settings.forgotten, oldest->second);
    settings.stamps.erase(oldest->first);
    removed.erase(oldest);
  }
}

// Of two settings with one stamp, the shared one stays.
Settings merge_choices(const Settings& own, const Settings& shared) {
  Settings merged = shared;
  for_each_kind([&](const char* kind, auto member) {
    const auto own_lead = [&](const auto& entry) {
      return stamp_of(own, kind + name_of(entry)) - stamp_of(shared, kind + name_of(entry));
    };
    std::erase_if(merged.*member, [&](const auto& entry) { return own_lead(entry) > 0; });
    for (const auto& entry : own.*member) {
      if (own_lead(entry) >= 0) (merged.*member).insert(entry);
    }
  });
  merged.stamps.insert(own.stamps.begin(), own.stamps.end());
  for (auto& [item, stamp] : merged.stamps) stamp = std::max(stamp_of(own, item), stamp_of(shared, item));
  merged.forgotten = std::max(own.forgotten, shared.forgotten);
  forget_old_removals(merged);
  return merged;
}

std::string key_in(const Settings& settings) {
  return settings.values.contains(kStreamKey) ? settings.values.at(kStreamKey) : "";
}

// Settings without stamps were ordered as a whole by their revision, and the key by its version. Those counts
// keep that order as stamps, and lie below any time.
void stamp_by_revision(Settings& settings) {
  for_each_kind([&](const char* kind, auto member) {
    for (const auto& entry : settings.*member) settings.stamps[kind + name_of(entry)] = settings.revision;
  });
  if (settings.values.contains(kStreamKey))
    settings.stamps[std::string{kValues} + kStreamKey] = settings.key_version;
  settings.forgotten = settings.revision;
}

}  // namespace

std::string Settings::poster_name() const { return values.contains(kPoster) ? values.at(kPoster) : ""; }

bool Settings::is_settled(EventNumber number) const {
  return number < event && ended.contains(number) &&
         (ended.at(number) != 0 || ended.rbegin()->first > number);
}

void Settings::set_value(const std::string& name, std::string value, EventTime now) {
  values[name] = std::move(value);
  restamp(*this, kValues + name, now);
}

void Settings::set_poster(SharedPoster picture, EventTime now) {
  set_value(kPoster, picture ? picture->sha256 : "", now);
  poster = std::move(picture);
}

void Settings::set_webhook(const std::string& name, std::optional<std::string> url, EventTime now) {
  webhooks.erase(name);
  if (url) webhooks[name] = std::move(*url);
  restamp(*this, kWebhooks + name, now);
}

void Settings::set_drained(const std::string& edge, bool is_drained, EventTime now) {
  drained_edges.erase(edge);
  if (is_drained) drained_edges.insert(edge);
  restamp(*this, kDrained + edge, now);
}

void Settings::set_revoked(const std::string& edge, bool is_revoked, EventTime now) {
  revoked_edges.erase(edge);
  if (is_revoked) revoked_edges.insert(edge);
  restamp(*this, kRevoked + edge, now);
}

void Settings::set_last_flag(const std::string& name, std::string digest, EventTime now) {
  last_flags[name] = std::move(digest);
  restamp(*this, kFlags + name, now);
}

EventTime Settings::set_at(const std::string& value_name) const {
  return EventTime{stamp_of(*this, kValues + value_name) * 1us};
}

void Settings::note_replaced_key(const std::string& digest, EventTime now) {
  restamp(*this, kReplacedKeys + digest, now);
}

// An earlier version noted none, and a partner may have had another --stream-key.
std::optional<EventTime> Settings::key_replaced_at(const std::string& digest) const {
  if (stamps.contains(kReplacedKeys + digest)) return EventTime{stamps.at(kReplacedKeys + digest) * 1us};
  return values.contains(kStreamKey) ? std::optional{set_at(kStreamKey)} : std::nullopt;
}

bool Settings::was_set_since(const std::string& value_name, EventTime time) const {
  return set_at(value_name) >= time;
}

bool Settings::has_outlived_flag(const std::string& value_name, const std::string& digest) const {
  Stamp given = INT64_MAX;
  Stamp other = stamp_of(*this, kValues + value_name);
  for (const auto& [flag, its_digest] : last_flags) {
    if (!flag.ends_with(" " + value_name)) continue;
    const Stamp stamp = stamp_of(*this, kFlags + flag);
    its_digest == digest ? given = std::min(given, stamp) : other = std::max(other, stamp);
  }
  return other >= given;
}

bool Settings::has_same_choices(const Settings& other) const {
  return values == other.values && drained_edges == other.drained_edges &&
         revoked_edges == other.revoked_edges && webhooks == other.webhooks;
}

void Settings::note_end(EventNumber number, std::uint32_t ordinal) {
  ended[number] = std::max(ended[number], ordinal);
  if (ended.size() > kMaxEndedEvents) ended.erase(ended.begin());
}

Settings merge(const Settings& own, const Settings& shared) {
  Settings merged = merge_choices(own, shared);
  for (const Settings* each : {&own, &shared}) {
    // Edges and heartbeats go by these counts, so the result must count as later than what it replaces.
    merged.revision = std::max(merged.revision, each->revision + (merged.has_same_choices(*each) ? 0 : 1));
    const bool replaces_key = !key_in(*each).empty() && key_in(*each) != key_in(merged);
    merged.key_version = std::max(merged.key_version, each->key_version + (replaces_key ? 1 : 0));
    merged.event = std::max(merged.event, each->event);
    merged.ordered = std::max(merged.ordered, each->ordered);
    for (const auto& [number, ordinal] : each->ended) merged.note_end(number, ordinal);
  }
  for (auto& [number, ordinal] : merged.ended) {
    if (shared.is_settled(number)) ordinal = shared.ended.at(number);
  }
  merged.poster = nullptr;
  for (const Settings* each : {&shared, &own}) {
    if (each->poster && each->poster->sha256 == merged.poster_name()) merged.poster = each->poster;
  }
  return merged;
}

nlohmann::json write_settings(const Settings& settings) { return settings; }

Result<Settings> parse_settings(std::string_view text) {
  try {
    const auto json = nlohmann::json::parse(text);
    auto settings = json.get<Settings>();
    if (!json.contains("stamps")) stamp_by_revision(settings);
    return settings;
  } catch (const nlohmann::json::exception&) {
    return fail("it is damaged");  // The exception would quote it, stream key and all.
  }
}

}  // namespace mixcast::api
