#pragma once

#include <array>

#include "base/random.h"
#include "protocol/coding/field.h"

// Random linear coding of one segment. A *row* is a coded packet: one coefficient for each block, then that
// combination of the blocks.
namespace mixcast::coding {

struct Shape {
  int blocks = 0;
  std::size_t block_bytes = 0;

  [[nodiscard]] std::size_t row_bytes() const { return blocks + block_bytes; }
  [[nodiscard]] std::size_t total_bytes() const { return blocks * block_bytes; }
};

// The coefficients of a fixed code: first each block as it is, then the rows of a Cauchy matrix. Any of its
// rows are independent, up to the number of blocks.
void systematic_factors(int index, ByteSpan factors);

// All blocks of a segment, end to end, followed by kMinRowBytes of readable space.
class Source {
 public:
  Source(Shape shape, const std::uint8_t* blocks) : shape_(shape), blocks_(blocks) {}

  void mix(Random& random, ByteSpan row) const;
  void systematic(int index, ByteSpan row) const;
  // Whether a row's payload is what its coefficients say.
  [[nodiscard]] bool explains(ByteView row) const;

 private:
  void fill_payload(ByteSpan row) const;

  Shape shape_;
  const std::uint8_t* blocks_;
};

// The rows of a segment that have arrived so far.
//
// Elimination is progressive, but runs on the coefficients alone, beside a record of the steps taken; solve()
// applies those steps to the payloads once. Rows are kept as they came, for two reasons. mix() can give each
// a non-zero factor, so a mix always carries the newest row; a mix of reduced rows would cancel it once in
// 256 times, as bad as the network's own loss. And after a failed check, each row can be blamed on its
// sender.
class Generation {
 public:
  explicit Generation(Shape shape);

  // Keeps the row if it raises the rank.
  bool add(ByteView row);
  // A random combination of all rows. Needs a rank of 1 or more.
  void mix(Random& random, ByteSpan row) const;
  // Writes the blocks. Needs full rank.
  void solve(ByteSpan blocks) const;

  [[nodiscard]] int rank() const { return rank_; }
  [[nodiscard]] int deficit() const { return shape_.blocks - rank_; }
  // In the order in which they were kept.
  [[nodiscard]] ByteView row(int index) const;

 private:
  // Reduced coefficients, then the combination of kept rows that gives them.
  [[nodiscard]] ByteSpan reduced(int index);
  [[nodiscard]] const std::uint8_t* rows() const { return memory_.data() + shape_.blocks * reduced_bytes_; }

  Shape shape_;
  std::size_t reduced_bytes_;
  int rank_ = 0;
  std::array<std::uint8_t, kMaxBlocks> pivots_{};
  Bytes memory_;  // The reduced rows, then the kept ones.
};

}  // namespace mixcast::coding
