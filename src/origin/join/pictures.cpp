#include "origin/join/pictures.h"

#include <isa-l/crc64.h>

#include "media/skew.h"

namespace mixcast::joiner {
namespace {

constexpr std::int64_t kPacket = kTsPacketBytes;
constexpr std::int64_t kMostBeforeTables = 32 << 20;
// So many fit in the first TS packet, whatever else the muxer has put there.
constexpr std::size_t kOpeningBytes = 96;
constexpr std::size_t kAudioBytes = 160;

std::uint64_t digest_of(ByteView bytes, std::size_t most = SIZE_MAX, std::uint64_t seed = 0) {
  return crc64_ecma_refl(seed, bytes.data(), std::min(bytes.size(), most)) | 1;
}

void finish(std::vector<Picture>& pictures, const AccessUnit& unit) {
  const auto after =
      std::ranges::upper_bound(pictures, unit.pes_packet() * kPacket, {}, &Picture::video_begin);
  if (after == pictures.begin()) return;
  Picture& picture = after[-1];
  picture.damaged |= unit.damaged;
  picture.keyframe |= unit.keyframe;
  ByteView intact = unit.bytes;
  for (const Fragment& each : unit.fragments) {
    if (picture.resumes_at && each.packet * kPacket >= picture.video_begin + *picture.resumes_at)
      intact = intact.first(intact.size() - each.size);
  }
  // NAL unit by NAL unit, since a start code may have three bytes or four.
  for (ByteView rest = intact.subspan(slices_begin(intact)); !rest.empty();) {
    ByteView nal = rest.first(find_start_code(rest, 1).value_or(rest.size()));
    rest = rest.subspan(nal.size());
    while (!nal.empty() && nal.back() == 0) nal = nal.first(nal.size() - 1);
    if (nal.empty()) continue;
    if (picture.opening == 0) picture.opening = digest_of(nal, kOpeningBytes);
    picture.digest = digest_of(nal, SIZE_MAX, picture.digest);
    picture.coded_bytes += std::ssize(nal);
  }
}

struct Pace {
  std::int64_t usual = 0;
  std::int64_t longest = 0;
  bool steady = false;
};

Pace pace_of(std::span<const Picture> pictures) {
  if (pictures.size() < 2) return {};
  std::vector<std::int64_t> steps;
  for (std::size_t i = 1; i < pictures.size(); ++i) steps.push_back(pictures[i].dts - pictures[i - 1].dts);
  std::ranges::sort(steps);
  const std::int64_t usual = steps[steps.size() / 4];
  return {usual, steps.back(), 4 * steps[(steps.size() - 1) * 3 / 4] <= 5 * usual};
}

// A datagram that comes late, or twice, steps back in time for a few pictures. Those count as damage to the
// picture before, so that the shot goes on, and another take can stand in.
void absorb_strays(std::vector<Picture>& pictures) {
  constexpr std::ptrdiff_t kMostStrays = 16;
  const auto is_flawed = [](const Picture& each) { return each.damaged || each.lost_packets; };
  auto kept = pictures.begin();
  for (auto next = kept; next != pictures.end(); ++kept) {
    *kept = *next++;
    const auto limit = next + std::min(kMostStrays, pictures.end() - next);
    const auto later = std::find_if(next, limit, [&](const Picture& each) {
      return each.dts > kept->dts || each.dts < kept->dts - kLongestFrame || each.realigned ||
             each.reconnects;
    });
    if (later == next || later == limit || later->dts <= kept->dts || later->born - kept->born > 1s ||
        !is_flawed(*kept) || std::none_of(next, later, is_flawed))
      continue;
    kept->end = later[-1].end;
    kept->damaged = kept->lost_packets = kept->lacks_audio = true;
    next = later;
  }
  pictures.erase(kept, pictures.end());
}

}  // namespace

void PictureIndex::add(ByteView media, Duration born) {
  for (const TsPacket packet : ts_packets(media)) add_packet(packet, born);
  size_ += std::ssize(media);
  if (!pictures_.empty()) pictures_.back().end = size_;
  if (!is_guessing_) return;
  before_tables_.emplace_back(Bytes{media.begin(), media.end()}, born);
  if (reader_.tables().complete() || size_ >= kMostBeforeTables) settle_on(reader_.video_pid());
}

void PictureIndex::learn_from(const PictureIndex& other) {
  if (lacks_tables() && !other.is_guessing_ && other.reader_.tables().find(*guessed_pid_) != nullptr)
    settle_on(other.reader_.video_pid());
}

void PictureIndex::settle_on(std::optional<int> video_pid) {
  if (guessed_pid_ && video_pid && guessed_pid_ != video_pid) return read_again(*video_pid);
  is_guessing_ = false;
  before_tables_.clear();
}

// A stream of several programs may begin with another program's picture. Then the other videos are hidden
// from the reader until it has found the main one.
void PictureIndex::read_again(int video_pid) {
  PictureIndex index;
  index.is_guessing_ = false;
  bool found = false;
  for (auto& [media, born] : before_tables_) {
    for (std::size_t at = 0; !found && at + kPacket <= media.size(); at += kPacket) {
      const TsPacket packet{ByteView{media}.subspan(at, kPacket)};
      found = packet.pid() == video_pid && packet.starts_unit();
      if (!found && (packet.pes_stream().value_or(0) & 0xf0) == 0xe0)
        media[at + 1] = 0x1f, media[at + 2] = 0xff;
    }
    index.add(media, born);
  }
  *this = std::move(index);
}

void PictureIndex::forget_before(std::int64_t position) {
  pictures_.erase(pictures_.begin(), std::ranges::lower_bound(pictures_, position, {}, &Picture::end));
}

std::vector<Picture> PictureIndex::pictures() const {
  std::vector<Picture> all = pictures_;
  for (const AccessUnit& unit : StreamReader{reader_}.flush()) {
    if (unit.pid == reader_.video_pid()) finish(all, unit);
  }
  if (!remuxed_) absorb_strays(all);
  for (const auto& [pid, track] : others_) {
    if (all.empty() || !track.next_dts) continue;
    Picture& last = all.back();
    last.audio_end = std::max(last.audio_end, std::optional{ticks_between(last.dts, *track.next_dts)});
  }
  return all;
}

bool PictureIndex::skips_from(std::int64_t position) const {
  constexpr std::ptrdiff_t kCompared = 33;
  const auto first = std::ranges::lower_bound(pictures_, position, {}, &Picture::begin);
  const Pace pace = pace_of({first - std::min(kCompared, first - pictures_.begin()), first});
  return pace.steady && 2 * pace_of({first - 1, pictures_.end()}).longest > 3 * pace.usual;
}

void PictureIndex::add_packet(const TsPacket& packet, Duration born) {
  const PacketReading& reading = reader_.add(packet);
  const std::int64_t position = reading.index * kPacket;
  if (packet.pid() == kPatPid) {
    tables_ = tables_.value_or(position);
    pat_counter_ = packet.counter();
    remuxed_ = remuxed_ || reader_.tables().transport_stream_id() == kRemuxedStreamId;
  }
  if (reading.is_table) return;
  note_ending(packet, reading);
  if (packet.pid() != reader_.video_pid()) return add_other(packet, reading);
  if (!guessed_pid_) guessed_pid_ = packet.pid();
  if (packet.starts_unit()) pes_lead_ = tables_.value_or(position);
  if (!packet.payload().empty()) tables_.reset();
  if (remuxed_ && packet.announces_break()) {
    realigned_ = true;
    for (auto& [pid, track] : others_) track.next_dts.reset();
  }
  excuse_restart(packet);
  for (const AccessUnit& unit : reading.begun) begin_picture(unit, born);
  for (const AccessUnit& unit : reading.finished) finish(pictures_, unit);
  if (!packet.payload().empty()) resumed_.reset();
  if (begins_connection(packet) && !reading.begun.empty()) pictures_.back().reconnects = true;
  if (packet.random_access()) {
    note_keyframe(packet, reading);
  } else if (reading.follows_gap && !pictures_.empty()) {
    const bool is_before = !reading.begun.empty() && pictures_.size() > 1;
    pictures_.end()[is_before ? -2 : -1].lost_packets = true;
  }
}

void PictureIndex::note_ending(const TsPacket& packet, const PacketReading& reading) {
  using enum Picture::Ending;
  if (pictures_.empty() || packet.payload().empty() || reading.is_repeat ||
      reading.kind == ElementaryStream::Kind::kOther)
    return;
  Picture& picture = pictures_.back();
  if (std::exchange(follows_stuffing_, false) && !reading.follows_gap) picture.ending = kFollowed;
  if (packet.pid() != reader_.video_pid() || packet.starts_unit()) return;
  if (reading.follows_gap && !picture.resumes_at)
    picture.resumes_at = reading.index * kPacket - picture.video_begin;
  if (picture.resumes_at) return;
  if (picture.ending != kUnseen) {
    picture.ending = kSpoiled;
  } else if (is_stuffed(packet)) {
    picture.ending = kStuffed;
    follows_stuffing_ = true;
  }
}

// A new encoder begins with a keyframe. But in one restart of eight, the video's counter happens to go on.
void PictureIndex::note_keyframe(const TsPacket& video, const PacketReading& reading) {
  for (auto& [pid, track] : others_) {
    track.restarts |= reading.follows_gap;
    track.restarts_at_zero |= video.counter() == 0 && pat_counter_ == 0;
  }
}

// A new encoder's audio may come before its first picture.
void PictureIndex::excuse_restart(const TsPacket& video) {
  if (video.payload().empty() || !std::exchange(loss_may_be_restart_, false)) return;
  if (video.random_access() && video.counter() == 0 && !pictures_.empty())
    pictures_.back().lost_packets = false;
}

// The ingest begins all continuity counters at 0 for each connection. They may also both wrap at once.
bool PictureIndex::begins_connection(const TsPacket& video) {
  if (video.payload().empty()) return false;
  const auto [last_pat, last] = std::exchange(counters_, {pat_counter_, video.counter()});
  const bool go_on = (last == 15 || last == 0) && (last_pat == last || last_pat < 0);
  const bool has_tables = pes_lead_ < (reader_.packets() - 1) * kPacket;
  return remuxed_ && has_tables && counters_ == std::pair{0, 0} && !go_on;
}

void PictureIndex::add_other(const TsPacket& packet, const PacketReading& reading) {
  OtherTrack& track = others_[packet.pid()];
  if (packet.payload().empty()) return;
  const bool follows_loss = track.losses.follows_loss(packet);
  if (follows_loss) mark_lack_from(track.position);
  const bool counts_from_zero = packet.starts_unit() && packet.counter() == 0;
  track.restarts |= std::exchange(track.restarts_at_zero, false) && counts_from_zero;
  const bool restarts = std::exchange(track.restarts, false);
  if (restarts) track.next_dts.reset();
  if (!restarts && follows_loss && !pictures_.empty()) {
    const bool is_first = !std::exchange(pictures_.back().lost_packets, true);
    loss_may_be_restart_ = (is_first || loss_may_be_restart_) && counts_from_zero;
  }
  if (const auto dts = packet.dts(); dts && reading.kind != ElementaryStream::Kind::kOther) {
    if (std::abs(ticks_between(std::exchange(track.dts, dts).value_or(*dts), *dts)) > kLongestFrame)
      resumed_ = resumed_.value_or(reading.index * kPacket);
  }
  if (packet.starts_unit()) track.position = reading.index * kPacket;
  if (reading.kind != ElementaryStream::Kind::kAudio || pictures_.empty()) return;
  if (Picture& picture = pictures_.back(); picture.audio == 0 && packet.pes_stream()) {
    picture.audio = digest_of(packet.elementary_bytes(), kAudioBytes);
    picture.audio_lead = ticks_between(picture.dts, packet.dts().value_or(picture.dts));
  }
  // Audio that an encoder has dropped before its muxer shows only in the timestamps.
  if (reading.track == nullptr || reading.track->syntax() != ElementaryStream::Syntax::kAdts) return;
  for (const AccessUnit& unit : reading.finished) {
    const auto due = std::exchange(track.next_dts, unit.dts + unit.duration);
    const std::int64_t missing = ticks_between(due.value_or(unit.dts), unit.dts);
    if (4 * missing > 3 * unit.duration) mark_lack_from(track.unit_position);
    pictures_.back().lost_packets |= is_audio_loss(missing);
    track.unit_position = unit.pes_packet() * kPacket;
  }
}

// A stream can be cut only where a PES packet begins, so pictures that share one count as one.
void PictureIndex::begin_picture(const AccessUnit& unit, Duration born) {
  const std::int64_t position = unit.pes_packet() * kPacket;
  std::int64_t begin = std::min(pes_lead_, position);
  std::int64_t dts = unit.dts;
  if (!pictures_.empty()) {
    Picture& last = pictures_.back();
    dts = last.dts + ticks_between(last.dts, dts);
    if ((dts == last.dts && !realigned_) || position <= last.video_begin) return;
    if (resumed_ && std::abs(dts - last.dts) > kLongestFrame) begin = std::min(begin, *resumed_);
    last.end = begin;
  }
  pictures_.push_back({dts, born, begin, position, INT64_MAX});
  pictures_.back().realigned = std::exchange(realigned_, false);
  if (!unit.begins_pes())
    pictures_.back().carry =
        static_cast<int>(unit.first_packet() * kPacket - position) + unit.fragments.front().offset;
  // Audio may lie between the tables and their picture.
  pictures_.back().lacks_audio = last_lack_ >= begin;
}

void PictureIndex::mark_lack_from(std::int64_t position) {
  for (auto each = pictures_.rbegin(); each != pictures_.rend() && each->end > position; ++each)
    each->lacks_audio = true;
  if (!pictures_.empty()) pictures_.back().lacks_audio = true;
  last_lack_ = (reader_.packets() - 1) * kPacket;
}

std::vector<Shot> shots_of(std::span<const Picture> pictures) {
  const auto breaks = [](const Picture& one, const Picture& next) {
    return next.realigned || next.reconnects || next.dts < one.dts || next.dts - one.dts > kLongestFrame;
  };
  std::vector<Shot> shots;
  for (Shot rest = pictures; !rest.empty(); rest = rest.subspan(shots.back().size())) {
    // Where timestamps begin again with each round of a loop, a gap of just over a round looks like a skip.
    const std::int64_t step = rest.size() > 1 ? rest[1].dts - rest[0].dts : 0;
    const auto last = std::ranges::adjacent_find(rest, [&](const Picture& one, const Picture& next) {
      const std::int64_t ticks = next.dts - one.dts;
      // An encoder that has reconnected may happen to have the very next timestamp, but not the next counter.
      const bool skips = 2 * ticks > 3 * step || one.damaged;
      return breaks(one, next) || (skips && next.born - one.born > duration_of(ticks) + 900ms);
    });
    shots.emplace_back(rest.begin(), last == rest.end() ? last : last + 1);
  }
  return shots;
}

Found find_picture(Shot shot, std::int64_t dts) {
  const auto picture = std::ranges::lower_bound(shot, dts - kRounding, {}, &Picture::dts);
  return {static_cast<std::size_t>(picture - shot.begin()),
          picture != shot.end() && picture->dts <= dts + kRounding};
}

std::int64_t longest_step(Shot shot) {
  const Pace pace = pace_of(shot);
  return pace.steady ? pace.usual * 3 / 2 : pace.longest;
}

// A log may begin long before its first PMT, so the unit's own first NAL unit tells the codec.
std::size_t slices_begin(ByteView unit) {
  const auto is_wrapping = [&](bool hevc, std::size_t code) {
    const Nal::Role role = Nal{hevc, unit.subspan(code + kStartCodeBytes)}.role();
    return role != Nal::Role::kSlice && role != Nal::Role::kOther;
  };
  auto code = find_start_code(unit.first(std::min(unit.size(), kStartCodeBytes + 1)));
  if (!code) return 0;
  const bool hevc = is_wrapping(true, *code);
  while (code && is_wrapping(hevc, *code)) code = find_start_code(unit, *code + kStartCodeBytes);
  return code.value_or(0);
}

}  // namespace mixcast::joiner
