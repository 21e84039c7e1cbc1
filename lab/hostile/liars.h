#pragma once

#include "base/random.h"
#include "mesh/supply/conduct.h"

namespace mixcast::lab {

// Bids, offers and grants as its uplink entitles it to, and never pushes.
class Liar : public Conduct {
 public:
  bool amend(Instant /*now*/, wire::Coded& /*packet*/, ByteSpan /*row*/) override { return false; }
};

// A liar that outbids everyone, so as to get next to the origin, and offers every lane sooner than anyone.
class Boaster final : public Liar {
 public:
  using Liar::amend;
  void amend(Instant now, wire::Status& status) override;
};

// Advertises segments that do not exist, a wrong stream rate, and leads that are too good to be true.
class AdvertForger final : public Conduct {
 public:
  explicit AdvertForger(Random random) : random_(random) {}
  void amend(Instant now, wire::Status& status) override;
  void amend(Instant now, Bytes& notes) override;

 private:
  Random random_;
};

// Orders every lane from every neighbor, at the highest bid and from the start, and repairs on top of that.
class Glutton final : public Liar {
 public:
  using Liar::amend;
  void amend(Instant now, wire::Status& status) override;
  void amend(Instant now, Bytes& notes) override;

 private:
  SegmentId newest_ = 0;
};

// Relays faithfully, but lies about time: its stamps say that its neighbors' uplinks are queueing, its probe
// reports are wildly off, and it reports datagrams as missing that came.
class FalseWitness final : public Conduct {
 public:
  explicit FalseWitness(Random random) : random_(random) {}
  void amend(Instant now, wire::Status& status) override;
  void amend(Instant now, Bytes& notes) override;

 private:
  Random random_;
};

}  // namespace mixcast::lab
