#pragma once

#include <optional>

#include "origin/failover/record.h"

namespace mixcast::standby {

inline constexpr Duration kRenewalPeriod = 500ms;

// Writes `swap` if the record is still at its revision, and still `seen`: revisions come again in an etcd
// that was wiped or rolled back. With or without, the answer is the record afterward.
struct EtcdCall {
  Record swap;
  Record seen;  // The last answer.
};

// Follows the event's record in etcd, one call at a time, and tells whether its holder still renews it.
class Registrar {
 public:
  // `proposal` is what should be written now. Its outcome shows only in the record.
  [[nodiscard]] std::optional<EtcdCall> poll_call(Instant now, const std::optional<Record>& proposal);
  // Once for each call.
  void handle_answer(Instant now, const Result<Record>& answer);

  [[nodiscard]] const Record& record() const { return record_; }
  // When we first saw the record as it is, or again after an outage.
  [[nodiscard]] Instant unchanged_since() const { return unchanged_since_; }
  // Whether nobody has renewed the record for some seconds in which etcd answered us.
  [[nodiscard]] bool lapsed() const;
  // Whether we have seen it renewed lately. One that has not lapsed may only have outlasted an outage.
  [[nodiscard]] bool is_renewed(Instant now) const;
  // kNever while etcd does not answer.
  [[nodiscard]] Instant up_since(Instant now) const;
  // The record was current then.
  [[nodiscard]] Instant asked() const { return asked_; }
  [[nodiscard]] const std::string& trouble() const { return trouble_; }

 private:
  Record record_;
  std::optional<Instant> calling_since_;
  Instant next_read_ = kLongAgo;
  bool failing_ = true;
  Instant asked_ = kLongAgo;  // Of the latest call that was answered.
  Instant unchanged_since_ = kLongAgo;
  Instant renewed_ = kLongAgo;
  Instant up_since_ = kNever;
  std::string trouble_ = "no answer yet";
};

}  // namespace mixcast::standby
