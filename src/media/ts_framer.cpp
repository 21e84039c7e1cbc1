#include "media/ts_framer.h"

namespace mixcast {

void TsFramer::feed(Instant born, ByteView bytes) {
  if (next_ >= carried_) carried_born_ = born_;
  buffer_.erase(buffer_.begin(), buffer_.begin() + static_cast<std::ptrdiff_t>(next_));
  next_ = 0;
  carried_ = buffer_.size();
  born_ = born;
  buffer_.insert(buffer_.end(), bytes.begin(), bytes.end());
}

std::optional<TsFramer::Framed> TsFramer::poll_packet() {
  if (buffer_.size() - next_ < kTsPacketBytes) return std::nullopt;
  aligned_ = (aligned_ && buffer_[next_] == kTsSyncByte) || align();
  if (!aligned_) return std::nullopt;

  const Framed framed{TsPacket{ByteView{buffer_}.subspan(next_, kTsPacketBytes)},
                      next_ < carried_ ? carried_born_ : born_};
  next_ += kTsPacketBytes;
  ++packets_;
  return framed;
}

// Moves to the next place with three sync bytes a packet apart.
bool TsFramer::align() {
  const auto starts = [&](int packet) { return buffer_[next_ + packet * kTsPacketBytes] == kTsSyncByte; };
  for (; !lost() && next_ + 2 * kTsPacketBytes < buffer_.size(); ++next_) {
    if (starts(0) && starts(1) && starts(2)) return true;
    if (packets_ == 0) ++searched_;
    if (packets_ > 0) ++junk_bytes_;
  }
  return false;
}

}  // namespace mixcast
