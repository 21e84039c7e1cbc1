#pragma once

#include <map>
#include <set>
#include <string>

#include "origin/archive/catalog.h"

namespace mixcast {

// What is known of a channel's events. Each fact names its event, and none is ever withdrawn. So ledgers
// merge in any order, and a fact that comes late or twice does no harm. It owns no file or clock.
// docs/spec/events.md has the rules.
class Ledger {
 public:
  static constexpr std::size_t kMostKept = 101;             // A hundred, and the one that is open.
  static constexpr std::uint32_t kSpooledBase = 1'000'000;  // Above every ordinal.

  struct Entry {
    bool begun = false;                // By the API, or by going on air. Partners then enter it.
    std::optional<EventTime> ordered;  // The organizer's End, in whole milliseconds.
    std::uint32_t inherited = 0;       // The ordinal of video that is this event's, but does not name it.
    std::optional<EventId> recording;  // Once it is closed. The ordinal is 0 if none was published.
    bool spooled = false;              // It was closed so, and yet a server had input for it.
    bool empty = false;                // It was closed so, and no server had any, as all have shown.
    bool old_key = false;  // A server that had missed a change of the stream key admitted an encoder by it.

    bool operator==(const Entry&) const = default;
  };

  // An empty entry says that a server has opened the event. The earliest order and the highest ordinal count.
  void add(EventNumber event, const Entry& facts);
  void add(const Ledger& other);
  // Each fact as a word, which is the name of its file too. A word that is no fact is ignored.
  void add(const std::string& word);
  [[nodiscard]] std::set<std::string> words() const;

  // Adds the events that the archive's records name, and closes those whose end it has.
  void learn_from(const Catalog& catalog);
  // Gives `event` the video in which the archive ends, if that has no end and is no other event's.
  void inherit(EventNumber event, const Catalog& catalog);
  // Unless it is closed. `newest`: the last event of which any server is known to have video.
  void close(EventNumber event, const Catalog& catalog, EventId newest = {});

  [[nodiscard]] const std::map<EventNumber, Entry>& events() const { return events_; }
  [[nodiscard]] Entry operator[](EventNumber event) const;
  [[nodiscard]] EventNumber newest() const { return events_.empty() ? 0 : events_.rbegin()->first; }
  [[nodiscard]] EventNumber last_ordered() const;
  [[nodiscard]] bool is_closed(EventNumber event) const { return (*this)[event].recording.has_value(); }
  // What an export knows it by. An event without an ordinal of its own has kSpooledBase plus its number for
  // one.
  [[nodiscard]] EventId recording_of(EventNumber event) const;
  // The last video that names the event, and began before its End. It may return null.
  [[nodiscard]] const Catalog::Entry* find_video(EventNumber event, const Catalog& catalog) const;
  [[nodiscard]] bool is_over(EventNumber event) const;
  // The event of input that was opened then. It is a new one if all had been ended.
  [[nodiscard]] EventNumber running_at(EventTime time) const;
  [[nodiscard]] Occasion occasion(EventNumber event) const;

  bool operator==(const Ledger&) const = default;

 private:
  // Whether another event's recording is other video with that ordinal.
  [[nodiscard]] bool has_namesake(EventNumber event, EventId recording) const;
  [[nodiscard]] const Catalog::Entry* find_recording(EventNumber event, const Catalog& catalog) const;

  std::map<EventNumber, Entry> events_;
};

// Each fact is an empty file in DATA/ledger, so it cannot tear, and a full disk seldom refuses it.
Result<Ledger> read_ledger(const Path& data);
// Durable when it returns.
Result<> write_ledger(const Path& data, const Ledger& ledger);

}  // namespace mixcast
