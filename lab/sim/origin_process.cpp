#include <deque>

#include "edge/shared_port.h"
#include "lab/record/fingerprint.h"
#include "lab/sim/launch.h"
#include "lab/strategy/recut.h"
#include "lab/strategy/rival.h"
#include "media/gatherer.h"
#include "protocol/mesh/origin.h"

namespace mixcast::lab {
namespace {

constexpr Duration kQuietInput = 1ms;  // From a frame's arrival to its cut.
constexpr Duration kDiskSync = 1500us;

std::vector<Address> relays_of(const World& world) {
  std::vector<Address> relays;
  for (HostId host = 0; host < std::ssize(world.hosts); ++host) {
    if (world.hosts[host].behavior == Behavior::kRelay) relays.push_back(address_of({host}));
  }
  return relays;
}

OriginConfig config_of(const World& world, Duration now) {
  return {.event{.key = world.key,
                 .trackers = world.trackers,
                 .delay = world.record.facts.in_step ? std::optional{world.record.facts.delay} : std::nullopt,
                 .wall_clock = world.wall_clock(kOriginHost, now),
                 .last_stored = world.disk.last_stored(),
                 .own_tickets = world.scenario.origin.tickets},
          .uplink = world.hosts[kOriginHost].upload * world.scenario.origin.told,
          .relays = relays_of(world),
          .omit_media = true};
}

// Stands for the source's bytes from `offset` on. It is coded, carried and verified as they would be.
Bytes token_for(std::size_t offset) {
  Bytes token(kTokenBytes);
  Random random{offset};
  for (Writer writer{token}; writer.room() > 0;) writer.u64(random.next());
  return token;
}

// Reads the source, cuts it, and publishes each segment once it is on disk.
template <typename OriginType>
class OriginProcess final : public Process {
 public:
  OriginProcess(World& world, const Tick& now, const Seed& seed, const auto&... strategy)
      : world_(world),
        origin_(now.local, world.crypto, config_of(world, now.at), seed, strategy...),
        frames_(std::ranges::lower_bound(world.frames, now.at, {}, &Frame::due), world.frames.end()) {
    // One that restarts learns the ladder only from its first keyframe.
    if constexpr (std::is_same_v<OriginType, Origin>) {
      if (now.at <= 0s) origin_.set_ladder(now.local, world.scenario.stream.ladder());
    }
    if (!world.scenario.origin.own_tracker) return;
    const Address self = address_of({kOriginHost});
    const TrackerConfig config{.channel = world.key.channel,
                               .wall_clock = world.wall_clock(kOriginHost, now.at)};
    shared_port_.emplace(origin_,
                         Tracker{now.local, world.crypto, config, world.crypto.derive(seed, "tracker")}, self,
                         world.trackers);
  }

  Node& node() override { return shared_port_ ? static_cast<Node&>(*shared_port_) : origin_; }

  void drain(const Tick& now) override {
    if (origin_.ready() && may_cut_ == Duration::max()) may_cut_ = now.at;
    while (const auto warning = origin_.poll_warning()) {
      world_.record.warnings.push_back(fmt::format("origin at {:.1f} s: {}", to_seconds(now.at), *warning));
    }
  }

  [[nodiscard]] Duration next_chore() const override {
    return std::min({next_cut(), gathered_at_, next_sync()});
  }
  void do_chore(const Tick& now) override {
    if (next_sync() <= std::min(next_cut(), gathered_at_)) return publish(now);
    if (next_cut() <= gathered_at_) read_frame(now);
    poll_gatherer(now);
  }

 private:
  struct Write {
    Segment segment;
    Publication publication;
    std::vector<Version> versions;
  };

  [[nodiscard]] Duration next_cut() const {
    return frames_.empty() ? Duration::max() : std::max(frames_.front().due + kQuietInput, may_cut_);
  }
  [[nodiscard]] Duration next_sync() const {
    return writes_.empty() ? Duration::max() : writes_.front().publication.published;
  }

  void read_frame(const Tick& now) {
    const Frame& frame = frames_.front();
    frames_ = frames_.subspan(1);
    if (!offset_ && frame.begins_group()) offset_ = frame.offset;
    for (std::size_t done = 0; offset_ && done < frame.size; done += kMaxSegmentBytes) cut(now, frame, done);
  }

  void cut(const Tick& now, const Frame& frame, std::size_t from) {
    const Cut part{.born = now.local - (now.at - frame.due),
                   .keyframe = frame.begins_group() && from == 0,
                   .size = std::min(frame.size - from, kMaxSegmentBytes)};
    if (world_.rival != nullptr) {
      for (const Cut& cut : recut(*world_.rival, open_, part)) write(now, cut);
    } else if (frame.rung != kWholeStream) {
      write(now, part);
      add_versions(writes_.back(), frame.rung);
    } else if (const auto gathered = gatherer_.add(now.local, part)) {
      write(now, *gathered);
    }
  }

  void poll_gatherer(const Tick& now) {
    if (const auto gathered = next_cut() > now.at ? gatherer_.poll(now.local) : std::nullopt)
      write(now, *gathered);
    const Instant wakeup = gatherer_.next_wakeup();
    gathered_at_ = wakeup == kNever ? Duration::max() : now.at + std::max(wakeup - now.local, Duration{1ms});
  }

  [[nodiscard]] Duration due_of(std::size_t offset) const {
    return std::prev(std::ranges::upper_bound(world_.frames, offset, {}, &Frame::offset))->due;
  }

  void write(const Tick& now, const Cut& cut) {
    may_cut_ = now.at + 1ms;

    const std::size_t offset = std::exchange(*offset_, *offset_ + cut.size);
    Segment segment = origin_.number(cut);
    segment.media = token_for(offset);
    writes_.push_back({segment,
                       {.segment = segment.id,
                        .born = due_of(offset),
                        .filled = due_of(offset + cut.size - 1),
                        .published = now.at + kDiskSync,
                        .offset = offset,
                        .size = segment.size,
                        .keyframe = segment.keyframe,
                        .fingerprint = fingerprint_of(segment.media)}});
  }

  // A segment of a ladder is one rung's frame, and at a switch point also the tables.
  void add_versions(Write& write, Rung owner) const {
    const std::size_t rungs = world_.scenario.stream.rungs.size();
    const std::size_t table = write.segment.keyframe ? kTsPacketBytes : 0;
    for (Rung rung = kTopRung; rung <= rungs; ++rung) {
      const std::size_t size = 2 * table + (rung == owner ? write.segment.size - (1 + rungs) * table : 0);
      Bytes token = token_for(write.publication.offset + rung);
      token.resize(std::min(size, PieceIndex::kTokenBytes));
      write.publication.versions.push_back({size, fingerprint_of(token)});
      write.versions.push_back({size, std::move(token), rung == owner});
    }
  }

  void publish(const Tick& now) {
    const Write& write = writes_.front();
    world_.disk.store(now.at, write.segment.born);
    world_.just_published.push_back(write.publication);
    if constexpr (std::is_same_v<OriginType, Origin>) {
      origin_.set_ladder(now.local, world_.scenario.stream.ladder());
      origin_.publish(now.local, write.segment, write.versions);
    } else {
      origin_.publish(now.local, write.segment);
    }
    writes_.pop_front();
  }

  World& world_;
  OriginType origin_;
  std::optional<SharedPort> shared_port_;
  Gatherer gatherer_;
  Duration gathered_at_ = Duration::max();
  Cut open_;                            // What a rival has gathered.
  std::span<const Frame> frames_;       // Still to come.
  std::optional<std::size_t> offset_;   // Of the next segment, once it has seen a keyframe.
  Duration may_cut_ = Duration::max();  // Input waits for a safe number, and then gets one a millisecond.
  std::deque<Write> writes_;
};

}  // namespace

std::unique_ptr<Process> start_origin(World& world, const Tick& now, const Seed& seed) {
  if (world.rival != nullptr)
    return std::make_unique<OriginProcess<RivalOrigin>>(world, now, seed, *world.rival);
  return std::make_unique<OriginProcess<Origin>>(world, now, seed);
}

}  // namespace mixcast::lab
