#pragma once

#include <vector>

#include "lab/sim/parcel.h"

namespace mixcast::lab {

// Carries parcels from the thread that sent them in one round to their receiver's shard in the next.
// Each thread has two boxes for each shard, and fills one while the other is read, so nothing is locked.
class Post {
 public:
  Post(int threads, int shards) : threads_(threads), shards_(shards), boxes_(2UL * threads * shards) {}

  // Between rounds.
  void next_round() { ++round_; }

  void send(int thread, const Parcel& parcel, ByteView bytes) {
    Box& box = box_of(round_, thread, parcel.flight.to.host % shards_);
    if (box.round != round_) box.crate.clear();
    box.round = round_;
    box.crate.add(parcel, bytes);
  }

  // What was sent in the last round. Each sender's parcels come in their order.
  template <typename Visit>
  void collect(int shard, Visit visit) {
    for_each_crate(shard, [](Crate& crate) { crate.warm(); });
    for_each_crate(shard, [&](Crate& crate) { crate.for_each(visit); });
  }

 private:
  // Stamped, not emptied, so that a reader writes nothing to the sender's cache lines.
  struct Box {
    std::int64_t round = 0;
    Crate crate;
  };

  template <typename Visit>
  void for_each_crate(int shard, Visit visit) {
    for (int thread = 0; thread < threads_; ++thread) {
      if (Box& box = box_of(round_ - 1, thread, shard); box.round == round_ - 1) visit(box.crate);
    }
  }

  Box& box_of(std::int64_t round, int thread, int shard) {
    return boxes_[((round % 2) * threads_ + thread) * shards_ + shard];
  }

  int threads_;
  int shards_;
  std::int64_t round_ = 1;
  std::vector<Box> boxes_;
};

}  // namespace mixcast::lab
