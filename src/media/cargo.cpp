#include "media/cargo.h"

#include <fmt/core.h>

#include "base/crypto/hex.h"
#include "media/rung_label.h"

namespace mixcast::cargo {
namespace {

// A failover goes on with the next picture, or at least with the next keyframe.
constexpr Duration kBreak = 1s;
constexpr std::size_t kHashBytes = 32;
constexpr std::array<std::uint8_t, 4> kStart{0, 0, 1, kNalHeader};

// Without the bytes that keep start codes out of it.
Bytes cargo_of(ByteView picture) {
  const auto header = std::ranges::search(picture, kStart);
  Bytes body;
  for (int zeros = 0; const std::uint8_t byte : ByteView{header.end(), picture.end()}) {
    if (zeros < 2 || byte != 3) body.push_back(byte);
    zeros = byte == 0 ? zeros + 1 : 0;
  }
  return body;
}

}  // namespace

bool is_in(ByteView media, const ProgramTables& tables) {
  const ElementaryStream* video = tables.first(ElementaryStream::Kind::kVideo);
  if (video == nullptr || video->syntax() != ElementaryStream::Syntax::kH264) return false;
  Bytes pictures;
  for (const TsPacket packet : ts_packets(media)) {
    if (packet.pid() == video->pid)
      std::ranges::copy(packet.elementary_bytes(), std::back_inserter(pictures));
  }
  const Bytes body = cargo_of(pictures);
  Reader reader{body};
  return reader.u8() == kRung && reader.u32() == 1 && reader.ok();
}

void Inventory::add(const Segment& segment) {
  tables_.observe(segment.media);
  const bool carried = is_carried();
  if (tables_.tables().complete() && (kinds_.empty() || kinds_.rbegin()->second != carried))
    kinds_[segment.born] = carried;
  if (!carried) return;
  if (!born_ || segment.born - *born_ > kBreak) {
    std::erase_if(open_, [](const auto& each) { return !each.second.is_owed; });
    pictures_.clear();
    is_first_picture_ = true;
  }
  born_ = segment.born;
  for (const TsPacket packet : ts_packets(segment.media)) {
    if (packet.dts()) read_picture(std::exchange(pictures_[packet.pid()], {}));
    if (const auto picture = pictures_.find(packet.pid()); picture != pictures_.end())
      std::ranges::copy(packet.elementary_bytes(), std::back_inserter(picture->second));
  }
}

bool Inventory::is_carried() const { return is_labelled_as(Rungs::kCarried, tables_.tables().videos()); }

bool Inventory::was_carried(EventTime born) const {
  const auto next = kinds_.upper_bound(born);
  return !kinds_.empty() && (next == kinds_.begin() ? next : std::prev(next))->second;
}

std::vector<Inventory::Lack> Inventory::incomplete() const {
  std::vector<Lack> lacks;
  for (const auto& [id, parcel] : open_) {
    if (parcel.is_owed) lacks.push_back(parcel.lack);
  }
  return lacks;
}

void Inventory::read_picture(ByteView picture) {
  const Bytes body = cargo_of(picture);
  for (Reader reader{body}; reader.remaining() > 0;) {
    const std::uint8_t kind = reader.u8();
    const ByteView record = reader.bytes(reader.u32());
    if (kind == kNotice) read_notice(record);
    if (kind == kPart) read_part(record);
  }
  is_first_picture_ = is_first_picture_ && body.empty();
}

void Inventory::read_notice(ByteView record) {
  Reader reader{record};
  Parcel parcel{.sha256 = to_hex(reader.bytes(kHashBytes)), .size = reader.u32(), .track = reader.u8()};
  reader.bytes(2);  // Its rung, and its place in the playlist.
  const ByteView name = reader.bytes(reader.remaining());
  const std::string id = parcel.sha256.substr(0, 2 * kIdBytes);
  if (!reader.ok() || !noticed_.insert(id).second || is_first_picture_) return;
  parcel.lack = {fmt::format("{} of track {}", std::string{name.begin(), name.end()}, parcel.track), *born_};
  parcel.serial = noticed_.size();
  open_.emplace(id, std::move(parcel));
}

void Inventory::read_part(ByteView record) {
  Reader reader{record};
  const auto found = open_.find(to_hex(reader.bytes(kIdBytes)));
  const std::size_t offset = reader.u32();
  if (!reader.ok() || found == open_.end()) return;
  Parcel& parcel = found->second;
  for (auto& [id, other] : open_)
    other.is_owed |= other.track == parcel.track && other.serial < parcel.serial;
  const ByteView part = reader.bytes(reader.remaining());
  parcel.is_owed |= offset > parcel.bytes.size();
  if (offset > parcel.bytes.size()) return;
  // A failover in the middle of a picture spoils its part, which the new server then sends again.
  parcel.bytes.resize(offset);
  parcel.bytes.insert(parcel.bytes.end(), part.begin(), part.end());
  if (parcel.bytes.size() == parcel.size && sha256_hex(parcel.bytes) == parcel.sha256) open_.erase(found);
}

}  // namespace mixcast::cargo
