#include "viewer/player/feed.h"

namespace mixcast {
namespace {

constexpr Duration kLongestSilence = 1100ms;  // A segment holds at most 1 s.
constexpr Duration kOldest = 6s;              // Promise 2.
constexpr std::size_t kLabelBytes = 24;
constexpr std::size_t kMaxRemembered = 512;
constexpr int kSecondsBetweenNulls = 5;

void move_all(auto& from, auto& to) {
  to.insert(to.end(), from.begin(), from.end());
  from.clear();
}

void add(auto& streams, std::weak_ptr<http::Stream> stream) {
  std::erase_if(streams, [](const auto& other) { return other.expired(); });
  streams.push_back(std::move(stream));
}

void end_all(auto& streams) {
  for (const auto& stream : std::exchange(streams, {})) {
    if (const auto open = stream.lock()) open->end();
  }
}

}  // namespace

void PlayerFeed::add_player(std::weak_ptr<http::Stream> stream) { add(players_.waiting, std::move(stream)); }

void PlayerFeed::add_page(Instant now, std::weak_ptr<http::Stream> stream) {
  for (const Recent& recent : since_keyframe_) stream.lock()->send(recent.labeled(now));
  add(since_keyframe_.empty() ? pages_.waiting : pages_.receiving, std::move(stream));
}

void PlayerFeed::play(Instant now, Duration age, Segment segment, PlayedRung rung) {
  note_break(segment);
  tables_.observe(segment.media);
  if (segment.keyframe) send_tables(age, segment);
  const Recent recent{segment.id, segment.keyframe, now - age,
                      std::make_shared<const Bytes>(std::move(segment.media)), rung};
  for (const auto& page : pages_.admit(segment.keyframe)) page.lock()->send(recent.labeled(now));
  // In a ladder, it was another rung's picture. Only a page needs its number, to see that nothing is missing.
  if (recent.media->empty() && !segment.keyframe) return;
  idle_seconds_ = 0;
  remember(recent);
  for (const auto& player : players_.admit(segment.keyframe))
    player.lock()->send_within(kOldest - age, recent.media);
}

void PlayerFeed::keep_alive() {
  if (++idle_seconds_ % kSecondsBetweenNulls != 0) return;
  Bytes packet{0x47, 0x1f, 0xff, 0x10};
  packet.resize(188, 0xff);
  const Chunk null = std::make_shared<const Bytes>(std::move(packet));
  for (const Streams* streams : {&players_.waiting, &players_.receiving}) {
    for (const auto& stream : *streams) {
      if (const auto open = stream.lock()) open->send(null);
    }
  }
}

void PlayerFeed::end() {
  since_keyframe_.clear();
  for (Clients* clients : {&players_, &pages_}) {
    end_all(clients->waiting);
    end_all(clients->receiving);
  }
}

void PlayerFeed::note_break(const Segment& next) {
  const bool missing = skips_.follows_skip(next);
  if (missing) move_all(players_.receiving, players_.waiting);
  if (missing || (next.born - last_born_ > kLongestSilence && !skips_.has_next_picture())) {
    end_all(pages_.receiving);
    since_keyframe_.clear();
  }
  last_born_ = next.born;
}

// To the players that are about to begin, if the keyframe has none.
void PlayerFeed::send_tables(Duration age, const Segment& keyframe) const {
  const Chunk tables = std::make_shared<const Bytes>(tables_.lacked_by(keyframe.media));
  for (const auto& player : players_.waiting) {
    if (const auto open = player.lock(); open && !tables->empty()) open->send_within(kOldest - age, tables);
  }
}

void PlayerFeed::remember(const Recent& recent) {
  if (recent.keyframe || since_keyframe_.size() == kMaxRemembered) since_keyframe_.clear();
  if (recent.keyframe || !since_keyframe_.empty()) since_keyframe_.push_back(recent);
}

const PlayerFeed::Streams& PlayerFeed::Clients::admit(bool keyframe) {
  if (keyframe) move_all(waiting, receiving);
  std::erase_if(receiving, [](const auto& stream) { return stream.expired(); });
  return receiving;
}

PlayerFeed::Chunk PlayerFeed::Recent::labeled(Instant now) const {
  Bytes bytes(kLabelBytes + media->size());
  Writer out{bytes};
  out.u48(id);
  out.u8(rung.number);
  out.u8((keyframe ? 0x80 : 0) | (rung.audio_only ? 0x40 : 0));
  out.u64(now.time_since_epoch() / 1ms);
  out.u32(std::max<Duration>(now - born, 0ms) / 1ms);
  out.u32(media->size());
  out.bytes(*media);
  return std::make_shared<const Bytes>(std::move(bytes));
}

}  // namespace mixcast
