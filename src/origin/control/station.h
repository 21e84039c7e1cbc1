#pragma once

#include "origin/api/controls.h"
#include "origin/control/control_room.h"
#include "origin/control/identity.h"
#include "origin/control/seat.h"

namespace mixcast {

// What a broadcast keeps from one event to the next: the API, its settings and the control room.
class Station {
 public:
  static Result<std::unique_ptr<Station>> open(const BroadcastOptions& options, const Identity& identity);
  Station(const Station&) = delete;
  // Gives webhooks a moment to tell of the end.
  ~Station();

  // An event's origin runs, with its watch page at that link.
  void note_start(const std::string& page_link);
  [[nodiscard]] bool has_started() const { return has_started_; }
  // This server publishes, so partners that are still in the last event should follow. It does not block.
  void note_on_air();
  // That event's end is in the archive. It does not block.
  void note_end(const Closing& closing);
  // Once a second, with partners.
  void note_standby(const standby::Status& status);
  // On each turn of the origin: see OriginOptions.
  [[nodiscard]] standby::Serving serving(Instant now, EventTime clock, bool is_ending);
  // Whether the organizer has ended this server's event, as of the last serving().
  [[nodiscard]] bool end_is_ordered() const;
  // Whether that event is over in any way, here or at a partner.
  [[nodiscard]] bool is_past_end() const;
  // Whether a later event than this server's has been ordered or is on air, and its time has come.
  [[nodiscard]] bool is_behind() const;
  void move_on();

  [[nodiscard]] const BroadcastOptions& options() const { return options_; }
  [[nodiscard]] const Identity& identity() const { return identity_; }
  [[nodiscard]] api::Controls& controls() { return controls_; }
  [[nodiscard]] ControlRoom& room() { return *room_; }

 private:
  Station(const BroadcastOptions& options, const Identity& identity,
          std::unique_ptr<api::SettingsStore> store, std::unique_ptr<api::EventStore> events);

  void take_seat();
  void tell_of_close(EventNumber event, EventId recording);
  void follow(const api::Snapshot& now);
  void name_old_keys(const api::Snapshot& now);
  void change_key(const api::Snapshot& now);
  [[nodiscard]] bool is_renamed(const api::Snapshot& now) const {
    return !options_.page.title.empty() && now.page.title != options_.page.title;
  }
  void show_addresses(const std::optional<std::string>& page_link = {});

  const BroadcastOptions& options_;
  const Identity& identity_;
  api::Controls controls_;
  std::optional<ControlRoom> room_;
  Instant ended_at_ = kLongAgo;
  Seat seat_{host_now(), controls_.has_next_event};
  std::shared_ptr<const api::Events> reviewed_;
  standby::Serving serving_;
  standby::Head heard_;
  standby::ApiProgress partners_;
  EventNumber announced_ = 0;
  bool has_started_ = false;
  std::string stream_key_;     // That mixcast-ingest has. Only for the store's thread.
  bool is_renamed_;            // Likewise.
  std::mutex webhooks_mutex_;  // The two stores' threads take turns with them.
  std::mutex addresses_mutex_;
  std::string page_link_;
};

}  // namespace mixcast
