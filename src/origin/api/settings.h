#pragma once

#include <map>
#include <nlohmann/json_fwd.hpp>
#include <set>

#include "edge/http/page_details.h"

namespace mixcast::api {

// Counts a link's events from 1. It is not the archive's ordinal, which skips an event without video.
using EventNumber = std::int64_t;

// Text by name.
using Values = std::map<std::string, std::string>;
inline constexpr const char* kTitle = "title";
inline constexpr const char* kStartsAt = "starts_at";
inline constexpr const char* kPoster = "poster";  // Its SHA-256, or empty.
inline constexpr const char* kStreamKey = "stream_key";

// All that the API has been told. Partners share it.
struct Settings {
  static constexpr std::size_t kMaxEndedEvents = 100;

  // It counts the changes of the next four members.
  std::int64_t revision = 0;
  Values values;        // They override the flags.
  SharedPoster poster;  // The one that `values` names. It is stored apart, and null until it is found.
  std::set<std::string> drained_edges;
  Values webhooks;  // Their URLs.

  // These four only ever advance, so partners need not agree on who changed them last.
  std::uint32_t key_version = 0;  // It counts the changes of the stream key.
  EventNumber event = 1;
  EventNumber ordered = 0;  // The newest that the API has begun, or that went on air. Partners follow it.
  std::map<EventNumber, std::uint32_t> ended;  // Each with its ordinal in the archive, or 0.

  [[nodiscard]] std::string poster_name() const;
  [[nodiscard]] bool has_ended() const { return ended.contains(event); }
  // Whether that event's ordinal stands. A server that ends it only now may hold a later event already.
  [[nodiscard]] bool is_settled(EventNumber number) const;
  void set_poster(SharedPoster picture);
  void note_end(EventNumber number, std::uint32_t ordinal);
  bool operator==(const Settings&) const = default;
};

// The later revision, or of two equal ones the shared, with the events of both.
[[nodiscard]] Settings merge(const Settings& own, const Settings& shared);

// Without the poster's bytes.
[[nodiscard]] nlohmann::json write_settings(const Settings& settings);
Result<Settings> parse_settings(std::string_view text);

}  // namespace mixcast::api
