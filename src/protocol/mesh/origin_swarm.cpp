#include "protocol/mesh/origin_swarm.h"

#include "protocol/mesh/neighbors/poll.h"
#include "protocol/mesh/tuning.h"

namespace mixcast {
namespace {

// A large segment often loses a packet, so it always gets spares.
constexpr int kBlocksPerSpare = 30;
// Long enough to span keyframes, short enough to follow an encoder's swings.
constexpr Duration kRateWindow = 4s;
// A shorter window reads up to a third too high, for the keyframe at its start.
constexpr Duration kFairWindow = 2s;
// Time for a visitor to place an order.
constexpr Duration kVisit = 2s;
// A rung whose video has stopped for this long, while the stream goes on, is closed.
constexpr Duration kDeadRung = 2s;
// By then a retired origin's roots have moved. Meanwhile the pieces take a stream of the uplink.
constexpr Duration kSwitchover = 1s;
// A driver without partners need not take the notes.
constexpr std::size_t kMaxNotes = 64;

wire::SegmentHeader header_of(const Segment& segment, std::size_t coded_size, const Dealing& dealing) {
  wire::SegmentHeader header{.id = segment.id,
                             .size = static_cast<std::uint16_t>(coded_size),
                             .born_ms = static_cast<std::uint16_t>(segment.born.time_since_epoch() / 1ms),
                             .first_lane = dealing.first_lane,
                             .keyframe = segment.keyframe,
                             .small_rows = dealing.small_rows};
  header.spares =
      std::clamp<int>(shape_of(header).blocks / kBlocksPerSpare, dealing.spare ? 1 : 0, wire::kMaxSpares);
  return header;
}

// In a ladder, only the upload that a rung has is of use to it.
std::optional<AudienceSummary> audience_in(Rung rung, std::optional<AudienceSummary> audience) {
  if (!audience || rung == kWholeStream) return audience;
  if (audience->ladder.rungs.size() < rung) return std::nullopt;
  const RungCensus census = audience->ladder.rungs[rung - kTopRung];
  audience->receiving = census.measured + census.carriers;
  audience->upload_capacity = {census.upload.bits_per_second + census.carried.bits_per_second};
  return audience;
}

}  // namespace

OriginSwarm::OriginSwarm(const Channel& channel, const EventKey& key, std::shared_ptr<LinkTable> table,
                         const ExchangeConfig& config, const Seed& seed,
                         std::function<void(const Body&)> on_signed)
    : key_(key),
      channel_(channel),
      neighbors_(std::move(table), channel.rung),
      exchange_(channel.crypto, neighbors_, store_, policy_, config, seed),
      packer_(channel.omit_media),
      on_signed_(std::move(on_signed)) {
  for (wire::Lane lane = 0; lane < wire::kLanes; ++lane) exchange_.set_feed(lane, {.age = 0ms});
}

void OriginSwarm::note_video(EventTime born, bool is_own) {
  // After a pause of all rungs, one is the first to go on.
  const Duration step = std::min<Duration>(born - last_video_.value_or(born), kDeadRung / 2);
  lacked_video_ = is_own ? 0ms : lacked_video_ + step;
  last_video_ = born;
}

bool OriginSwarm::live() const { return lacked_video_ < kDeadRung; }

void OriginSwarm::measure(EventTime born, std::size_t size) {
  if (size > 0 || rung() == kWholeStream) stream_rate_ = measure_rate({.born = born, .size = size});
}

Dealing OriginSwarm::publish(Instant now, const Segment& segment, const Context& context) {
  const Dealing dealing = deal(now, segment, context);
  spread(now, context.clock, segment, dealing);
  return dealing;
}

void OriginSwarm::publish(Instant now, const Segment& segment, const Version& version,
                          const Context& context) {
  waited_ = std::max(waited_, context.waited);
  packer_.add(now, segment, version);
  push_pieces(now, context);
}

void OriginSwarm::push_pieces(Instant now, Context context) {
  const Duration newest = std::exchange(context.waited, waited_);
  while (auto piece = packer_.poll(now)) {
    if (last_spread_ == 0 && piece->id == newest_.end) sends_pieces_until_ = now + kSwitchover;
    piece->id = piece->id == newest_.end ? newest_.serial + 1 : next_serial(piece->id, context);
    publish(now, *piece, context);
    note_piece(now, *piece);
    waited_ = newest;
  }
}

void OriginSwarm::flush(Instant now, const Context& context) {
  packer_.flush();
  push_pieces(now, context);
  if (newest_.rung != kWholeStream) notes_.push_back(newest_);
}

void OriginSwarm::note_piece(Instant now, const Segment& piece) {
  newest_ = {rung(), piece.id, PieceIndex::read(piece.media).end(), stream_rate_};
  const HeldSegment* sent = now < sends_pieces_until_ ? store_.find(piece.id) : nullptr;
  if ((sent == nullptr && !piece.keyframe) || notes_.size() >= kMaxNotes) return;
  PieceNote& note = notes_.emplace_back(newest_);
  if (sent != nullptr) note.whole.assign(sent->body()->whole().begin(), sent->body()->whole().end());
}

void OriginSwarm::stand_by(PieceNote note) {
  note.whole = {};
  newest_ = std::move(note);
  stream_rate_ = newest_.stream_rate;
  expect_stream();
}

void OriginSwarm::pass_on(Instant now, EventTime clock, const PieceNote& note) {
  Reader in{note.whole};
  if (auto body = Body::read(channel_, in)) push(now, clock, std::move(*body));
}

void OriginSwarm::end(Instant now, Segment marker, const Context& context) {
  flush(now, context);
  if (rung() != kWholeStream) marker.id = next_serial(marker.id, context);
  publish(now, marker, context);
}

SegmentId OriginSwarm::next_serial(SegmentId number, const Context& context) const {
  return std::max(last_spread_ + 1, std::min(context.run, number));
}

void OriginSwarm::handle_datagram(Instant now, const Datagram& datagram) {
  wire::Packet packet;
  const Neighbor* from = exchange_.receive(now, datagram, packet);
  if (from == nullptr) return;
  for (const wire::Message& message : packet.messages) {
    if (const auto* standby = std::get_if<wire::Standby>(&message)) policy_.name_standby(*from, *standby);
  }
}

void OriginSwarm::tick(Instant now) {
  store_.drop_expired(now);
  exchange_.tick(now);
  part_with_idlers(now);
}

bool OriginSwarm::has_roots() const {
  for (wire::Lane lane = 0; lane < wire::kLanes; ++lane) {
    if (exchange_.supplier().receivers(lane) == 0) return false;
  }
  return true;
}

Dealing OriginSwarm::deal(Instant now, const Segment& segment, const Context& context) {
  const SegmentId expected = std::max(std::exchange(last_spread_, segment.id) + 1, context.run);
  const auto& audience = context.audience;
  if (audience) {
    const Transport& usual = transport_of_audience(audience->viewers, audience->browsers);
    small_rows_ = usual.largest_datagram < kMaxDatagram;
    policy_.set_audience(usual);
  }
  const std::size_t size = channel_.coded_size(segment);
  burst_ = burst_.next(segment.born - std::exchange(last_dealt_, segment.born), size, stream_rate_);
  surplus_.update(now, burst_, lane_rate(stream_rate_, store_.interval()) * wire::kLanes,
                  stream_rate_ > Rate{} ? audience_in(rung(), audience) : std::nullopt);
  Dealing dealing{.first_lane = static_cast<std::uint8_t>(next_lane_),
                  .stream_rate = stream_rate_,
                  .resumes = segment.id > expected,
                  .headroom = surplus_.headroom(),
                  .small_rows = small_rows_};
  // Below a lane's only root all hold the same rows, so neither a bridge nor an early repair brings news.
  if (exchange_.supplier().booked() < 2 * wire::kLanes) dealing.headroom.hedging = false;
  dealing.waited_steps = std::min<std::int64_t>(context.waited / Dealing::kWaitingStep, UINT8_MAX);
  dealing.spare = surplus_.take_spare(burst_, shape_of(header_of(segment, size, dealing)).blocks);
  next_lane_ = (next_lane_ + packets_dealt(header_of(segment, size, dealing))) % wire::kLanes;
  return dealing;
}

// After a restart, viewers know the stream's rate before we do. With it, all places are taken again by the
// time of the first segment.
void OriginSwarm::recall_rate() {
  const Rate rate = polled_rate(neighbors_.all());
  policy_.expect_rate(rate);
  rate_known_ = std::max(rate, newest_.stream_rate) > Rate{};
}

Rate OriginSwarm::measure_rate(const Segment& segment) {
  recent_sizes_.emplace_back(segment.born, segment.size);
  while (segment.born - recent_sizes_.front().first > kRateWindow - 10ms) recent_sizes_.pop_front();
  const Duration span = segment.born - recent_sizes_.front().first;
  if (span < (rate_known_ ? kFairWindow : 300ms)) return stream_rate_;
  // After a pause of the source, the old rate is a better guess than a short window.
  rate_known_ = rate_known_ || span >= kFairWindow;
  // The two at the ends count half, or a short window would read high whenever both are keyframes.
  std::int64_t bytes = -static_cast<std::int64_t>(recent_sizes_.front().second + segment.size) / 2;
  for (const auto& [born, size] : recent_sizes_) bytes += static_cast<std::int64_t>(size);
  // Viewers book their uplinks by this figure, so it moves only when it must.
  const Rate rate = Rate::of(bytes, span);
  return rate > stream_rate_ * 1.03 || rate < stream_rate_ * 0.95 || span < kRateWindow - 100ms
             ? rate
             : stream_rate_;
}

void OriginSwarm::spread(Instant now, EventTime clock, const Segment& segment, const Dealing& dealing) {
  const wire::SegmentHeader header = header_of(segment, channel_.coded_size(segment), dealing);
  push(now, clock, Body::sign(channel_, key_, header, segment, dealing));
}

void OriginSwarm::push(Instant now, EventTime clock, Body body) {
  const wire::SegmentHeader header = body.header();
  HeldSegment* held = store_.add(now, channel_, header, now - (clock - body.born()));
  if (held == nullptr) return;
  held->set_body(std::move(body));
  held->set_seals(seal_rows(channel_, key_, header, *held->body()));
  store_.note_verified(now, *held);
  exchange_.release(now, *held);
  if (on_signed_) on_signed_(*held->body());
}

void OriginSwarm::part_with_idlers(Instant now) {
  if (now < next_parting_) return;
  next_parting_ = now + kVisit / 10;
  const auto& all = neighbors_.all();
  std::vector<PeerId> standbys;
  for (const Neighbor* root : all) {
    if (const auto standby = policy_.standby_of(*root); standby && root->served_lanes != 0)
      standbys.push_back(*standby);
  }
  std::ranges::sort(standbys);
  for (std::size_t i = all.size(); i-- > 0;) {
    const bool idle = now - std::max(all[i]->opened, neighbors_.seats().until(all[i]->id)) > kVisit;
    if (idle && !std::ranges::binary_search(standbys, all[i]->peer)) neighbors_.part(*all[i]);
  }
}

}  // namespace mixcast
