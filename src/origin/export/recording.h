#pragma once

#include <set>
#include <string>

#include "origin/archive/archive_reader.h"
#include "origin/archive/evidence.h"
#include "origin/archive/kept/files.h"
#include "origin/export/clip_reader.h"
#include "origin/export/excerpt.h"
#include "origin/join/stitcher.h"

namespace mixcast {

// What an export takes from an archive: every published moment of an excerpt once, as the edit list says, and
// the kept input that was never published.
class Recording {
 public:
  // It reads through the archive, or what scope_of() its event says. What an origin adds later is not part of
  // the recording.
  static Result<Recording> open(const Path& folder, const Excerpt& excerpt = {},
                                const std::stop_token& stop = {});

  // Visits each clip as a segment of its own. It fails only if `visit` does: damage is added to the holes.
  Result<> play(const SegmentVisitor& visit, joiner::Stamps stamps = joiner::Stamps::kAsRead);

  [[nodiscard]] std::span<const Clip> clips() const { return clips_; }
  // In the organizer's words: what is missing, or may be.
  [[nodiscard]] const std::set<std::string>& holes() const { return holes_; }
  // Likewise, if nothing proves that the recording reaches the end of what was published.
  [[nodiscard]] const std::optional<std::string>& open_end() const { return open_end_; }
  // Both of those.
  [[nodiscard]] std::vector<std::string> missing() const;
  // In the same words, if a partner has not been heard for a part of it. After play(), the export succeeds
  // just if there is neither this nor anything missing.
  [[nodiscard]] const std::optional<std::string>& unheard() const { return unheard_; }
  // What the organizer should know, though nothing that was asked for is known to be missing.
  [[nodiscard]] const std::vector<std::string>& remarks() const { return remarks_; }
  // After play(): where video had been lost before the origin got it. That is no hole in what was published.
  [[nodiscard]] const std::set<EventTime>& input_gaps() const { return input_gaps_; }
  // Of all that was read.
  [[nodiscard]] const std::vector<Event>& events() const { return events_; }
  // As in the edit list.
  [[nodiscard]] const std::vector<SegmentRange>& replaced() const { return replaced_; }

 private:
  explicit Recording(Path folder) : folder_(std::move(folder)) {}

  // Returns the first cut of each stretch.
  std::map<std::size_t, Held::Edge> read_spares(const Scope& scope, bool is_verbatim, Editor& editor,
                                                const std::stop_token& stop);
  void choose(const EditList& list, const ClipRange& range);
  void name_input_beside(const Excerpt& excerpt, const EditList& list, const ClipRange& range,
                         const Catalog& catalog);
  void name_overrun(const Catalog& catalog);
  Result<> judge(const Excerpt& excerpt, const EditList& list, const ClipRange& range,
                 const Catalog& catalog);
  Result<> judge_opening(const std::set<Doubt>& doubts, const Claim& opening, const EditList& list,
                         const Catalog& catalog);
  void judge_partners(const ClipRange& range, const Catalog& catalog, const Evidence& evidence);
  void judge_end(const Excerpt& excerpt, const EditList& list, const ClipRange& range, const Catalog& catalog,
                 const Evidence& evidence);
  void note_damage_in(const ClipRange& range, const EditList& list, const Catalog& catalog,
                      SegmentRange read);
  void note_damage(SegmentRange range);

  Path folder_;
  std::vector<Clip> clips_;
  std::vector<Clip> playlist_;  // With the spares' clips among those.
  std::size_t live_clips_ =
      0;  // So many at its end are of spares that a running server may publish and remove.
  ClipReader reader_{folder_};
  std::vector<KeptLoss> spare_losses_;
  std::set<std::string> holes_;
  std::map<std::string, Guess> guesses_;  // The holes that are only seams without a proof.
  std::optional<std::string> open_end_;
  std::optional<std::string> unheard_;
  std::vector<std::string> remarks_;
  std::set<EventTime> input_gaps_;
  std::vector<Event> events_;
  std::vector<SegmentRange> replaced_;
  std::vector<Seam> seams_;
};

// Removes the oldest segments, and keeps the numbers of the events that are left.
Result<> prune_recording(const Path& folder, std::uint64_t keep_bytes);

// Visits every stored segment, and returns which published ones are known to be missing, in the organizer's
// words.
Result<std::set<std::string>> list_segments(const Path& folder, const SegmentVisitor& visit);

}  // namespace mixcast
