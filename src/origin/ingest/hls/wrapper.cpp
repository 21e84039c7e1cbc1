#include "origin/ingest/hls/wrapper.h"

#include <sodium.h>

#include "base/crypto/crypto.h"
#include "media/cargo.h"
#include "origin/ingest/hls/blank_video.h"
#include "origin/ingest/stage.h"

namespace mixcast::ingest::hls {
namespace {

using namespace cargo;

constexpr int kFramesPerKeyframe = 12;  // A viewer starts, changes rung and recovers only there.
constexpr double kPace = 1.1;           // Times real time.
constexpr double kHurriedPace = 1.5;    // While another segment waits.
constexpr Duration kShortestSpread = 200ms;
// A failover joins two servers' pictures by their time. A standby that is behind then repeats some cargo,
// and one that is ahead would leave some out.
constexpr Duration kLagOfSpares = 1s;
constexpr std::size_t kMostNoticesRepeated = 3;
constexpr std::size_t kMostWaiting = 32;
constexpr std::size_t kAddressesKept = 8;
constexpr std::size_t kLongestName = 1000;
constexpr std::uint8_t kEveryRung = 0xff;

void append(Bytes& out, ByteView bytes) { out.insert(out.end(), bytes.begin(), bytes.end()); }

std::array<std::uint8_t, 32> sha256_of(ByteView bytes) {
  std::array<std::uint8_t, 32> digest{};
  crypto_hash_sha256(digest.data(), bytes.data(), bytes.size());
  return digest;
}

Bytes record_of(Record kind, std::size_t size, const auto& fill) {
  Bytes record(5 + size);
  Writer writer{record};
  writer.u8(kind);
  writer.u32(size);
  fill(writer);
  return record;
}

}  // namespace

Wrapper::Wrapper(Instant now, EventTime clock, Lineup lineup)
    : lineup_(std::move(lineup)),
      programs_(lineup_, Rungs::kCarried),
      queues_(lineup_.tracks.size()),
      zero_(now - clock.time_since_epoch()),
      frame_((now - zero_) / kFramePeriod) {
  randombytes_buf(run_.data(), run_.size());
}

Result<> Wrapper::add(Instant now, Download download) {
  if (download.bytes.empty()) return {};
  const std::size_t track = download.track;
  const Place place = place_of(download, lineup_.tracks[track]);
  const auto sha256 = sha256_of(download.bytes);
  if (lineup_.tracks[track].has_twin) untie(track);
  const bool is_named_by_query =
      lineup_.tracks[track].has_rivals && std::ranges::any_of(place.query, [&](const std::string& pair) {
        return may_name_the_track(pair, track);
      });
  if (is_named_by_query && !queues_[track].latest.empty()) tell_of_doubt(track);
  // The first that differs keeps its place, so that loaders see two claims to one address and follow neither.
  const bool is_tied =
      !queues_[track].is_untied && !is_named_by_query && download.name.size() <= kLongestName;
  note_carried(track, {place.folders + download.name, download.url, place.query, sha256});
  download.name.resize(std::min(download.name.size(), kLongestName));
  const Instant due = download.is_spare ? now + kLagOfSpares : now;
  queues_[track].waiting.push_back({std::move(download), due, sha256, is_tied ? record_for(place) : Bytes{}});
  return {};
}

// An address may hold a secret, so viewers get only digests.
Bytes Wrapper::record_for(const Place& place) const {
  return record_of(kPlace, 2 * kIdBytes, [&](Writer& writer) {
    crypto_shorthash(writer.reserve(crypto_shorthash_BYTES).data(), bytes_of(place.root).data(),
                     place.root.size(), run_.data());
    writer.bytes(ByteView{sha256_of(bytes_of(place.folders))}.first(kIdBytes));
  });
}

// A signature changes with each segment, and a session's token is in the other tracks too.
bool Wrapper::may_name_the_track(const std::string& pair, std::size_t track) const {
  const auto has_it = [&](const Carried& carried) { return std::ranges::count(carried.query, pair) > 0; };
  const Queue& own = queues_[track];
  return (own.latest.empty() || has_it(own.latest.back())) &&
         std::ranges::none_of(queues_, [&](const Queue& queue) {
           return &queue != &own && std::ranges::any_of(queue.latest, has_it);
         });
}

void Wrapper::note_carried(std::size_t track, Carried carried) {
  const auto clashes = [&](const Carried& other) {
    return other.tail == carried.tail && other.url != carried.url && other.sha256 != carried.sha256;
  };
  for (std::size_t other = 0; other < queues_.size(); ++other) {
    if (other == track || std::ranges::none_of(queues_[other].latest, clashes)) continue;
    untie(other);
    untie(track);
  }
  std::deque<Carried>& latest = queues_[track].latest;
  latest.push_back(std::move(carried));
  if (latest.size() > kAddressesKept) latest.pop_front();
}

void Wrapper::untie(std::size_t track) {
  queues_[track].is_untied = true;
  tell_of_doubt(track);
}

void Wrapper::tell_of_doubt(std::size_t track) {
  if (std::exchange(queues_[track].is_told, true)) return;
  const Track& own = lineup_.tracks[track];
  tell(fmt::format("players take {} from the CDN, since its addresses are too like those of another playlist",
                   own.is_variant() ? "the variant " + own.rung_name : "the audio"));
}

bool Wrapper::is_full() const {
  return std::ranges::any_of(queues_,
                             [](const Queue& queue) { return queue.waiting.size() >= kMostWaiting; });
}

bool Wrapper::has_cargo() const {
  return !std::ranges::all_of(queues_, [](const Queue& queue) { return queue.waiting.empty(); });
}

std::vector<Muxer::Paced> Wrapper::poll(Instant now) {
  if (now < next_wakeup()) return {};
  // Frames that a pause has cost are left out, and their cargo goes later.
  const bool has_paused = now - next_wakeup() > kFramesPerKeyframe * kFramePeriod;
  frame_ = has_paused ? (now - zero_) / kFramePeriod : frame_ + 1;
  // H.264 allows no two keyframes in a row with the same header.
  const bool is_due = frame_ % kFramesPerKeyframe == 0 && since_keyframe_ != 0;
  since_keyframe_ = has_paused || is_due ? 0 : since_keyframe_.value_or(-1) + 1;
  const bool is_keyframe = since_keyframe_ == 0;

  had_cargo_ = has_cargo();
  Bytes shared = take_notices(now, is_keyframe);
  for (std::size_t track = 0; track < queues_.size(); ++track) {
    if (!lineup_.tracks[track].is_variant()) append(shared, take_parts(now, queues_[track]));
  }
  const std::int64_t stamp = frame_ * (kTsTicksPerSecond * kFramePeriod / 1s) % (std::int64_t{1} << 33);
  Bytes out;
  for (std::size_t track = 0; track < queues_.size() && lineup_.tracks[track].is_variant(); ++track) {
    Bytes cargo = record_of(kRung, 1, [&](Writer& writer) { writer.u8(track); });
    append(cargo, shared);
    append(cargo, take_parts(now, queues_[track]));
    const Bytes picture = blank_picture(lineup_.tracks[track].height, *since_keyframe_, cargo);
    programs_.add_pes(out, Programs::video_pid(track),
                      {.stream = PesPacket::kVideoStream,
                       .label = {PesBuffer::Stamps{stamp, stamp}, is_keyframe},
                       .payload = picture,
                       .pcr = stamp,
                       .aligned = true});
  }
  return {{.packets = std::move(out)}};
}

// The pictures run ahead of the clock, so none is larger than usual.
std::vector<Muxer::Paced> Wrapper::flush(Instant now) {
  std::vector<Paced> pictures = poll(now);
  while (!is_empty()) pictures.push_back(std::move(poll(next_wakeup()).front()));
  return pictures;
}

Bytes Wrapper::notice_of(const Parcel& parcel) const {
  const Download& download = parcel.download;
  Bytes records = record_of(kNotice, 39 + download.name.size(), [&](Writer& writer) {
    writer.bytes(parcel.sha256);
    writer.u32(download.bytes.size());
    writer.u8(download.track);
    writer.u8(lineup_.tracks[download.track].is_variant() ? download.track : kEveryRung);
    writer.u8(std::min<std::size_t>(download.listed, UINT8_MAX));
    std::ranges::copy(download.name, writer.reserve(download.name.size()).begin());
  });
  append(records, parcel.place);
  return records;
}

Bytes Wrapper::take_notices(Instant now, bool repeats) {
  Bytes notices;
  for (Queue& queue : queues_) {
    if (repeats) append(notices, queue.last_notice);
    for (std::size_t place = 1; Parcel & parcel : queue.waiting) {
      if (now < parcel.due) break;
      if (!std::exchange(parcel.is_announced, true) || (repeats && place < kMostNoticesRepeated))
        append(notices, notice_of(parcel));
      ++place;
    }
  }
  return notices;
}

Bytes Wrapper::take_parts(Instant now, Queue& queue) {
  if (queue.waiting.empty() || now < queue.waiting.front().due) return {};
  Parcel& parcel = queue.waiting.front();
  const ByteView all = parcel.download.bytes;
  const bool hurries = queue.waiting.size() > 1 && now >= queue.waiting[1].due;
  const double share = (hurries ? kHurriedPace : kPace) * to_seconds(kFramePeriod) /
                       to_seconds(std::max(parcel.download.duration, kShortestSpread));
  const ByteView part = all.subspan(
      parcel.sent, std::min(all.size() - parcel.sent,
                            1 + static_cast<std::size_t>(share * static_cast<double>(all.size()))));
  Bytes record = record_of(kPart, kIdBytes + 4 + part.size(), [&](Writer& writer) {
    writer.bytes(ByteView{parcel.sha256}.first(kIdBytes));
    writer.u32(parcel.sent);
    writer.bytes(part);
  });
  parcel.sent += part.size();
  if (parcel.sent < all.size()) return record;
  queue.last_notice = notice_of(parcel);
  queue.waiting.pop_front();
  return record;
}

}  // namespace mixcast::ingest::hls
