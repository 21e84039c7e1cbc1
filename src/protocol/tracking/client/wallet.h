#pragma once

#include <memory>

#include "protocol/tracking/client/tracker_session.h"

namespace mixcast::tracking {

// A viewer's ticket, and the pass that trackers have given for it.
//
// Each tracker gives seats by itself, so two who share a ticket might each win one of them. A joiner
// therefore *stands back* if any tracker says that its ticket is in use, and frees its seat at the others. A
// viewer that has the stream does so only if no other keeps its seat. Either needs a new pass to go on.
class Wallet {
 public:
  Wallet(const Crypto& crypto, PeerId self, const Seed& seed)
      : crypto_(&crypto), self_(self), secret_(seed) {}

  void set_ticket(std::string ticket) { ticket_ = std::move(ticket); }
  void set_keys(const std::optional<ticket::PublicKeys>& keys);
  // Adds what a request needs, once the session has filled in its own part.
  void complete(Instant now, const TrackerSession& session, Request& request) const;
  void handle_reply(Instant now, const Reply& reply);
  void review(Instant now, std::optional<EventTime> clock, const std::vector<TrackerSession>& sessions,
              bool receiving);

  // Null in an event without tickets, too.
  [[nodiscard]] const ticket::SignedPass* pass() const;
  // Only with a pass.
  [[nodiscard]] const Tag& net_folder() const { return entry_->net_folder; }
  // Null unless the ticket is a relay's.
  [[nodiscard]] const ticket::Secrets* secrets() const {
    return entry_ && entry_->secrets ? &*entry_->secrets : nullptr;
  }
  // What keeps us out, if anything does.
  [[nodiscard]] std::optional<ticket::Flaw> flaw() const;
  [[nodiscard]] bool has_ticket() const {
    return !ticket_.empty() && ticket_.size() <= ticket::kMaxShownBytes;
  }

 private:
  struct Entry {
    ticket::PublicKeys keys;
    std::optional<ticket::SignedPass> pass;
    Tag net_folder{};
    Instant renew_at = kLongAgo;
    std::optional<ticket::Flaw> flaw;
    bool standing_back = false;
    bool expired = false;  // By our own clock, so also while no tracker says it.
    std::optional<ticket::Secrets> secrets;
  };

  [[nodiscard]] bool wants(Instant now, const ticket::SignedPass& offered) const;

  const Crypto* crypto_;
  PeerId self_;
  Key secret_;
  std::string ticket_;
  std::unique_ptr<Entry> entry_;  // Only in an event with tickets.
};

}  // namespace mixcast::tracking
