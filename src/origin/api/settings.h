#pragma once

#include <map>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <set>

#include "base/units.h"
#include "edge/http/page_details.h"

namespace mixcast::api {

// Counts a link's events from 1. It is not the archive's ordinal, which skips an event without video.
using EventNumber = std::int64_t;

// Text by name.
using Values = std::map<std::string, std::string>;
inline constexpr const char* kTitle = "title";
inline constexpr const char* kStartsAt = "starts_at";
inline constexpr const char* kPoster = "poster";  // Its SHA-256, or empty.
inline constexpr const char* kMeshPercent = "mesh_percent";
inline constexpr const char* kBrowserRtp = "browser_rtp";
inline constexpr const char* kStreamKey = "stream_key";

// Orders the changes of one setting: microseconds of the wall clock, but always above the stamp that it
// replaces. So clocks decide only between two changes of which neither server knew the other.
using Stamp = std::int64_t;

// All that the API has been told. Partners share it.
struct Settings {
  static constexpr std::size_t kMaxEndedEvents = 100;
  static constexpr std::size_t kMaxRemovals = 500;

  // It rises with each change of the next five members.
  std::int64_t revision = 0;
  Values values;        // They override the flags.
  SharedPoster poster;  // The one that `values` names. It is stored apart, and null until it is found.
  std::set<std::string> drained_edges;
  std::set<std::string> revoked_edges;
  Values webhooks;  // Their URLs.

  // Of each setting above, such as "webhooks/ops". One that was removed keeps its stamp.
  std::map<std::string, Stamp> stamps;
  Stamp forgotten = 0;  // It stands in for the stamps of removals that are no longer kept.
  // The SHA-256 of the value that each server's flag had last, by "SERVER NAME".
  Values last_flags;

  // These four only ever advance, so partners need not agree on who changed them last.
  std::uint32_t key_version = 0;  // It counts the changes of the stream key.
  EventNumber event = 1;
  EventNumber ordered = 0;  // The newest that the API has begun, or that went on air. Partners follow it.
  std::map<EventNumber, std::uint32_t> ended;  // Each with its ordinal in the archive, or 0.

  [[nodiscard]] std::string poster_name() const;
  [[nodiscard]] bool has_ended() const { return ended.contains(event); }
  // Whether that event's ordinal stands. A server that ends it only now may hold a later event already.
  [[nodiscard]] bool is_settled(EventNumber number) const;
  // Each of these stamps its setting, also if that stays the same.
  void set_value(const std::string& name, std::string value, EventTime now);
  void set_poster(SharedPoster picture, EventTime now);
  void set_webhook(const std::string& name, std::optional<std::string> url, EventTime now);
  void set_drained(const std::string& edge, bool is_drained, EventTime now);
  void set_revoked(const std::string& edge, bool is_revoked, EventTime now);
  void set_last_flag(const std::string& name, std::string digest, EventTime now);
  // By the clock of the server that took the call. A flag's value is dated like the one that it replaced.
  [[nodiscard]] EventTime set_at(const std::string& value_name) const;
  void note_replaced_key(const std::string& digest, EventTime now);
  // Of a stream key that is not the present one, by its SHA-256. Nothing if the API has never set a key.
  [[nodiscard]] std::optional<EventTime> key_replaced_at(const std::string& digest) const;
  [[nodiscard]] bool was_set_since(const std::string& value_name, EventTime time) const;
  // Whether some server has had that flag, and the API or another flag has come since.
  [[nodiscard]] bool has_outlived_flag(const std::string& value_name, const std::string& digest) const;
  [[nodiscard]] bool has_same_choices(const Settings& other) const;
  void note_end(EventNumber number, std::uint32_t ordinal);
  bool operator==(const Settings&) const = default;
};

// Each setting as it was changed last, with the events of both.
[[nodiscard]] Settings merge(const Settings& own, const Settings& shared);

// Without the poster's bytes.
[[nodiscard]] nlohmann::json write_settings(const Settings& settings);
Result<Settings> parse_settings(std::string_view text);

}  // namespace mixcast::api
