#include "origin/ingest/whip/h264_unpacker.h"

#include <utility>

#include "media/nal.h"
#include "protocol/webrtc/network_order.h"

namespace mixcast::ingest::whip {
namespace {

constexpr int kAggregate = 24;  // STAP-A
constexpr int kFragment = 28;   // FU-A
constexpr std::size_t kMostPictureBytes = 16 << 20;

bool is_sps(ByteView bytes) { return !bytes.empty() && Nal{false, bytes}.role() == Nal::Role::kSps; }

}  // namespace

bool carries_sps(ByteView payload) {
  if (payload.empty() || (payload[0] & 0x1f) != kAggregate) return is_sps(payload);
  for (Reader in{payload.subspan(1)}; in.remaining() > 0;) {
    if (is_sps(in.bytes(rtc::read_be16(in)))) return true;
  }
  return false;
}

std::vector<H264Unpacker::Picture> H264Unpacker::add(const RtpPacket& packet) {
  std::vector<Picture> pictures;
  if (packet.follows_loss) break_off();
  if (packet.payload.empty()) return pictures;
  if (packet.timestamp != open_.timestamp) finish(pictures);
  open_.timestamp = packet.timestamp;
  if (!unpack(packet.payload) || open_.access_unit.size() + fragments_.size() > kMostPictureBytes)
    break_off();
  if (packet.marker) finish(pictures);
  return pictures;
}

bool H264Unpacker::unpack(ByteView payload) {
  const int type = payload[0] & 0x1f;
  if (type == kFragment) {
    if (payload.size() < 2 || ((payload[1] & 0x80) != 0) != fragments_.empty()) return false;
    if (fragments_.empty()) fragments_.push_back((payload[0] & 0xe0) | (payload[1] & 0x1f));
    fragments_.insert(fragments_.end(), payload.begin() + 2, payload.end());
    if ((payload[1] & 0x40) != 0) add_nal(std::exchange(fragments_, {}));
    return true;
  }
  if (!fragments_.empty() || type > kAggregate) return false;
  if (type != kAggregate) add_nal(payload);
  Reader in{payload.subspan(1)};
  while (type == kAggregate && in.remaining() > 0) add_nal(in.bytes(rtc::read_be16(in)));
  return in.ok();
}

void H264Unpacker::add_nal(ByteView bytes) {
  const Nal nal{false, bytes};
  if (bytes.empty() || nal.role() == Nal::Role::kDelimiter) return;
  Bytes& unit = open_.access_unit;
  if (unit.empty()) unit = {0, 0, 0, 1, 9, 0xf0};
  unit.insert(unit.end(), {0, 0, 0, 1});
  unit.insert(unit.end(), bytes.begin(), bytes.end());
  has_had_sps_ = has_had_sps_ || nal.role() == Nal::Role::kSps;
  if (nal.role() == Nal::Role::kSlice && !std::exchange(has_slice_, true))
    open_.keyframe = nal.is_idr() && nal.is_first_slice() && has_had_sps_;
}

void H264Unpacker::finish(std::vector<Picture>& pictures) {
  if (!fragments_.empty()) break_off();
  if (!std::exchange(has_slice_, false)) return;  // Parameter sets stay for their picture.
  Picture picture = std::exchange(open_, {});
  awaits_keyframe_ = awaits_keyframe_ && !picture.keyframe;
  has_loss_ = has_loss_ || awaits_keyframe_;
  if (!awaits_keyframe_) pictures.push_back(std::move(picture));
}

void H264Unpacker::break_off() {
  open_ = {};
  fragments_.clear();
  has_slice_ = false;
  awaits_keyframe_ = true;
  has_loss_ = true;
}

}  // namespace mixcast::ingest::whip
