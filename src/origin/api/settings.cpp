#include "origin/api/settings.h"

#include <nlohmann/json.hpp>

namespace mixcast::api {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Settings, revision, values, drained_edges, webhooks,
                                                key_version, event, ordered, ended)

std::string Settings::poster_name() const { return values.contains(kPoster) ? values.at(kPoster) : ""; }

bool Settings::is_settled(EventNumber number) const {
  return number < event && ended.contains(number) &&
         (ended.at(number) != 0 || ended.rbegin()->first > number);
}

void Settings::set_poster(SharedPoster picture) {
  values[kPoster] = picture ? picture->sha256 : "";
  poster = std::move(picture);
}

void Settings::note_end(EventNumber number, std::uint32_t ordinal) {
  ended[number] = std::max(ended[number], ordinal);
  if (ended.size() > kMaxEndedEvents) ended.erase(ended.begin());
}

Settings merge(const Settings& own, const Settings& shared) {
  Settings merged = own.revision > shared.revision ? own : shared;
  for (const Settings* each : {&own, &shared}) {
    if (each->key_version > merged.key_version && each->values.contains(kStreamKey))
      merged.values[kStreamKey] = each->values.at(kStreamKey);
    merged.key_version = std::max(merged.key_version, each->key_version);
    merged.event = std::max(merged.event, each->event);
    merged.ordered = std::max(merged.ordered, each->ordered);
    for (const auto& [number, ordinal] : each->ended) merged.note_end(number, ordinal);
  }
  for (auto& [number, ordinal] : merged.ended) {
    if (shared.is_settled(number)) ordinal = shared.ended.at(number);
  }
  if (merged.poster_name() == own.poster_name()) merged.poster = own.poster;
  return merged;
}

nlohmann::json write_settings(const Settings& settings) { return settings; }

Result<Settings> parse_settings(std::string_view text) {
  try {
    return nlohmann::json::parse(text).get<Settings>();
  } catch (const nlohmann::json::exception&) {
    return fail("it is damaged");  // The exception would quote it, stream key and all.
  }
}

}  // namespace mixcast::api
