#include "origin/failover/detour.h"

#include <ranges>

namespace mixcast::standby {
namespace {

// The link for copies gets this long first, and so does each try.
constexpr Duration kResend = 2 * kHeartbeatPeriod;
constexpr std::size_t kPieceBytes = 1150;
constexpr std::size_t kClearBytes = 18;  // Type, mark, sender and nonce.
constexpr std::size_t kLabelBytes = 8;   // The segment's number, the piece's, and how many there are.
// A second of the stream. A partner that lacks more has to catch up over the link for copies.
constexpr std::size_t kMostSegments = 64;
constexpr std::size_t kMostQueued = 256;

}  // namespace

void Detour::advance(Instant now, const std::deque<Clearance::Waiting>& waiting,
                     std::span<const Partner> partners) {
  for (const Partner& partner : partners) {
    auto& sent = sent_[partner.address];
    sent.erase(sent.begin(), waiting.empty() ? sent.end() : sent.lower_bound(waiting.front().segment.id));
    const Receipt& receipt = partner.state.receipt;
    if (waiting.empty() || !partner.alive(now) || !could_confirm(partner) ||
        receipt.taken < waiting.front().segment.previous)
      continue;
    for (const auto& [segment, stored] : waiting | std::views::take(kMostSegments)) {
      if (segment.id <= receipt.taken) continue;
      if (segment.media.empty() || outbox_.size() > kMostQueued) break;
      Instant& last = sent.try_emplace(segment.id, receipt.level ? stored : kLongAgo).first->second;
      if (now - last < kResend) continue;
      last = now;
      send(segment, partner.address);
    }
  }
}

void Detour::send(const Segment& segment, const Address& to) {
  const Bytes message = encode(Copy{segment});
  const std::size_t count = (message.size() + kPieceBytes - 1) / kPieceBytes;
  const Key key = key_of(self_);
  for (std::size_t index = 0; index < count; ++index) {
    const ByteView rest = ByteView{message}.subspan(index * kPieceBytes);
    const ByteView piece = rest.first(std::min(rest.size(), kPieceBytes));
    Bytes datagram(kClearBytes + kLabelBytes + piece.size() + sizeof(Tag));
    Writer out{datagram};
    out.u8(kHeartbeatType);
    out.u8(kDetourMark);
    out.u64(static_cast<std::uint64_t>(self_));
    out.u64(++sealed_);
    out.u48(segment.id);
    out.u8(index);
    out.u8(count);
    out.bytes(piece);
    real_crypto().seal(key, sealed_, {}, ByteSpan{datagram}.subspan(kClearBytes));
    outbox_.emplace_back(to, std::move(datagram));
  }
}

std::optional<Transmit> Detour::poll_transmit(ByteSpan buffer) {
  if (outbox_.empty()) return std::nullopt;
  const auto [to, datagram] = std::move(outbox_.front());
  outbox_.pop_front();
  std::ranges::copy(datagram, buffer.begin());
  return Transmit{.to = to, .size = datagram.size()};
}

void Detour::handle_datagram(ByteView datagram, std::span<const Partner> partners) {
  if (datagram.size() <= kClearBytes + kLabelBytes + sizeof(Tag)) return;
  Reader clear{datagram.subspan(2)};
  const MemberId sender{clear.u64()};
  if (std::ranges::find(partners, sender, &Partner::id) == partners.end()) return;
  Bytes box(datagram.begin() + kClearBytes, datagram.end());
  if (!real_crypto().open(key_of(sender), clear.u64(), {}, box)) return;

  Reader in{ByteView{box}.first(box.size() - sizeof(Tag))};
  const SegmentId id = in.u48();
  const std::size_t index = in.u8();
  std::vector<Bytes>& pieces = pieces_.try_emplace(id, in.u8()).first->second;
  const ByteView piece = in.bytes(in.remaining());
  if (index < pieces.size()) pieces[index].assign(piece.begin(), piece.end());
  if (std::ranges::none_of(pieces, &Bytes::empty)) {
    Bytes message;
    for (const Bytes& each : pieces) message.insert(message.end(), each.begin(), each.end());
    pieces_.erase(id);
    auto decoded = decode_copy_message(message);
    if (Copy* copy = decoded ? std::get_if<Copy>(&*decoded) : nullptr) whole_.emplace(id, std::move(*copy));
  }
  if (pieces_.size() > kMostSegments) pieces_.erase(pieces_.begin());
  if (whole_.size() > kMostSegments) whole_.erase(whole_.begin());
}

std::optional<Copy> Detour::poll_copy(const Numbers& taken) {
  const auto next = std::ranges::find_if(
      whole_, [&](const auto& each) { return contains(taken, each.second.segment.previous); });
  if (next == whole_.end()) return std::nullopt;
  return std::move(whole_.extract(next).mapped());
}

// Each process has its own, so that no nonce is used twice.
Key Detour::key_of(MemberId sender) const {
  return real_crypto().derive(key_, std::to_string(static_cast<std::uint64_t>(sender)));
}

}  // namespace mixcast::standby
