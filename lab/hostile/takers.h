#pragma once

#include <set>

#include "lab/hostile/liars.h"

namespace mixcast::lab {

// Orders every lane from every neighbor, at the highest bid and from the start, and repairs on top of that.
class Glutton final : public Liar {
 public:
  using Liar::amend;
  bool amend(Instant now, PeerId to, wire::Status& status) override;
  void amend(Instant now, Bytes& notes) override;

 private:
  SegmentId newest_ = 0;
};

// A glutton that no one neighbor can tell from an honest leaf: it offers nothing, bids little, and orders
// only two lanes from each.
class SlyGlutton : public Liar {
 public:
  using Liar::amend;
  bool amend(Instant now, PeerId to, wire::Status& status) override;
};

// A sly glutton that gives the trackers no word that it could be held to.
class SilentGlutton final : public SlyGlutton {
 public:
  using SlyGlutton::amend;
  bool amend(Instant /*now*/, tracking::Statement& /*statement*/) override { return false; }
};

// A boaster that knows its gang's keys. It tells the trackers that its lanes come from other members, and
// that the gang's first member is the root of them all.
class Accomplice final : public Boaster {
 public:
  using Boaster::amend;
  explicit Accomplice(int member) : member_(member) {}
  Seed choose_key(const Crypto& crypto, const ChannelId& channel, const Seed& seed) override;
  bool amend(Instant now, tracking::Statement& statement) override;

 private:
  int member_;
  tracking::Sources sources_;
};

// Makes the highest bid, and relays faithfully, but only to the first hundred of its own kind.
class Clique final : public Conduct {
 public:
  explicit Clique(int member) : member_(member) {}
  Seed choose_key(const Crypto& crypto, const ChannelId& channel, const Seed& seed) override;
  bool amend(Instant now, PeerId to, wire::Status& status) override;

 private:
  int member_;
  std::set<PeerId> members_;
};

// Relays faithfully, but tells the trackers that each of its neighbors takes a whole stream from it.
class Slanderer final : public Conduct {
 public:
  bool amend(Instant now, tracking::Statement& statement) override;
};

}  // namespace mixcast::lab
