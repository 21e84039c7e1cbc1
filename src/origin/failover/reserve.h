#pragma once

#include <deque>
#include <functional>
#include <map>
#include <optional>

#include "base/segment.h"
#include "media/continuity.h"
#include "origin/archive/catalog.h"
#include "origin/join/tie.h"

namespace mixcast::standby {

// A member's recent input, and the last segments that anyone has published. A takeover *splices* them, so
// that the stream goes on with no frame missing and none twice.
//
// With a tie between the two (origin/join/tie.h), the splice is at the byte where the published stream ends.
// A standby keeps its tie current, so that it holds through a still or a loop. Of several versions, the one
// that has come furthest counts. Where our input lacks that picture, or is another encoder's, the splice is
// at its next keyframe.
//
// Each RTMP connection may count its timestamps from its own start. Players stop until the next keyframe
// where timestamps leap, so a standby with such an input moves them to the published stream's as soon as it
// has a tie.
//
// It owns no socket, clock or thread.
class Reserve {
 public:
  enum class Splice {
    kNotYet,  // Our input is behind, or has no such keyframe yet.
    kExact,
    kLikely,        // At the next packet too, but nothing proves the tie, as when both have only had a still.
    kAtKeyframe,    // Our input has a gap there, or nothing is known to have been published.
    kOtherEncoder,  // At a keyframe too. Our input ran beside the published stream, and shares no frame with
                    // it.
  };

  // For each cut as it is read, before it is recorded or added.
  void align_timestamps(Cut& cut);
  // It keeps the last two minutes, also of what has been polled. Returns whether frames are missing before
  // the cut or, with `by_packets`, anything at all. While we are `publishing`, no cut is too old to be
  // polled.
  bool add(Cut cut, bool by_packets = false, bool publishing = false);
  void forget_input();
  // Ours or a partner's, in any order. Returns whether it has the highest number so far.
  bool note_published(const Segment& segment);
  // No input is tied to the segments of an event for which `has_ended` holds, however alike they are.
  void part_from(const std::function<bool(EventId)>& has_ended);

  // For a standby to call as often as it likes. `offset` is the event clock less ours.
  void keep_tie(Duration offset);
  // Whether a takeover would have been exact when keep_tie() last looked.
  [[nodiscard]] bool is_tied() const { return is_tied_; }

  // Moves next() to the first input that has not been published, which may lie before cuts that were polled.
  // `offset` is the event clock less ours. Without any segment to go by, the stream is taken to have got as
  // far as `fallback`. `same_run`: our numbers will go on from last_published(), so only its version counts.
  [[nodiscard]] Splice splice(Duration offset, Instant fallback, bool same_run);
  // After an exact splice: puts about that much of the published segments before it, cut just as they were,
  // if our input has the very same bytes.
  void step_back(Duration by);
  [[nodiscard]] std::optional<Cut> poll_cut();
  // Whether the published stream has gone on beyond all of our input.
  [[nodiscard]] bool is_outrun(Duration offset) const;

  [[nodiscard]] const Cut* next() const {
    return lead_ ? &*lead_ : next_ < cuts_.size() ? &cuts_[next_].cut : nullptr;
  }
  // Its birth, or when it is to be expected if the input goes on.
  [[nodiscard]] Instant next_keyframe_after(Instant time) const;
  // The longest of late.
  [[nodiscard]] Duration keyframe_interval() const;
  [[nodiscard]] Instant oldest_birth() const { return cuts_.empty() ? kNever : cuts_.front().cut.born; }
  // The one with the highest number.
  [[nodiscard]] const Segment* last_published() const {
    return published_.empty() ? nullptr : &published_.rbegin()->second;
  }
  // The segment that the last splice goes on from, or 0.
  [[nodiscard]] SegmentId spliced_after() const { return spliced_after_; }

 private:
  struct Held {
    Cut cut;
    std::int64_t position = 0;  // In the index.
  };
  // How much of our input a published version covers.
  struct Reach {
    std::int64_t position = 0;
    Splice splice = Splice::kAtKeyframe;
    SegmentId segment = 0;
    Bytes lead;
  };
  // The last seconds of a published version.
  struct Version {
    Bytes media;
    std::deque<std::vector<joiner::Picture>> runs;
    std::vector<joiner::Side> shots;
  };
  // How a published shot lies on one of ours.
  struct Fit {
    joiner::Shot theirs;
    joiner::Shot ours;
    std::int64_t offset = 0;
    std::optional<joiner::Tie> tie;  // Without one, only the timestamps suggest which comes first.
  };

  // Any other input is published byte for byte.
  [[nodiscard]] bool comes_by_rtmp() const { return tables_.transport_stream_id() == kRemuxedStreamId; }
  [[nodiscard]] const Segment* before(const Segment& segment) const;
  [[nodiscard]] std::vector<const Segment*> ends_of_versions() const;
  [[nodiscard]] Version version_until(const Segment& last, Duration offset) const;
  [[nodiscard]] std::vector<Fit> fit(const Version& theirs, std::span<const joiner::Picture> ours) const;
  [[nodiscard]] std::optional<Reach> reach_by_tie(const Version& theirs, const Fit& fit) const;
  [[nodiscard]] std::int64_t reach_by_timestamps(std::span<const Fit> fits, joiner::Shot last) const;
  [[nodiscard]] Reach reach_of(const Segment& last, Duration offset) const;
  [[nodiscard]] std::int64_t first_born_after(Instant time) const;
  [[nodiscard]] Bytes input_between(std::int64_t from, std::int64_t to) const;
  void split_at(std::int64_t position);

  std::deque<Held> cuts_;
  std::size_t next_ = 0;
  std::optional<Cut> lead_;  // It comes before that cut: see origin/join/resume.h.
  joiner::PictureIndex index_;
  std::optional<joiner::Tie> tie_;  // The latest that was proved.
  bool is_tied_ = false;
  std::int64_t shift_ = 0;       // Of our input's timestamps, in ticks.
  std::int64_t correction_ = 0;  // To that, from the next picture on.
  ProgramTables tables_;
  EventTime tie_sought_ = EventTime::min();
  Continuity continuity_;
  std::map<SegmentId, Segment> published_;
  EventTime latest_birth_ = EventTime::min();  // Among those.
  SegmentId spliced_after_ = 0;
};

}  // namespace mixcast::standby
