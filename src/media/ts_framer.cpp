#include "media/ts_framer.h"

namespace mixcast {
namespace {

constexpr int kProofOfWrapping = 5;
constexpr int kProof = 3;

}  // namespace

void TsFramer::feed(Instant born, ByteView bytes) {
  if (next_ >= carried_) carried_born_ = born_;
  const std::size_t used = std::min(next_, buffer_.size());
  buffer_.erase(buffer_.begin(), buffer_.begin() + static_cast<std::ptrdiff_t>(used));
  next_ -= used;
  carried_ = buffer_.size();
  born_ = born;
  buffer_.insert(buffer_.end(), bytes.begin(), bytes.end());
}

std::optional<TsFramer::Framed> TsFramer::poll_packet() {
  if (held_bytes() < kTsPacketBytes) return std::nullopt;
  // Datagrams need not end where packets do, so a loss can join the halves of two packets.
  const bool is_torn =
      medium_ == Medium::kNetwork && held_bytes() > stride_ && buffer_[next_ + stride_] != kTsSyncByte;
  aligned_ = (aligned_ && buffer_[next_] == kTsSyncByte && !is_torn) || align();
  if (!aligned_) return std::nullopt;

  const Framed framed{TsPacket{ByteView{buffer_}.subspan(next_, kTsPacketBytes)},
                      next_ < carried_ ? carried_born_ : born_};
  next_ += stride_;
  ++packets_;
  return framed;
}

bool TsFramer::align() {
  for (; !lost() && next_ < buffer_.size(); ++next_, ++skipped_) {
    for (const std::size_t stride : kTsStrides) {
      const std::optional<bool> found =
          stride == kM2tsStride ? has_m2ts_packets() : has_packets(next_, stride);
      if (!found) return false;
      if (!*found) continue;
      stride_ = stride;
      if (packets_ == 0 && (medium_ == Medium::kPipe || skipped_ <= stride - kTsPacketBytes)) skipped_ = 0;
      return true;
    }
  }
  return false;
}

std::uint64_t TsFramer::junk_bytes() const {
  const bool may_yet_begin =
      packets_ == 0 && (medium_ == Medium::kPipe || skipped_ <= kTsStrides.back() - kTsPacketBytes);
  return may_yet_begin ? 0 : skipped_;
}

// A timestamp's upper bytes are the same for many packets, and may equal the sync byte that follows them.
std::optional<bool> TsFramer::has_m2ts_packets() const {
  const std::optional<bool> here = has_packets(next_, kM2tsStride);
  for (std::size_t later = 3; here == true && later <= kM2tsStride - kTsPacketBytes; ++later) {
    const std::optional<bool> there = has_packets(next_ + later, kM2tsStride);
    if (there != false) return there ? std::optional{false} : std::nullopt;
  }
  return here;
}

std::optional<bool> TsFramer::has_packets(std::size_t at, std::size_t stride) const {
  const bool plain = stride == kTsPacketBytes;
  for (int packet = 0; packet < (plain ? kProof : kProofOfWrapping); ++packet, at += stride) {
    if (plain && at == buffer_.size() && medium_ == Medium::kNetwork) return true;
    if (at >= buffer_.size()) return std::nullopt;
    if (buffer_[at] != kTsSyncByte) return false;
  }
  return true;
}

}  // namespace mixcast
