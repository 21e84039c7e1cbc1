#include "origin/ingest/picture_joiner.h"

#include <algorithm>
#include <utility>

#include "origin/ingest/rtmp_chunks.h"

namespace mixcast::ingest {
namespace {

using Role = Nal::Role;

constexpr std::size_t kMaxPictureBytes = 32 << 20;

void append(Bytes& out, ByteView bytes) { out.insert(out.end(), bytes.begin(), bytes.end()); }

void append_nal(Bytes& out, ByteView nal) {
  append_big_endian(out, 1, 4);
  append(out, nal);
}

bool is_parameter_set(const Nal& nal) { return nal.role() != Role::kSlice && nal.header(); }

// Filler, the end of a sequence, and in HEVC a suffix SEI, follow their picture.
bool is_suffix(const Nal& nal) {
  const int type = nal.hevc ? nal.bytes[0] >> 1 & 0x3f : nal.bytes[0] & 0x1f;
  return nal.hevc ? type >= 36 && type <= 40 && type != 39 : type >= 10 && type <= 12;
}

}  // namespace

bool PictureJoiner::add(std::int64_t dts_ms, const FlvPacket& packet, TsMuxer& out) {
  track_ = packet.track;
  if (const bool hevc = packet.codec == TsMuxer::Codec::kHevc; std::exchange(hevc_, hevc) != hevc) sets_ = {};
  if (packet.kind == FlvPacket::Kind::kConfig) return read_config(packet);

  std::vector<Nal> nals;
  Reader in{packet.data};
  while (in.remaining() > 0) {
    const Nal nal{hevc_, in.bytes(read_big_endian(in, length_bytes_))};
    if (!nal.bytes.empty() && nal.role() != Role::kDelimiter) nals.push_back(nal);
  }
  if (unsent_.size() > kMaxPictureBytes) flush(out);
  if (!in.ok() || waiting_.size() > kMaxPictureBytes) return false;
  const bool only_suffixes = waiting_.empty() && !nals.empty() && std::ranges::all_of(nals, is_suffix);
  for (const Nal& nal : nals) {
    append_nal(waiting_, nal.bytes);
    is_parameter_set(nal) ? sets_.add(nal) : append_nal(waiting_without_sets_, nal.bytes);
  }
  const auto slice = std::ranges::find(nals, Role::kSlice, &Nal::role);
  if (slice == nals.end()) {
    if (picture_ && only_suffixes) continue_picture(out);
  } else if (picture_ && picture_->dts_ms == dts_ms && !slice->is_first_slice()) {
    continue_picture(out);
  } else {
    begin_picture({dts_ms, dts_ms + packet.reorder_ms, packet.keyframe || slice->is_idr()}, out);
  }
  return true;
}

// An AVC- or HEVCDecoderConfigurationRecord (ISO/IEC 14496-15): a list of NAL units for each type.
bool PictureJoiner::read_config(const FlvPacket& packet) {
  Reader in{packet.data};
  in.bytes(hevc_ ? 21 : 4);
  const std::size_t length_bytes = 1 + (in.u8() & 3);
  const int lists = hevc_ ? in.u8() : 2;
  bool readable = true;
  for (int list = 0; list < lists; ++list) {
    std::size_t left = hevc_ ? read_big_endian(in, 3) & 0xffff : in.u8() & (list == 0 ? 0x1f : 0xff);
    for (; left > 0 && in.ok(); --left) {
      const Nal nal{hevc_, in.bytes(read_big_endian(in, 2))};
      sets_.add(nal);
      readable =
          readable && (is_parameter_set(nal) || nal.role() == Role::kSei || nal.role() == Role::kOther);
    }
  }
  if (in.ok()) length_bytes_ = length_bytes;
  sets_due_ = picture_.has_value();
  return in.ok() && readable;
}

void PictureJoiner::begin_picture(const TsMuxer::Picture& picture, TsMuxer& out) {
  flush(out);
  picture_ = picture;
  append_nal(unsent_, hevc_ ? Bytes{0x46, 0x01, 0x50} : Bytes{0x09, 0xf0});  // A delimiter for any picture.
  const bool gets_sets = std::exchange(sets_due_, false) || picture.keyframe;
  if (gets_sets) append(unsent_, sets_.annex_b());
  append(unsent_, gets_sets ? waiting_without_sets_ : waiting_);
  waiting_.clear();
  waiting_without_sets_.clear();
  if (!splits_pictures_) flush(out);
}

void PictureJoiner::continue_picture(TsMuxer& out) {
  splits_pictures_ = true;
  unsent_.empty() ? out.continue_picture(track_, waiting_) : append(unsent_, waiting_);
  waiting_.clear();
  waiting_without_sets_.clear();
}

void PictureJoiner::flush(TsMuxer& out) {
  if (!picture_ || unsent_.empty()) return;
  TsMuxer::Picture whole = *picture_;
  whole.access_unit = unsent_;
  out.add_picture(track_, whole);
  unsent_.clear();
}

}  // namespace mixcast::ingest
