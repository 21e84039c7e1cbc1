#pragma once

#include "origin/api/controls.h"
#include "origin/control/control_room.h"
#include "origin/control/identity.h"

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
  // This server publishes, so partners that are still in the last event should follow. It does not block.
  void note_on_air();
  // That event's end is in the archive. Its segments lie above `last_end`. It does not block.
  void note_end(SegmentId last_end);
  // Once a second, with partners. A server that was away at an End goes on as if there had been none, and so
  // has to take the next event's number.
  void note_standby(const standby::Status& status);
  // Whether a partner has ended the event whose number this server has.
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
          std::unique_ptr<api::SettingsStore> store);

  void follow(const api::Snapshot& now);
  void show_addresses(const std::optional<std::string>& page_link = {});

  const BroadcastOptions& options_;
  const Identity& identity_;
  api::Controls controls_;
  std::optional<ControlRoom> room_;
  Instant ended_at_ = kLongAgo;
  Instant standby_noted_at_ = kLongAgo;
  Instant past_end_since_ = kNever;
  standby::ApiProgress partners_;
  api::EventNumber announced_ = 0;
  bool has_started_ = false;
  std::string stream_key_;  // That mixcast-ingest has. Only for the store's thread.
  std::mutex addresses_mutex_;
  std::string page_link_;
};

}  // namespace mixcast
