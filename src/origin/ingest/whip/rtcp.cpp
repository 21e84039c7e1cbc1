#include "origin/ingest/whip/rtcp.h"

#include <utility>

#include "protocol/webrtc/network_order.h"

namespace mixcast::ingest::whip {
namespace {

using rtc::read_be16;
using rtc::read_be32;

enum Type { kSenderReport = 200, kReceiverReport = 201, kTransportFeedback = 205, kPayloadFeedback = 206 };
enum Format { kNack = 1, kPictureLoss = 1, kArrivalTimes = 15 };

constexpr std::uint32_t kOwnSource = 1;
constexpr std::size_t kMostSources = 8;
constexpr std::int64_t kMostArrivals = 350;  // They fit in one datagram.
constexpr Duration kArrivalStep = 250us;
constexpr Duration kReferenceStep = 64ms;

void put(Bytes& out, int width, std::uint64_t value) {
  while (width-- > 0) out.push_back(value >> 8 * width);
}

void write_packet(Bytes& out, Type type, int count, ByteView body) {
  put(out, 1, 0x80 | count);
  put(out, 1, type);
  put(out, 2, 1 + rtc::padded(body.size()) / 4);
  put(out, 4, kOwnSource);
  out.insert(out.end(), body.begin(), body.end());
  out.resize(rtc::padded(out.size()));
}

}  // namespace

std::vector<SenderReport> read_sender_reports(ByteView compound) {
  std::vector<SenderReport> reports;
  for (Reader in{compound}; in.remaining() > 0;) {
    const int type = read_be16(in) & 0xff;
    Reader body{in.bytes(std::size_t{4} * read_be16(in))};
    const SenderReport report{read_be32(body), __builtin_bswap64(body.u64()), read_be32(body)};
    if (type == kSenderReport && body.ok()) reports.push_back(report);
  }
  return reports;
}

void Reception::note(const RtpPacket& packet) {
  if (!std::exchange(source_, packet.source)) highest_ = reported_highest_ = packet.sequence - 1;
  const std::int64_t highest = std::max(highest_, extend(packet.sequence, highest_));
  lost_ += highest - std::exchange(highest_, highest) - 1;
}

void Reception::note(Instant now, const SenderReport& report) {
  if (report.source == source_ || reports_.size() < kMostSources) reports_[report.source] = {now, report};
}

std::optional<SenderReport> Reception::report() const {
  const auto found = source_ ? reports_.find(*source_) : reports_.end();
  return found != reports_.end() ? std::optional{found->second.second} : std::nullopt;
}

void Reception::write_report(Instant now, Bytes& out) {
  if (!source_) return;
  const std::int64_t expected =
      std::max<std::int64_t>(highest_ - std::exchange(reported_highest_, highest_), 1);
  const std::int64_t lost = lost_ - std::exchange(reported_lost_, lost_);
  const auto last = reports_.find(*source_);
  Bytes body;
  put(body, 4, *source_);
  put(body, 1, std::clamp<std::int64_t>(256 * lost / expected, 0, 255));
  put(body, 3, lost_);
  put(body, 4, highest_);
  put(body, 4, 0);  // Jitter, on which no sender acts.
  put(body, 4, last != reports_.end() ? last->second.second.clock >> 16 : 0);
  put(body, 4, last != reports_.end() ? 65'536 * (now - last->second.first) / 1s : 0);
  write_packet(out, kReceiverReport, 1, body);
}

void Reception::write_nack(std::span<const std::uint16_t> missing, Bytes& out) const {
  if (!source_ || missing.empty()) return;
  Bytes body;
  put(body, 4, *source_);
  for (const std::uint32_t number : missing) put(body, 4, number << 16);
  write_packet(out, kTransportFeedback, kNack, body);
}

void Reception::write_keyframe_request(Bytes& out) const {
  if (!source_) return;
  Bytes body;
  put(body, 4, *source_);
  write_packet(out, kPayloadFeedback, kPictureLoss, body);
}

void write_empty_report(Bytes& out) { write_packet(out, kReceiverReport, 0, {}); }

void Arrivals::note(Instant now, std::uint16_t transport_number) {
  const std::int64_t next = next_.emplace(next_.value_or(transport_number));
  if (const std::int64_t number = extend(transport_number, next); number >= next)
    arrivals_.try_emplace(number, now);
}

void Arrivals::write(std::uint32_t source, Bytes& out) {
  constexpr int kTwoBitVector = 0xc000;
  constexpr int kLargeDelta = 2;
  constexpr int kPerVector = 7;
  if (arrivals_.empty()) return;
  const std::int64_t first = std::max(next_.value_or(0), arrivals_.begin()->first - kMostArrivals / 2);
  const std::int64_t end = next_.emplace(std::min(arrivals_.rbegin()->first + 1, first + kMostArrivals));
  const std::int64_t reference = arrivals_.begin()->second.time_since_epoch() / kReferenceStep;
  Bytes body;
  put(body, 4, source);
  put(body, 2, first);
  put(body, 2, end - first);
  put(body, 3, reference);
  put(body, 1, count_++);
  std::vector<int> vectors((end - first + kPerVector - 1) / kPerVector, kTwoBitVector);
  Bytes deltas;
  std::int64_t time = reference * (kReferenceStep / kArrivalStep);
  for (; !arrivals_.empty() && arrivals_.begin()->first < end; arrivals_.erase(arrivals_.begin())) {
    const std::int64_t index = arrivals_.begin()->first - first;
    const std::int64_t arrived = arrivals_.begin()->second.time_since_epoch() / kArrivalStep;
    vectors[index / kPerVector] |= kLargeDelta << 2 * (kPerVector - 1 - index % kPerVector);
    put(deltas, 2, arrived - std::exchange(time, arrived));
  }
  for (const int each : vectors) put(body, 2, each);
  body.insert(body.end(), deltas.begin(), deltas.end());
  write_packet(out, kTransportFeedback, kArrivalTimes, body);
}

}  // namespace mixcast::ingest::whip
