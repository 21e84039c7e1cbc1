#pragma once

#include "base/fair_share.h"
#include "edge/past/server_key.h"
#include "edge/tracker/door.h"
#include "platform/http/message.h"
#include "platform/os/system.h"
#include "protocol/ticket/jwt.h"
#include "protocol/tracking/event_state.h"

namespace mixcast::past {

// Decides who may read the past. In an event with tickets the files are in a secret folder, which is the same
// for all viewers and servers, so that a CDN can cache them. A ticket buys the folder's name. That name says
// until when it is served, which is never beyond the ticket's end.
class Access {
 public:
  // A folder is handed out for so long, and is served for as long again, unless the ticket ends sooner.
  static constexpr Duration kFolderPeriod = 10min;

  explicit Access(const ChannelId& channel) : channel_(channel) {}

  void set_event(const EventState& event);
  [[nodiscard]] bool is_known() const { return is_open_ || secrets_; }
  [[nodiscard]] bool is_open() const { return is_open_; }
  [[nodiscard]] tracking::Door& door() { return door_; }

  // Nothing in an open event.
  [[nodiscard]] std::optional<ServerKey> server_key() const {
    return !is_open_ && secrets_ ? std::optional{ServerKey{*secrets_}} : std::nullopt;
  }
  // The rest of a path that begins with a folder that is served.
  [[nodiscard]] std::optional<std::string_view> file_in(EventTime wall_clock, std::string_view path) const;
  // Checks the request's ticket, and redirects it to the head in the current folder.
  [[nodiscard]] http::Response admit(Instant now, EventTime wall_clock, const http::Request& request);

 private:
  struct Holder {
    std::uint64_t id = 0;
    Instant until;
  };

  // With its slash.
  [[nodiscard]] std::string folder(EventTime wall_clock, EventTime ticket_ends) const;
  [[nodiscard]] std::string folder_until(std::uint32_t unix_seconds) const;
  // The trackers tell only of other servers' holders.
  [[nodiscard]] tracking::Door::Standing take_seat(Instant now, const ticket::Ticket& ticket,
                                                   const Address& site);

  ChannelId channel_;
  tracking::Door door_{real_crypto(), channel_, true, fresh_seed()};
  std::map<std::string, Holder> holders_;  // By seat.
  Instant swept_ = kLongAgo;
  bool is_open_ = false;
  std::optional<ticket::Secrets> secrets_;
  FairRate checks_{1000, 100ms};  // A fifth of what live viewers may cost.
};

}  // namespace mixcast::past
