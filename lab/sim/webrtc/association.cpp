#include "lab/sim/webrtc/association.h"

#include <utility>

namespace mixcast::lab::webrtc {
namespace {

// Of a message, in one of Chromium's packets and in one of ours.
constexpr std::size_t kBrowserPayload = 1160;
constexpr std::size_t kNativePayload = 1164;
constexpr std::size_t kSackBytes = 16;
constexpr std::size_t kRunBytes = 4;
constexpr int kSctpHeaders = 28;
constexpr std::size_t kLeastFragment = 26;  // With its header.

void write_sack(Writer& out, std::uint32_t cumulative, std::span<const Sack::Run> runs) {
  out.u32(cumulative);
  out.u8(runs.size());
  for (const Sack::Run& run : runs) {
    out.u16(run.first - cumulative);
    out.u16(run.last - cumulative);
  }
}

}  // namespace

Association::Header Association::Header::read(Reader& in) {
  Header header{.abandoned = in.u32(), .number = in.u32(), .flags = in.u8()};
  if ((header.flags & kAcknowledges) == 0) return header;
  Sack& sack = header.sack;
  sack.cumulative = in.u32();
  for (int runs = in.u8(); runs > 0; --runs)
    sack.runs.push_back({sack.cumulative + in.u16(), sack.cumulative + in.u16()});
  return header;
}

Association::Chunk Association::Chunk::split_off(std::size_t head) {
  const auto end = bytes.begin() + static_cast<std::ptrdiff_t>(std::min(bytes.size(), head));
  Chunk first{{bytes.begin(), end}, head, static_cast<std::uint8_t>(flags & kFirst)};
  bytes.erase(bytes.begin(), end);
  size -= head;
  flags &= ~kFirst;
  return first;
}

void Association::send(Instant now, ByteView message, const Transmit& about) {
  const std::size_t size = message.size() + about.omitted;
  const std::size_t most = end_ == End::kBrowser ? kBrowserPayload : kNativePayload;
  Chunk chunk{{message.begin(), message.end()}, size, kFirst | kLast, about.coded};
  if (size > most) waiting_.push_back(chunk.split_off(most));
  waiting_.push_back(std::move(chunk));
  buffered_ += size;
  flush(now);
}

Bytes Association::receive(Instant now, Reader& in) {
  const Header header = Header::read(in);
  return receive(now, header, in.bytes(in.remaining()));
}

Bytes Association::receive(Instant now, const Header& header, ByteView bytes) {
  const auto& [sack, abandoned, number, flags] = header;
  if (end_ == End::kBrowser && (flags & kAcknowledges) != 0) window_.handle_sack(now, sack);
  const bool lacks_head = (flags & kBeganInLastPacket) != 0 && !received_.has(number - 1);
  // A native host's word that it has given a packet up is left out, so its gaps are skipped at once.
  if (number != 0 && (end_ == End::kNativeHost || abandoned >= number)) received_.skip_to(number - 1);
  const bool skips = abandoned > received_.cumulative && abandoned != UINT32_MAX;
  if (skips) received_.skip_to(abandoned);
  if (number != 0 || skips) note_received(now, number, skips || (flags & kAcknowledgeAtOnce) != 0);
  flush(now);

  if (number == 0 || lacks_head) return {};
  Bytes message = (flags & kFirst) != 0 ? Bytes{} : std::exchange(first_half_, {});
  if ((flags & kFirst) == 0 && first_half_number_ + 1 != number) return {};
  message.insert(message.end(), bytes.begin(), bytes.end());
  if ((flags & kLast) != 0) return message;
  first_half_ = std::move(message);
  first_half_number_ = number;
  return {};
}

void Association::tick(Instant now) {
  if (window_.tick(now)) told_abandoned_ = 0;
  flush(now);
}

void Association::flush(Instant now) {
  auto chunk = waiting_.begin();
  for (; chunk != waiting_.end(); ++chunk) {
    const int bytes = static_cast<int>(chunk->size) + kSctpHeaders;
    if (!window_.has_room(bytes)) break;
    ++last_sent_;
    if (end_ == End::kBrowser) window_.note_sent(now, last_sent_, bytes);
    write(*chunk, last_sent_);
    // Chromium fills the packet with the head of a message that waits, so its loss then takes two.
    if (end_ == End::kBrowser && chunk + 1 != waiting_.end() &&
        chunk->size + kLeastFragment <= kBrowserPayload)
      std::next(chunk)->flags |= kBeganInLastPacket;
  }
  waiting_.erase(waiting_.begin(), chunk);
  if (waiting_.empty()) buffered_ = 0;
  if (now >= acknowledge_at_ || window_.abandoned() > told_abandoned_) write({}, 0);
}

void Association::write(const Chunk& chunk, std::uint32_t number) {
  const bool acknowledges = std::exchange(acknowledge_at_, kNever) != kNever;
  const auto runs = received_.reported();
  const std::size_t sack_bytes = (number != 0 ? kSackBytes : 0) + kRunBytes * runs.size();
  const std::size_t size = overhead_ + chunk.size + (acknowledges ? sack_bytes : 0);
  told_abandoned_ = std::max(told_abandoned_, window_.abandoned());
  const auto fill = [&](Writer& out) {
    out.u32(end_ == End::kBrowser ? told_abandoned_ : UINT32_MAX);
    out.u32(number);
    out.u8(chunk.flags | (window_.is_small() ? kAcknowledgeAtOnce : 0) | (acknowledges ? kAcknowledges : 0));
    if (acknowledges) write_sack(out, received_.cumulative, runs);
    out.bytes(chunk.bytes);
  };
  outbox_.add(route_, Kind::kSctp, std::min(size, kMaxDatagram), fill, chunk.coded);
}

// Every second packet is acknowledged, and every one while there is a gap.
void Association::note_received(Instant now, std::uint32_t number, bool urgent) {
  received_.add(number);
  const bool at_once =
      acknowledge_at_ != kNever || !received_.runs.empty() || (urgent && end_ == End::kBrowser);
  acknowledge_at_ = now + (at_once ? 0ms : end_ == End::kBrowser ? 200ms : 30ms);
}

}  // namespace mixcast::lab::webrtc
