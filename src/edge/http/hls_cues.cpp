#include "edge/http/hls_cues.h"

#include <bitstream/mpeg/pes.h>
#include <fmt/chrono.h>
#include <isa-l/crc.h>

namespace mixcast {
namespace {

constexpr std::size_t kMostKnown = 256;
constexpr std::size_t kMostCueBytes = 4096;  // A longer tag stays in its chunk only.
// A cue that is further from the picture belongs to other timestamps. A break is remembered for its end.
constexpr Duration kLatest = 10s;
constexpr Duration kLongestBreak = 1h;

constexpr Duration from_ticks(std::int64_t ticks) { return Duration{1s} * ticks / kTsTicksPerSecond; }

// Equal bytes may stand for several moments.
std::string id_of(const Cue& cue, EventTime date) {
  return fmt::format("{}-{:08x}", date.time_since_epoch() / 1ms,
                     crc32_gzip_refl(0, cue.bytes.data(), cue.bytes.size()));
}

}  // namespace

std::string hls_date(EventTime time) {
  const std::int64_t ms = time.time_since_epoch() / 1ms;
  return fmt::format("{:%FT%T}.{:03}Z", fmt::gmtime(ms / 1000), ms % 1000);
}

void HlsCues::add(ByteView media) {
  tables_.observe(media);
  for (const TsPacket packet : ts_packets(media)) {
    const ElementaryStream* track = reader_.tables().find(packet.pid());
    if (track != nullptr && packet.pid() == reader_.video_pid() && packet.dts()) {
      note_picture(pes_get_pts(packet.payload().data()), *packet.dts());
      continue;
    }
    const bool is_cue = track != nullptr && carries_cues(*track);
    if (!is_cue && !reader_.tables().is_table(packet)) continue;
    for (const AccessUnit& unit : reader_.add(packet).finished) {
      auto cue = read_cue(unit);
      if (cue && cue->bytes.size() <= kMostCueBytes && untimed_.size() < kMostKnown)
        untimed_.push_back(std::move(*cue));
    }
    has_track_ = has_track_ || std::ranges::any_of(reader_.tables().streams(), carries_cues);
  }
}

void HlsCues::note_picture(std::int64_t pts, std::int64_t dts) {
  last_pts_ = pts;
  if (ticks_between(std::exchange(last_dts_, dts).value_or(dts), dts) < -kTsTicksPerSecond) {
    std::erase_if(known_, [](const Known& each) { return !each.date; });
    for (Known& each : known_) each.precedes_jump = true;
    // The same cue may come with the same continuity counter.
    reader_ = {};
    for (const Bytes tables = tables_.lacked_by({}); const TsPacket packet : ts_packets(tables))
      std::ignore = reader_.add(packet);
  }
  if (!first_pts_) first_pts_ = pts;
  for (Cue& cue : std::exchange(untimed_, {})) note(std::move(cue));
}

void HlsCues::note(Cue cue) {
  const std::int64_t time = cue.pts.value_or(last_pts_.value_or(0));
  if (cue.kind == Cue::Kind::kCancel) {
    std::erase_if(known_, [&](const Known& each) {
      return !each.date && each.kind < Cue::Kind::kCancel && each.event == cue.event;
    });
  }
  // SCTE-35 is sent several times, in case a packet is lost.
  const auto is_same = [&](const Known& each) {
    const Duration apart = abs(from_ticks(ticks_between(each.time, time)));
    return !each.precedes_jump && each.bytes == cue.bytes && (cue.pts ? apart == 0s : apart < kLatest);
  };
  if (std::ranges::any_of(known_, is_same)) return;
  if (known_.size() == kMostKnown) {
    const auto is_spent = [](const Known& each) { return each.date && each.kind != Cue::Kind::kOut; };
    const auto spent = std::ranges::find_if(known_, is_spent);
    known_.erase(spent != known_.end() ? spent : known_.begin());
  }
  known_.push_back({std::move(cue), time});
}

std::vector<DateRange> HlsCues::finish_chunk(EventTime date, Duration length) {
  if (!first_pts_) return {};
  const auto offset = [first = *first_pts_](const Known& cue) {
    return from_ticks(ticks_between(first, cue.time));
  };
  // One that is listed and lies ahead again is from before the timestamps began anew.
  std::erase_if(known_, [&](const Known& cue) {
    return cue.date ? offset(cue) > 0s || offset(cue) < -kLongestBreak : offset(cue) < -kLatest;
  });
  std::vector<DateRange> ranges;
  for (Known& cue : known_) {
    if (cue.date || offset(cue) >= length) continue;
    ranges.push_back(describe(cue, cue.date.emplace(date + offset(cue))));
    ranges.back().until = std::max(ranges.back().until, date);
  }
  return ranges;
}

DateRange HlsCues::describe(const Known& cue, EventTime date) {
  using enum Cue::Kind;
  const auto line = [&](const Cue& first, EventTime start, const std::string& attributes) {
    return fmt::format("#EXT-X-DATERANGE:ID=\"{}\",START-DATE=\"{}\",{}=0x{:02X}\n", id_of(first, start),
                       hls_date(start), attributes, fmt::join(cue.bytes, ""));
  };
  if (cue.kind == kId3) return {line(cue, date, "CLASS=\"org.id3\",DURATION=0,X-ID3"), date};
  if (cue.kind == kOut) {
    const Duration planned = from_ticks(cue.duration.value_or(0));
    const std::string plan = cue.duration ? fmt::format("PLANNED-DURATION={:.3f},", to_seconds(planned)) : "";
    return {line(cue, date, plan + "SCTE35-OUT"), date + planned};
  }
  if (cue.kind != kIn) return {line(cue, date, "SCTE35-CMD"), date};
  const auto out = std::find_if(known_.rbegin(), known_.rend(), [&](const Known& each) {
    return each.kind == kOut && each.event == cue.event && each.date && each.date <= date && !each.has_ended;
  });
  if (out == known_.rend()) return {line(cue, date, "SCTE35-IN"), date};
  out->has_ended = true;
  const EventTime start = out->date.value_or(date);
  return {line(*out, start, fmt::format("DURATION={:.3f},SCTE35-IN", to_seconds(date - start))), date};
}

}  // namespace mixcast
