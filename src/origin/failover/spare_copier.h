#pragma once

#include "origin/failover/copier.h"
#include "origin/failover/scrubber.h"

namespace mixcast::standby {

// Runs a Copier for the spares, on links of its own, so that no segment waits behind them. Each message has
// its sender's Phase (1 byte) in front. From those, and from the holdings that pass, it tells whether all
// input is on two disks, and whether this server may leave.
class SpareCopier {
 public:
  enum class Phase : std::uint8_t {
    kReading = 'R',
    kEnding = 'E',  // It knows of the event's end, and may still write input.
    kSealed = 'S',  // It offers all that it will ever write.
  };

  // Silence may be a pause or a cut, and so must last long before a partner is given up.
  static constexpr Duration kPatience = 10s;
  static constexpr Duration kLongestStay = 2min;

  explicit SpareCopier(const std::vector<Address>& partners);

  // For all that comes from the links. Returns whether it was meant only for this copier.
  [[nodiscard]] bool takes(Instant now, const Input& input);
  // For all that comes from the store.
  void handle(Instant now, Input input);
  void note_written(const Segment& cut) { copier_.note_published(cut); }
  void hold_back(bool holds) { copier_.hold_back(holds); }
  void set_phase(Instant now, Phase phase);
  [[nodiscard]] std::optional<Output> poll(Instant now, std::optional<Rate> rate);

  // Whether this server or a partner that it reaches lacks some of the other's input.
  [[nodiscard]] bool is_on_one_disk(Instant now) const;
  // After the event's end. The first call begins the stay.
  [[nodiscard]] bool may_leave(Instant now);

 private:
  // The end that has dialed is the borrower.
  struct Link {
    struct Offer {
      Numbers numbers;
      Instant at = kLongAgo;
      Phase phase = Phase::kEnding;  // The lender's.
    };

    Instant opened;
    Instant heard;
    bool is_open = true;
    std::optional<Offer> awaited;
    Instant level_at = kLongAgo;  // The borrower has all that was offered then.
    Instant done_at = kNever;     // Since then it needs no more for this event.
  };

  void note_holdings(Instant now, LinkId id, Phase theirs, const Numbers& numbers);
  void check(Instant now, Link& link, const Numbers& borrowers) const;

  Copier copier_;
  Scrubber scrubber_;
  std::map<LinkId, Link> links_;  // Also those that broke lately, since their partner may call again.
  Phase phase_ = Phase::kReading;
  Instant ending_since_ = kNever;
  Instant leaving_since_ = kNever;
  Instant last_copy_ = kLongAgo;
};

}  // namespace mixcast::standby
