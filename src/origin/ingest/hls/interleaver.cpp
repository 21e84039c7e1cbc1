#include "origin/ingest/hls/interleaver.h"

namespace mixcast::ingest::hls {
namespace {

using Kind = ElementaryStream::Kind;

constexpr Duration kLeadOfAudio = 50ms;  // So it rides with the picture before it.
constexpr Duration kMostSkew = 4s;       // Of a frame beyond its segment.
constexpr Duration kUneven = 200ms;      // The tracks' segments do not end at quite the same moment.
constexpr Duration kMostOverlap = 1s;    // Of two parts.
constexpr Duration kCostOfACrash = 400ms;
constexpr Duration kPatienceAtStart = 10s;
constexpr Duration kMostAhead = 1min;
constexpr Duration kMostHeld = 3min;
constexpr std::size_t kPartsKept = 8;

std::uint8_t pes_stream_of(const ElementaryStream& stream) {
  constexpr int kPrivateData = 0x06;
  constexpr int kFirstPrivateType = 0x80;
  if (stream.kind() == Kind::kVideo) return PesPacket::kVideoStream;
  const bool is_mpeg_audio =
      stream.kind() == Kind::kAudio && stream.type != kPrivateData && stream.type < kFirstPrivateType;
  return is_mpeg_audio ? PesPacket::kAudioStream : PesPacket::kPrivateStream;
}

void drop_recorded(std::vector<Frame>& frames, const std::map<int, std::int64_t>& last_dts) {
  for (const auto& last : last_dts) {
    const auto is_own = [&](const Frame& frame) { return frame.stream.pid == last.first; };
    const auto end = std::find_if(frames.rbegin(), frames.rend(), [&](const Frame& frame) {
                       return is_own(frame) && frame.unit.dts == last.second;
                     }).base();
    frames.erase(std::remove_if(frames.begin(), end, is_own), end);
  }
}

// The origin begins each stream at one.
Duration time_to_keyframe(const std::vector<Frame>& frames) {
  std::int64_t ticks = 0;
  for (const Frame& frame : frames) {
    if (frame.unit.keyframe) break;
    if (frame.stream.kind() == Kind::kVideo) ticks += frame.unit.duration;
  }
  return Duration{1s} * ticks / kTsTicksPerSecond;
}

}  // namespace

Interleaver::Interleaver(const Lineup& lineup)
    : variants_(lineup.rung_names().size()), programs_(lineup), held_(lineup.tracks.size()) {
  for (std::size_t track = 0; track < lineup.tracks.size(); ++track) readers_.emplace_back(lineup, track);
}

Result<> Interleaver::add(Instant now, Download download) {
  std::vector<Frame> frames = readers_[download.track].read(download);
  const auto first =
      std::ranges::min_element(frames, {}, [](const Frame& frame) { return frame.stream.kind(); });
  Held& segment = held_[download.track].emplace_back(Held{{download.content, download.recorded}});
  if (first == frames.end() || first->stream.kind() == Kind::kOther) {
    let_go(download.track);
    return download.duration <= kUneven ? Result<>{} : fail("it has neither pictures nor sound");
  }
  const Timetable::Anchor anchor = timetable_.place(now, download, first->unit.dts);
  const auto is_silent = [&](const auto& each) { return now > each.second + longest_silence(); };
  if (std::ranges::all_of(heard_, is_silent)) flows_since_ = now;
  heard_[download.track] = now;
  target_ = download.target;
  first_heard_ = std::min(first_heard_, now);
  drop_recorded(frames, download.recorded);
  const bool cuts_a_hole = download.resumes && time_to_keyframe(frames) > kCostOfACrash;
  enqueue(std::move(frames), anchor, download.duration, segment);
  let_go(download.track);
  return cuts_a_hole ? fail("after the restart, its pictures cannot be shown before a keyframe") : Result<>{};
}

void Interleaver::enqueue(std::vector<Frame> frames, const Timetable::Anchor& anchor, Duration duration,
                          Held& segment) {
  segment.waiting = frames.size();
  const Instant beginning = beginning_of(anchor);
  Instant due = anchor.at;
  for (Frame& frame : frames) {
    // Data goes where it stood, since its timestamps may lie anywhere.
    if (const Kind kind = frame.stream.kind(); kind != Kind::kOther) {
      due = std::clamp(anchor.due(frame.unit.dts), anchor.at - kMostSkew, anchor.at + duration + kMostSkew);
      due -= kind == Kind::kAudio ? kLeadOfAudio : 0ms;
    }
    const auto [latest, is_new] = latest_.try_emplace({frame.track, frame.stream.pid}, Latest{due});
    if (is_new && (frame.track == 0 || !sounds_.contains(frame.stream.pid))) describe(frame.stream);
    if (frame.stream.kind() == Kind::kAudio)
      sounds_.try_emplace(frame.stream.pid, frame.track < variants_ ? 0 : frame.track);
    latest->second = {std::max({latest->second.due, due, beginning}), anchor.part};
    const Turn turn{latest->second.due, frame.stream.pid, frame.track};
    frames_.emplace(turn, Waiting{std::move(frame), &segment});
  }
}

void Interleaver::let_go(std::size_t track) {
  while (!held_[track].empty() && held_[track].front().waiting == 0) held_[track].pop_front();
}

std::vector<Begun> Interleaver::begun(std::size_t track) const {
  std::vector<Begun> begun;
  for (const Held& each : held_[track]) {
    if (!each.out.last_dts.empty()) begun.push_back(each.out);
  }
  return begun;
}

Instant Interleaver::beginning_of(const Timetable::Anchor& anchor) {
  if (!beginnings_.contains(anchor.part) && beginnings_.size() >= kPartsKept)
    beginnings_.erase(beginnings_.begin());
  const auto [beginning, is_new] = beginnings_.try_emplace(anchor.part, kLongAgo);
  for (const auto& [stream, latest] : latest_) {
    if (is_new && latest.part < anchor.part && latest.due < anchor.at + kMostOverlap)
      beginning->second = std::max({beginning->second, latest.due + 1us, anchor.at});
  }
  return beginning->second;
}

bool Interleaver::is_full() const {
  return !is_empty() && frames_.rbegin()->first.due - frames_.begin()->first.due > kMostHeld;
}

Instant Interleaver::next_wakeup() const {
  if (frames_.empty()) return kNever;
  const Instant due = frames_.begin()->first.due;
  Instant wakeup = due - advance() - kMostAhead;
  for (std::size_t track = 0; track < readers_.size(); ++track) {
    const Instant end = timetable_.end_of(track).value_or(kLongAgo);
    if (due + kUneven < end) continue;
    wakeup = std::max(wakeup, due - advance());
    if (due < end + kUneven) continue;
    wakeup =
        std::max(wakeup, heard_.contains(track) ? std::max(heard_.at(track), flows_since_) + longest_silence()
                                                : first_heard_ + kPatienceAtStart);
  }
  return wakeup;
}

std::vector<Muxer::Paced> Interleaver::poll(Instant now) {
  std::vector<Paced> out;
  for (; !frames_.empty() && next_wakeup() <= now; frames_.erase(frames_.begin())) {
    const Turn& turn = frames_.begin()->first;
    auto& [frame, segment] = frames_.begin()->second;
    segment->out.last_dts[turn.pid] = frame.unit.dts;
    --segment->waiting;
    let_go(turn.track);
    Bytes packets;
    if (frame.stream.kind() != Kind::kAudio) {
      write(packets, frame);
    } else {
      // At a stop, the highest variant's own segment may yet come after the next start.
      for (const Frame& heard : sounds_.at(turn.pid).pass(turn.due, std::move(frame), now != kNever))
        write(packets, heard);
    }
    if (!packets.empty()) out.push_back({turn.due - advance(), std::move(packets)});
  }
  return out;
}

std::vector<Muxer::Paced> Interleaver::flush(Instant /*now*/) { return poll(kNever); }

void Interleaver::describe(const ElementaryStream& stream) {
  stream.kind() == Kind::kVideo ? programs_.set_video_type(stream.type) : programs_.set_shared(stream);
}

void Interleaver::write(Bytes& out, const Frame& frame) {
  const ElementaryStream& stream = frame.stream;
  const AccessUnit& unit = frame.unit;
  describe(stream);
  if (stream.syntax() == ElementaryStream::Syntax::kSections)
    return programs_.add_section(out, stream.pid, unit.bytes);
  const bool is_video = stream.kind() == Kind::kVideo;
  programs_.add_pes(out, stream.pid,
                    {.stream = pes_stream_of(stream),
                     .label = {PesBuffer::Stamps{unit.pts, unit.dts}, is_video && unit.keyframe},
                     .payload = unit.bytes,
                     .pcr = is_video ? std::optional{unit.dts} : std::nullopt,
                     .aligned = true});
  if (frame.lacks_packets) programs_.skip_packet(stream.pid);
}

}  // namespace mixcast::ingest::hls
