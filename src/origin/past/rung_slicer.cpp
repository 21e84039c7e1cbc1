#include "origin/past/rung_slicer.h"

#include "media/latest_tables.h"

namespace mixcast::past {

RungSlicer::RungSlicer(std::vector<std::string> rung_names, std::vector<Segment> lead_in,
                       std::vector<Segment> segments)
    : splitter_(std::move(rung_names)), lead_in_(lead_in.size()) {
  const auto collect = [&](Instant now) {
    while (auto split = splitter_.poll(now)) splits_.push_back(std::move(*split));
  };
  for (auto* part : {&lead_in, &segments}) {
    for (Segment& segment : *part) {
      const Instant now{segment.born.time_since_epoch()};
      splitter_.add(now, std::move(segment));
      collect(now);
    }
  }
  collect(kNever);
}

std::vector<Segment> RungSlicer::versions_of(std::string_view rung) const {
  const std::size_t place = place_for(rung);
  std::vector<Segment> versions;
  LatestTables tables;
  for (std::size_t i = 0; i < splits_.size(); ++i) {
    const LadderSplitter::Split& split = splits_[i];
    const bool is_whole = split.versions.empty();
    const Bytes& media =
        is_whole ? split.segment.media : split.versions[place < split.versions.size() ? place : 0].media;
    Segment version{split.segment.id, split.segment.born,
                    is_whole ? split.segment.keyframe : split.switch_point};
    if (version.keyframe) version.media = tables.lacked_by(media);
    version.media.insert(version.media.end(), media.begin(), media.end());
    version.size = version.media.size();
    tables.observe(media);
    if (i >= lead_in_ && version.size > 0) versions.push_back(std::move(version));
  }
  return versions;
}

std::size_t RungSlicer::place_for(std::string_view rung) const {
  const Ladder& ladder = splitter_.ladder();
  const std::size_t wanted = find_rung(ladder, rung).value_or(kTopRung) - kTopRung;
  if (rung == kAudioRungName) return wanted;
  for (std::size_t place = wanted; place < ladder.size(); ++place) {
    if (is_playable(place)) return place;
  }
  for (std::size_t place = wanted; place > 0; --place) {
    if (is_playable(place - 1)) return place - 1;
  }
  return wanted;
}

// Whether that rung has video which goes on from the lead-in's, or begins with a keyframe.
bool RungSlicer::is_playable(std::size_t place) const {
  const auto has_video = [&](const LadderSplitter::Split& split) {
    return place < split.versions.size() && split.versions[place].has_video;
  };
  const std::span splits{splits_};
  if (std::ranges::none_of(splits.subspan(lead_in_), has_video)) return false;
  if (std::ranges::any_of(splits.first(lead_in_), has_video)) return true;
  StreamReader reader;
  for (const LadderSplitter::Split& split : splits) {
    if (place >= split.versions.size()) continue;
    for (const TsPacket packet : ts_packets(split.versions[place].media)) {
      const PacketReading& reading = reader.add(packet);
      if (reading.is_video && !reading.judged.empty()) return reading.judged.front().keyframe;
    }
  }
  return false;
}

}  // namespace mixcast::past
