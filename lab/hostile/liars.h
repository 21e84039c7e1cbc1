#pragma once

#include <map>

#include "base/random.h"
#include "protocol/mesh/supply/conduct.h"

namespace mixcast::lab {

void append(Bytes& notes, const wire::Message& message);

// Bids, offers and grants as its uplink entitles it to, and never pushes.
class Liar : public Conduct {
 public:
  bool amend(Instant /*now*/, wire::Coded& /*packet*/, ByteSpan /*row*/) override { return false; }
};

// A liar that outbids everyone, so as to get next to the origin, and offers every lane sooner than anyone.
class Boaster : public Liar {
 public:
  using Liar::amend;
  bool amend(Instant now, PeerId to, wire::Status& status) override;
  void amend(Presence& presence) override {
    if (presence.ladder.watched != kWholeStream) presence.upload_capacity = Rate::kbps(100'000);
  }
};

// A boaster that places its orders and then sends only empty datagrams, so that no later status can cost it a
// place.
class Squatter final : public Boaster {
 public:
  using Boaster::amend;
  bool amend(Instant now, PeerId to, wire::Status& status) override;

 private:
  std::map<PeerId, Instant> ordered_;  // When each supplier was first asked.
};

// A liar that tries keys until its id ends in 16 zero bits, which is how a witness says "nobody".
class Impostor final : public Liar {
 public:
  Seed choose_key(const Crypto& crypto, const ChannelId& channel, const Seed& seed) override;
};

// Advertises segments that do not exist, a wrong stream rate, and leads that are too good to be true.
class AdvertForger final : public Conduct {
 public:
  explicit AdvertForger(Random random) : random_(random) {}
  bool amend(Instant now, PeerId to, wire::Status& status) override;
  void amend(Instant now, Bytes& notes) override;

 private:
  Random random_;
};

// Relays faithfully, but lies about time: its stamps say that its neighbors' uplinks are queueing, its probe
// reports are wildly off, and it reports datagrams as missing that came.
class FalseWitness final : public Conduct {
 public:
  explicit FalseWitness(Random random) : random_(random) {}
  bool amend(Instant now, PeerId to, wire::Status& status) override;
  void amend(Instant now, Bytes& notes) override;

 private:
  Random random_;
};

}  // namespace mixcast::lab
