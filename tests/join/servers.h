#pragma once

#include "origin/archive/edit_list.h"
#include "origin/failover/reserve.h"
#include "origin/join/stitcher.h"
#include "tests/support/footage.h"

namespace mixcast::testing {

// Servers that read one show and publish it in turn, each by the real splice, and the export of what they
// store.
class Servers {
 public:
  struct Export {
    Bytes stream;
    bool named = false;  // It has said that something is unproved, or lost.
    bool fails = false;  // A loss on the encoder's way only gets a warning.
    std::vector<Segment> clips;
  };

  // One that never publishes.
  void stand_by(std::vector<Cut> input) { keep(stamp(input)); }

  // It publishes until its input ends. So many of its predecessor's last segments have not reached it.
  void act(std::vector<Cut> input, std::size_t unheard = 0) {
    using Splice = standby::Reserve::Splice;
    standby::Reserve reserve;
    const auto heard = std::span{published_}.first(published_.size() - unheard);
    auto next = input.begin();
    stamp(input);
    const auto read = [&](Cut& cut, bool publishing = false) {
      reserve.align_timestamps(cut);
      reserve.add(cut, false, publishing);
    };
    for (const Segment& segment : heard) {
      for (; next != input.end() && next->born.time_since_epoch() < segment.born.time_since_epoch(); ++next)
        read(*next);
      reserve.note_published(segment);
      reserve.keep_tie(0s);
    }
    Splice splice = Splice::kNotYet;
    while ((splice = reserve.splice(0s, kLongAgo, false)) == Splice::kNotYet && next != input.end())
      read(*next++);
    if (!heard.empty()) keep({input.begin(), next});
    while (next != input.end()) read(*next++, true);
    std::vector<Cut> cuts;
    while (const auto cut = splice != Splice::kNotYet ? reserve.poll_cut() : std::nullopt)
      cuts.push_back(*cut);
    std::vector<Segment> run = with_sources(cuts, ++term_, reserve.spliced_after());
    const std::map<Splice, Joint> joints{{Splice::kExact, Joint::kExact},
                                         {Splice::kAtKeyframe, Joint::kLoose},
                                         {Splice::kLikely, Joint::kByClock},
                                         {Splice::kOtherEncoder, Joint::kByClock}};
    if (!heard.empty() && !run.empty()) run.front().joint = joints.at(splice);
    published_.insert(published_.end(), run.begin(), run.end());
  }

  // The only server that has acted was replaced after so many segments, and kept the rest as a spare.
  void depose_after(int segments) {
    spares_.emplace_back(published_.begin() + segments, published_.end());
    published_.resize(segments);
    for (Segment& cut : spares_.back()) cut.previous = 0;
  }

  // As on a new disk that has not been filled yet.
  void lack_start_of_spares(std::size_t kept) {
    for (auto& spare : spares_)
      spare.erase(spare.begin(),
                  spare.end() - std::min(std::ssize(spare), static_cast<std::ptrdiff_t>(kept)));
    for (auto& spare : spares_) {
      for (Segment& cut : spare) cut.previous = 0;
    }
    std::erase_if(spares_, [](const auto& spare) { return spare.empty(); });
  }
  void lack_segments(std::size_t first_segment, std::size_t count) {
    const auto first = published_.begin() + static_cast<std::ptrdiff_t>(first_segment);
    published_.erase(first, first + static_cast<std::ptrdiff_t>(count));
  }

  [[nodiscard]] const std::vector<Segment>& published() const { return published_; }

  [[nodiscard]] Export exported(joiner::Stamps stamps = joiner::Stamps::kAsRead) const {
    Editor editor;
    for (const std::vector<Segment>& spare : spares_) editor.add_kept(spare, false);
    for (const Segment& segment : published_) editor.add(segment);
    const EditList list = editor.finish();
    const auto read = [&](const Clip& clip) {
      const std::vector<Segment>& log = clip.stretch == 0 ? published_ : spares_[clip.stretch - 1];
      return cut_out(*std::ranges::lower_bound(log, clip.segment, {}, &Segment::id), clip);
    };
    Export result;
    joiner::Stitcher stitcher{stamps, read, [&](const Segment& clip) {
                                result.stream.insert(result.stream.end(), clip.media.begin(),
                                                     clip.media.end());
                                result.clips.push_back(clip);
                                return Result<>{};
                              }};
    for (std::size_t at = 0; at <= list.clips.size(); ++at) {
      for (const Fill& fill : std::ranges::equal_range(list.fills, at, {}, &Fill::before_clip))
        std::ignore = stitcher.add(fill.clip, read(fill.clip));
      std::ignore =
          at < list.clips.size() ? stitcher.add(list.clips[at], read(list.clips[at])) : stitcher.finish();
    }
    result.fails = !list.guesses.empty() || !stitcher.unproved().empty();
    result.named = result.fails || !list.input_gaps.empty() || !stitcher.losses().empty();
    return result;
  }

 private:
  std::span<const Cut> stamp(std::span<Cut> input) {
    for (TakeOffset source{TakeId{++takes_}}; Cut & cut : input)
      cut.source = std::exchange(source, source.plus(cut.size));
    return input;
  }
  static std::vector<Segment> with_sources(std::span<const Cut> cuts, Term term, SegmentId previous = 0) {
    std::vector<Segment> segments = numbered({cuts.begin(), cuts.end()}, term, previous);
    for (std::size_t i = 0; i < cuts.size(); ++i) segments[i].source = cuts[i].source;
    return segments;
  }
  void keep(std::span<const Cut> cuts) {
    if (!cuts.empty()) spares_.push_back(with_sources(cuts, 0));
  }

  std::vector<Segment> published_;
  std::vector<std::vector<Segment>> spares_;
  Term term_ = 0;
  std::uint64_t takes_ = 0;
};

}  // namespace mixcast::testing
