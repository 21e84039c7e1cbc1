#include "lab/sim/webrtc/association.h"

#include <bit>
#include <utility>

namespace mixcast::lab::webrtc {
namespace {

// Of a message, in one of Chromium's packets and in one of ours.
constexpr std::size_t kBrowserPayload = 1160;
constexpr std::size_t kNativePayload = kMaxDatagram - kSctpOverhead;
constexpr std::size_t kSackBytes = 16;
constexpr int kSctpHeaders = 28;

}  // namespace

void Association::send(Instant now, ByteView message, const Transmit& about) {
  const std::size_t size = message.size() + about.omitted;
  const std::size_t most = end_ == End::kBrowser ? kBrowserPayload : kNativePayload;
  const ByteView head = message.first(size > most ? std::min(message.size(), most) : 0);
  if (size > most) waiting_.push_back({{head.begin(), head.end()}, most, kFirst});
  waiting_.push_back({{message.begin() + std::ssize(head), message.end()},
                      size > most ? size - most : size,
                      static_cast<std::uint8_t>(size > most ? kLast : kFirst | kLast),
                      about.coded});
  buffered_ += size;
  flush(now);
}

Bytes Association::receive(Instant now, Reader& in) {
  const Header header = Header::read(in);
  return receive(now, header, in.bytes(in.remaining()));
}

Bytes Association::receive(Instant now, const Header& header, ByteView bytes) {
  const auto& [sack, abandoned, number, flags] = header;
  if (end_ == End::kBrowser) window_.handle_sack(now, sack);
  // A native host's word that it has given a packet up is left out, so its gaps are skipped at once.
  if (number != 0 && (end_ == End::kNativeHost || abandoned >= number)) skip_to(number - 1);
  const bool skips = abandoned > received_.cumulative && abandoned != UINT32_MAX;
  if (skips) skip_to(abandoned);
  if (number != 0 || skips) note_received(now, number, skips || (flags & kAcknowledgeAtOnce) != 0);
  flush(now);

  if (number == 0) return {};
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
  }
  waiting_.erase(waiting_.begin(), chunk);
  if (waiting_.empty()) buffered_ = 0;
  if (now >= acknowledge_at_ || window_.abandoned() > told_abandoned_) write({}, 0);
}

// Every packet says what has come, but pays for that only when it is news.
void Association::write(const Chunk& chunk, std::uint32_t number) {
  const bool acknowledges = std::exchange(acknowledge_at_, kNever) != kNever;
  const std::size_t size = kSctpOverhead + chunk.size + (acknowledges && number != 0 ? kSackBytes : 0);
  told_abandoned_ = std::max(told_abandoned_, window_.abandoned());
  const auto fill = [&](Writer& out) {
    out.u32(received_.cumulative);
    out.u64(received_.above);
    out.u32(end_ == End::kBrowser ? told_abandoned_ : UINT32_MAX);
    out.u32(number);
    out.u8(chunk.flags | (window_.is_small() ? kAcknowledgeAtOnce : 0) | (acknowledges ? kAcknowledges : 0));
    out.bytes(chunk.bytes);
  };
  outbox_.add(route_, Kind::kSctp, std::min(size, kMaxDatagram), fill, chunk.coded);
}

void Association::skip_to(std::uint32_t number) {
  if (number <= received_.cumulative) return;
  const std::uint32_t step = number - received_.cumulative;
  received_ = {number, step < 64 ? received_.above >> step : 0};
}

// Every second packet is acknowledged, and every one while there is a gap.
void Association::note_received(Instant now, std::uint32_t number, bool urgent) {
  if (number > 64) skip_to(number - 64);
  if (number > received_.cumulative)
    received_.above |= std::uint64_t{1} << (number - received_.cumulative - 1);
  skip_to(received_.cumulative + std::countr_one(received_.above));
  const bool at_once = acknowledge_at_ != kNever || received_.above != 0 || (urgent && end_ == End::kBrowser);
  acknowledge_at_ = now + (at_once ? 0ms : end_ == End::kBrowser ? 200ms : 30ms);
}

}  // namespace mixcast::lab::webrtc
