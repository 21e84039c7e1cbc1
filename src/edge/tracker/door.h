#pragma once

#include <deque>
#include <map>

#include "protocol/tracking/messages.h"

namespace mixcast::tracking {

// A player that names no holder is known by its site.
[[nodiscard]] std::uint64_t holder_of(const Crypto& crypto, const ticket::Ticket& ticket,
                                      const Address& site);
// Tells the sites of two viewers apart. Never 0.
[[nodiscard]] std::uint32_t tag_of_site(const Crypto& crypto, const Address& viewer);

// Claims the seats of one shard's or web server's viewers at the SeatRegistry of each of the link's trackers.
// Any of them can refuse a seat. If none answers, the holder keeps it, since tickets must work while trackers
// are down. Silence lifts no refusal, though.
class Door {
 public:
  enum class Standing : std::uint8_t {
    kAsked,      // No answer has come yet.
    kContested,  // No answer has come yet, and the seat was lately refused here.
    kGranted,
    kRefused,
  };
  enum class Use : std::uint8_t {
    kWhole,
    // Beside other doors: rewind, or a share of an HLS player's chunks. It keeps out only other holders.
    kPart,
  };

  Door(const Crypto& crypto, const ChannelId& channel, bool by_http, const Seed& seed);

  void set_trackers(std::vector<Address> trackers) { trackers_ = std::move(trackers); }
  void set_secrets(const ticket::Secrets& secrets) { secrets_ = secrets; }

  // The holder has shown a good ticket, and uses the seat here until then.
  Standing hold(Instant now, std::uint64_t seat, std::uint64_t holder, Instant until, Use use = Use::kWhole,
                std::uint32_t site = 0);
  Standing hold(Instant now, const ticket::Ticket& ticket, const Address& site, Instant until,
                Use use = Use::kWhole);
  void release(Instant now, std::uint64_t seat);
  [[nodiscard]] Standing standing(Instant now, std::uint64_t seat) const;

  void handle_answer(Instant now, const SeatAnswer& answer);
  // Call it a few times a second.
  [[nodiscard]] std::optional<Transmit> poll_transmit(Instant now, ByteSpan buffer);

 private:
  struct Entry {
    std::uint64_t holder = 0;
    Standing standing = Standing::kAsked;
    std::optional<Instant> until;  // While it is in use.
    Instant due = kLongAgo;        // The next claim.
    Instant unanswered = kNever;   // Since when.
    Instant refused = kLongAgo;
    Instant first_grant = kNever;  // Since it was last refused.
    Use use = Use::kWhole;
    std::uint32_t site = 0;
  };
  struct Batch {
    Instant sent;
    SeatClaims message;
    std::size_t copies = 0;  // That have left.
    std::size_t answers = 0;
  };

  void claim(Instant now, std::uint64_t seat, Entry& entry);
  void note_grant(Instant now, const Batch& batch, Entry& entry) const;
  void review(Instant now);

  const Crypto* crypto_;
  ChannelId channel_;
  bool by_http_;
  Seed seed_;
  std::uint64_t id_;
  std::vector<Address> trackers_;
  std::optional<ticket::Secrets> secrets_;
  std::map<std::uint64_t, Entry> seats_;
  std::deque<SeatClaim> queue_;
  std::deque<Batch> batches_;
  Instant next_review_ = kLongAgo;
};

}  // namespace mixcast::tracking
