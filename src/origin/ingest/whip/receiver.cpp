#include "origin/ingest/whip/receiver.h"

namespace mixcast::ingest::whip {
namespace {

constexpr Duration kVideoPatience = 1s;
constexpr Duration kAudioPatience = 60ms;  // It is not sent again, but may be overtaken.
// A browser sends a keyframe only when asked, and a viewer can join only at one.
constexpr Duration kKeyframeInterval = 1s;
constexpr Duration kRequestAgain = 500ms;
constexpr Duration kArrivalsPeriod = 50ms;
constexpr Duration kReportPeriod = 500ms;
constexpr Duration kFirstTime = 3s;  // The audio's encoder puts a frame before it.

Section section_of(const Offer& offer, std::string_view kind) {
  const Section* section = offer.accepted(kind);
  return section != nullptr ? *section : Section{};
}

}  // namespace

Duration Receiver::Track::time_of(std::uint32_t other) const {
  const std::int64_t total = ticks + static_cast<std::int32_t>(other - timestamp);
  return start + total / rate * 1s + total % rate * Duration{1s} / rate;
}

Duration Receiver::Track::advance_to(std::uint32_t next) {
  ticks += static_cast<std::int32_t>(next - std::exchange(timestamp, next));
  return time_of(next);
}

std::optional<RtpPacket> Receiver::Track::poll(Instant now, bool& has_loss) {
  auto packet = queue.poll(now);
  has_loss = has_loss || (packet && packet->follows_loss);
  return packet;
}

Receiver::Receiver(Instant now, const Offer& offer)
    : began_(now - kFirstTime),
      transport_number_id_(offer.transport_number_id),
      takes_lone_feedback_(offer.takes_lone_feedback),
      video_{LipSync::Track::kVideo, section_of(offer, "video"), 90'000, RtpQueue{kVideoPatience}},
      audio_{LipSync::Track::kAudio, section_of(offer, "audio"), 48'000, RtpQueue{kAudioPatience}} {}

void Receiver::handle_rtp(Instant now, ByteView bytes) {
  auto packet = parse_rtp(bytes, transport_number_id_);
  if (!packet) return;
  last_packet_ = now;
  if (packet->transport_number) arrivals_.note(now, *packet->transport_number);
  if (packet->payload_type == video_.section.rtx_payload_type) {
    auto original = unwrap_rtx(std::move(*packet));
    if (original && video_.reception.source()) add(now, video_, std::move(*original));
    return;
  }
  Track& track = packet->payload_type == video_.section.payload_type ? video_ : audio_;
  const auto source = track.reception.source();
  if (packet->payload_type != track.section.payload_type || source.value_or(packet->source) != packet->source)
    return;
  if (!source) {
    track.start = now - began_;
    track.timestamp = packet->timestamp;
    last_request_ = now;  // The first keyframe is on its way.
  }
  track.reception.note(*packet);
  if (!packet->payload.empty()) sync_.note_packet(track.kind, now, track.time_of(packet->timestamp));
  pass_on_report(track);
  add(now, track, std::move(*packet));
}

void Receiver::add(Instant now, Track& track, RtpPacket packet) {
  packet.may_begin = track.kind == LipSync::Track::kAudio || carries_sps(packet.payload);
  track.queue.add(now, std::move(packet));
}

void Receiver::handle_rtcp(Instant now, ByteView bytes) {
  for (const SenderReport& report : read_sender_reports(bytes)) {
    for (Track* track : {&video_, &audio_}) {
      track->reception.note(now, report);
      pass_on_report(*track);
    }
  }
}

void Receiver::pass_on_report(Track& track) {
  const auto report = track.reception.report();
  if (!report || std::exchange(track.reported, report->clock) == report->clock) return;
  const std::uint64_t first = first_report_.emplace(first_report_.value_or(report->clock));
  const double seconds = static_cast<double>(static_cast<std::int64_t>(report->clock - first)) / 0x1p32;
  sync_.note_report(track.kind, from_ms(1000 * seconds), track.time_of(report->timestamp));
}

Result<std::vector<Receiver::Frame>> Receiver::poll_frames(Instant now) {
  std::vector<Frame> frames;
  sync_.advance(now);
  while (const auto packet = video_.poll(now, has_loss_)) {
    for (H264Unpacker::Picture& picture : unpacker_.add(*packet)) {
      const Duration time = video_.advance_to(picture.timestamp) + sync_.delay(video_.kind);
      if (time < std::exchange(last_picture_, time))
        return fail("its video has B-frames, which WebRTC cannot carry. Turn them off (FFmpeg: -bf 0)");
      if (picture.keyframe) last_keyframe_ = last_packet_;
      frames.push_back({true, picture.keyframe, time, std::move(picture.access_unit)});
    }
  }
  has_loss_ = unpacker_.take_loss() || has_loss_;
  if (sync_.holds_audio()) return frames;
  while (auto packet = audio_.poll(now, has_loss_)) {
    const Duration time = audio_.advance_to(packet->timestamp) + sync_.delay(audio_.kind);
    if (last_picture_ && !packet->payload.empty())
      frames.push_back({false, false, time, std::move(packet->payload)});
  }
  return frames;
}

std::vector<Bytes> Receiver::poll_feedback(Instant now) {
  Bytes empty;
  if (!takes_lone_feedback_) write_empty_report(empty);
  Bytes nack = empty;  // FFmpeg heeds only one that is alone in its datagram.
  Bytes request = empty;
  Bytes reports = empty;
  video_.reception.write_nack(video_.queue.poll_missing(now), nack);
  const bool wants_keyframe = unpacker_.awaits_keyframe() || now >= last_keyframe_ + kKeyframeInterval;
  if (wants_keyframe && now >= last_request_ + kRequestAgain) {
    video_.reception.write_keyframe_request(request);
    last_request_ = now;
  }
  if (now >= next_report_) {
    for (Track* track : {&video_, &audio_}) track->reception.write_report(now, reports);
    next_report_ = now + kReportPeriod;
  }
  if (const auto source = video_.reception.source(); source && now >= next_arrivals_) {
    arrivals_.write(*source, reports);
    next_arrivals_ = now + kArrivalsPeriod;
  }
  std::vector<Bytes> packets{std::move(nack), std::move(request), std::move(reports)};
  std::erase(packets, empty);
  return packets;
}

}  // namespace mixcast::ingest::whip
