#pragma once

#include "origin/archive/ledger.h"

// A primary that is cut off goes on storing for its event, while its partner ends that and begins others.
// docs/spec/events.md says how that video is dealt out afterwards.
namespace mixcast {

// Whether the organizer has ended that video's event, and the archive has yet to say where.
[[nodiscard]] bool lacks_ordered_end(const Catalog::Entry& video, const Ledger& ledger,
                                     const Catalog& catalog);

// Stores in an archive what the ledger proves of such video: where its events end, and where the next begin.
class MissedEnds {
 public:
  explicit MissedEnds(Path data) : data_(std::move(data)) {}

  // Stores one such fact, if any is due, and the catalog is then out of date. `is_level`: the disk has all
  // that the partners have.
  Result<bool> store_next(const Ledger& ledger, const Catalog& catalog, bool is_level);

 private:
  Result<bool> split(const StoredRun& run, const Ledger& ledger, const Catalog& catalog);
  Result<bool> end(const Catalog::Entry& video, EventTime ordered, const Catalog& catalog);

  Path data_;
  // Searches that have found nothing: a run's last segment, an event's opening, and whether any input would
  // do.
  std::set<std::tuple<SegmentId, EventTime, bool>> fruitless_;
};

}  // namespace mixcast
