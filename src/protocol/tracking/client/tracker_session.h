#pragma once

#include "protocol/tracking/matcher.h"
#include "protocol/tracking/messages.h"

namespace mixcast::tracking {

// A ticket's seat is free once its holder has missed so many.
inline constexpr int kSeatHeartbeats = 3;

// A viewer's dealings with one tracker: when the next request is due, and what it must echo.
class TrackerSession {
 public:
  TrackerSession(const Address& address, std::uint32_t token) : address_(address), matcher_(token) {}

  void ask_for_candidates() { asking_ = true; }
  void stop_asking() { asking_ = false; }
  void report_now() { urgent_ = true; }
  void report_soon() { changed_ = true; }

  // It is to get our last receipt of the run before, until it has answered a request with that.
  void owe_receipt() { owes_receipt_ = true; }
  [[nodiscard]] bool owes_receipt() const { return owes_receipt_; }

  // Fills in our part of a request that leaves now.
  void complete(Instant now, Request& request);
  // When the answered request left, if the reply is genuine.
  std::optional<Instant> accept(Instant arrived, const Reply& reply);

  [[nodiscard]] Matcher& matcher() { return matcher_; }
  [[nodiscard]] Instant due() const;
  [[nodiscard]] const Address& address() const { return address_; }
  [[nodiscard]] std::uint32_t token() const { return matcher_.token(); }
  [[nodiscard]] bool responsive() const { return matcher_.answered() && refusal_ == Refusal::kNone; }
  [[nodiscard]] bool has_cookie() const { return cookie_arrived_ != kLongAgo; }
  // Whether this tracker has turned us away as newcomers, because that run had ended.
  [[nodiscard]] bool ended_before_us(Edition edition) const {
    return ended_before_us_ && edition == edition_;
  }
  // Whether it lacked the event clock when it last answered.
  [[nodiscard]] bool lacks_clock() const { return lacks_clock_; }
  [[nodiscard]] Edition edition() const { return edition_; }
  [[nodiscard]] Refusal refusal() const { return refusal_; }
  [[nodiscard]] std::optional<ticket::Flaw> flaw() const { return flaw_; }
  // Whether its last answer took us for a member.
  [[nodiscard]] bool admitted() const { return has_cookie() && !echoing_ && refusal_ == Refusal::kNone; }
  // Until then it keeps our ticket's seat, as far as we know.
  [[nodiscard]] Instant seated_until() const {
    return admitted() ? cookie_arrived_ + kSeatHeartbeats * heartbeat_ : kLongAgo;
  }
  [[nodiscard]] Instant refused_until() const { return refused_until_; }
  [[nodiscard]] Duration round_trip() const { return round_trip_; }
  [[nodiscard]] Duration heartbeat() const { return heartbeat_; }
  [[nodiscard]] const std::optional<Address>& seen_as() const { return seen_as_; }

 private:
  Address address_;
  std::optional<Address> seen_as_;
  Matcher matcher_;
  Cookie cookie_;
  Instant cookie_arrived_ = kLongAgo;
  Instant refused_until_ = kLongAgo;
  Duration heartbeat_ = 2s;
  Duration round_trip_{};  // The least seen.
  Edition edition_ = 0;
  Refusal refusal_ = Refusal::kNone;
  std::optional<ticket::Flaw> flaw_;
  bool asking_ = false;
  bool urgent_ = false;
  bool changed_ = false;
  bool ended_before_us_ : 1 = false;
  bool echoing_ : 1 = false;
  bool owes_receipt_ : 1 = false;
  bool sent_receipt_ : 1 = false;  // In the latest request.
  bool lacks_clock_ = false;
};

}  // namespace mixcast::tracking
