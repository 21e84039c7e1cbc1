#include "lab/failover/server.h"

#include "lab/stand_in_crypto.h"

namespace mixcast::lab::failover {
namespace {

// In run_origin's order: a segment that is added later would replace the mark's term.
HighWater high_water(const Disk& disk, const HighWater& mark = {}) {
  HighWater water;
  for (const auto& [id, segment] : disk.segments) water.add(segment);
  water.add(mark);
  return water;
}

OriginConfig origin_config(Instant now, const Setup& setup, const Disk& disk) {
  const HighWater water = high_water(disk, disk.key_mark);
  return {.event{.key = event_key(),
                 .trackers = setup.trackers(),
                 .delay = setup.delay,
                 .wall_clock = wall_clock_at(now),
                 .last_stored = water.time,
                 .last_term = water.term,
                 .elected = true},
          .uplink = Rate::kbps(10'000)};
}

standby::MemberConfig member_config(Instant now, const Setup& setup, Host host, const Disk& disk) {
  const HighWater water = high_water(disk);
  standby::MemberConfig config{
      .key = event_key(),
      .address = setup.sabotage == Sabotage::kSameRank ? Address{} : address_of(host),
      .copy_rate = setup.copy_rate,
      .even_if_unfit = setup.even_if_unfit,
      .stored{water.number, setup.sabotage == Sabotage::kDiskHidesAge ? wall_clock_at(now) : water.born},
      .notes = disk.notes,
      .disk = disk.id,
      .disk_age = now - disk.since,
      .stored_term = water.term};
  for (Host other = 0; other < setup.servers; ++other) {
    if (other != host) config.partners.push_back(address_of(other));
  }
  return config;
}

}  // namespace

const EventKey& event_key() {
  static const EventKey key = stand_in_crypto().event_key({});
  return key;
}

Server::Server(Instant now, const Setup& setup, Host host, const Disk& disk, std::uint64_t luck)
    : random_(luck),
      publisher_(
          now, stand_in_crypto(), {origin_config(now, setup, disk), high_water(disk, disk.key_mark).number},
          [this] { return next_seed(); }, *this),
      shared_port_(setup.own_trackers ? share_port(now, setup, host) : nullptr),
      partnership_(publisher_.join_partners(
          now, member_config(now, setup, host, disk), standby::MemberId{random_.next() | 1},
          shared_port_ ? static_cast<Node&>(*shared_port_) : publisher_.origin())) {}

Server::Outbox Server::turn(Instant now) {
  Outbox outbox;
  while (!inbox.cuts.empty() && inbox.cuts.back().born > input_closed_) inbox.cuts.pop_back();
  if (input_closed_ != kNever && inbox.cuts.empty()) partnership_.end_input();
  for (auto& [from, bytes, arrived] : std::exchange(inbox.packets, {}))
    partnership_.handle_datagram(now, {from, bytes, arrived});
  if (now >= partnership_.next_wakeup()) partnership_.handle_wakeup(now);
  transmit(now, outbox);  // As the real loop does, before the member has had its turn.
  for (Segment& segment : std::exchange(inbox.stored, {})) publisher_.note_stored(now, {std::move(segment)});

  if (shared_port_) partnership_.note_viewer_reached(shared_port_->tracker().viewer_reached());
  // As its neighbors, whose links outlast a silence by some seconds.
  if (inbox.reaches_viewers && state().acts()) neighbor_heard_ = now;
  if (state().acts() && now - neighbor_heard_ < tuning::kLinkTimeout)
    partnership_.note_neighbors(now, neighbor_heard_);
  for (standby::Input& input : std::exchange(inbox.inputs, {}))
    partnership_.member().handle(now, std::move(input));
  publisher_.advance(now);
  while (auto published = publisher_.poll_published())
    outbox.published.push_back(std::move(published->segment));
  while (auto output = partnership_.member().poll(now)) outbox.outputs.push_back(std::move(*output));
  while (auto news = partnership_.poll_news()) outbox.news.push_back(std::move(*news));
  while (auto segment = publisher_.poll_numbered(now)) outbox.to_store.push_back(std::move(*segment));
  transmit(now, outbox);
  return outbox;
}

void Server::transmit(Instant now, Outbox& outbox) {
  std::array<std::uint8_t, kMaxDatagram> buffer;
  while (const auto sent = partnership_.poll_transmit(now, buffer))
    outbox.packets.emplace_back(sent->to, Bytes{buffer.data(), buffer.data() + sent->size});
}

Seed Server::next_seed() {
  Seed seed{};
  Writer{seed}.u64(random_.next());
  return seed;
}

std::unique_ptr<SharedPort> Server::share_port(Instant now, const Setup& setup, Host host) {
  TrackerConfig config{
      .channel = event_key().channel, .wall_clock = wall_clock_at(now), .public_address = address_of(host)};
  config.max_viewers = kTrackerSeats;
  return std::make_unique<SharedPort>(publisher_.origin(),
                                      Tracker{now, stand_in_crypto(), config, next_seed()}, address_of(host),
                                      setup.trackers());
}

std::optional<Cut> Server::poll_cut(Instant) {
  if (inbox.cuts.empty()) return std::nullopt;
  Cut cut = std::move(inbox.cuts.front());
  inbox.cuts.pop_front();
  return cut;
}

}  // namespace mixcast::lab::failover
