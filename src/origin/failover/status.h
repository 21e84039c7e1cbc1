#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "origin/failover/copied.h"
#include "origin/failover/partners.h"

namespace mixcast::standby {

class Copier;
class Election;
class Registrar;

// What the organizer is told of the standby.
struct Status {
  struct Partner {
    Address address;
    std::string
        state;  // "acting", "ready", "catching up", "no input", "not ready", "another version" or "gone".
  };

  bool acting = false;
  Term term = 0;
  std::vector<Partner> partners;
  Copied copied;
  std::size_t damaged = 0;    // As in Copier.
  bool partner_acts = false;  // By its heartbeats, or by its renewals in etcd.
  // Why nobody would take over if the acting origin failed now, and what to do about it.
  std::optional<std::string> no_failover;
  std::optional<std::string> not_ready;  // The same for this very server, if it stands by.
  std::optional<std::string> no_copies;
  // Set if nobody acts, and nobody will for now unless the organizer orders it: why, and how to.
  std::optional<std::string> no_fit_server;
  // Set if this one acts, and yet publishes nothing until it is ordered to: the same.
  std::optional<std::string> withheld;
  bool lacks_etcd = false;
  bool tied = false;               // A ready standby would go on with the very next frame.
  bool one_disk = false;           // It publishes without waiting for a partner's disk.
  bool input_on_one_disk = false;  // Some kept input has yet to be copied.
  ApiProgress partners_api;
  Head heard;                 // The most that partners and the record say.
  bool shares_event = false;  // A partner has been heard serving this server's event.
  EventNumber in_office = 0;  // The event of the server that acts.
  bool is_level = false;      // Every partner answers, and has nothing that this disk lacks.
  // What this server serves went on then, as etcd or the acting partner said. No earlier End will end it.
  Instant went_on_at = kLongAgo;
};

[[nodiscard]] Status describe(Instant now, const Election& election, std::span<const Partner> partners,
                              const Registrar& registrar, const Copier& copier, Match match);

}  // namespace mixcast::standby
