#include "protocol/coding/generation.h"

#include <algorithm>

#include "base/node.h"

namespace mixcast::coding {
namespace {

void draw_nonzero(Random& random, ByteSpan factors) {
  std::uint64_t bits = 0;
  for (std::size_t i = 0; i < factors.size(); ++i, bits >>= 16) {
    if (i % 4 == 0) bits = random.next();
    factors[i] = static_cast<std::uint8_t>(1 + ((bits & 0xffff) * 255 >> 16));
  }
}

}  // namespace

void systematic_factors(int index, ByteSpan factors) {
  const auto blocks = static_cast<int>(factors.size());
  for (int i = 0; i < blocks; ++i) factors[i] = index < blocks ? i == index : inverse(index ^ i);
}

void Source::mix(Random& random, ByteSpan row) const {
  draw_nonzero(random, row.first(shape_.blocks));
  fill_payload(row);
}

void Source::systematic(int index, ByteSpan row) const {
  systematic_factors(index, row.first(shape_.blocks));
  if (index >= shape_.blocks) return fill_payload(row);
  copy_bytes({blocks_ + index * shape_.block_bytes, shape_.block_bytes}, row.subspan(shape_.blocks));
}

bool Source::explains(ByteView row) const {
  std::array<std::uint8_t, kMaxDatagram> buffer;
  const ByteSpan truth = ByteSpan{buffer}.first(row.size());
  copy_bytes(row.first(shape_.blocks), truth);
  fill_payload(truth);
  return std::ranges::equal(row, truth);
}

void Source::fill_payload(ByteSpan row) const {
  combine(row.first(shape_.blocks), blocks_, shape_.block_bytes, row.subspan(shape_.blocks));
}

Generation::Generation(Shape shape)
    : shape_(shape),
      reduced_bytes_(2 * static_cast<std::size_t>(shape.blocks) <= kMinRowBytes ? kMinRowBytes
                                                                                : 2 * kMaxBlocks),
      memory_(shape.blocks * (reduced_bytes_ + shape.row_bytes()) + kMinRowBytes) {
  MIXCAST_CHECK(shape.blocks >= 1 && shape.blocks <= kMaxBlocks);
}

bool Generation::add(ByteView row) {
  MIXCAST_CHECK(row.size() == shape_.row_bytes());
  if (deficit() == 0) return false;

  const ByteSpan fresh = reduced(rank_);
  std::ranges::fill(fresh, 0);
  copy_bytes(row.first(shape_.blocks), fresh);
  fresh[shape_.blocks + rank_] = 1;

  // The earlier rows are fully reduced, so one combination of them clears all their pivots.
  std::array<std::uint8_t, kMaxBlocks> factors;
  for (int i = 0; i < rank_; ++i) factors[i] = row[pivots_[i]];
  factors[rank_] = 1;
  std::array<std::uint8_t, 2 * kMaxBlocks> buffer;
  const ByteSpan rest = ByteSpan{buffer}.first(reduced_bytes_);
  combine(ByteView{factors}.first(rank_ + 1), memory_.data(), reduced_bytes_, rest);

  int pivot = 0;
  while (pivot < shape_.blocks && rest[pivot] == 0) ++pivot;
  if (pivot == shape_.blocks) return false;

  const std::array scale{inverse(rest[pivot])};
  combine(scale, rest.data(), 0, fresh);
  for (int i = 0; i < rank_; ++i) add_multiple(reduced(i)[pivot], fresh, reduced(i));

  copy_bytes(row, ByteSpan{memory_}.subspan(shape_.blocks * reduced_bytes_ + rank_ * row.size()));
  pivots_[rank_++] = static_cast<std::uint8_t>(pivot);
  return true;
}

void Generation::mix(Random& random, ByteSpan row) const {
  std::array<std::uint8_t, kMaxBlocks> buffer;
  const ByteSpan factors = ByteSpan{buffer}.first(rank_);
  draw_nonzero(random, factors);
  combine(factors, rows(), shape_.row_bytes(), row);
}

void Generation::solve(ByteSpan blocks) const {
  MIXCAST_CHECK(deficit() == 0 && blocks.size() == shape_.total_bytes());
  for (int i = 0; i < rank_; ++i) {
    const ByteView steps = ByteView{memory_}.subspan(i * reduced_bytes_ + shape_.blocks, shape_.blocks);
    combine(steps, rows() + shape_.blocks, shape_.row_bytes(),
            blocks.subspan(pivots_[i] * shape_.block_bytes, shape_.block_bytes));
  }
}

ByteView Generation::row(int index) const {
  return {rows() + index * shape_.row_bytes(), shape_.row_bytes()};
}

ByteSpan Generation::reduced(int index) {
  return ByteSpan{memory_}.subspan(index * reduced_bytes_, reduced_bytes_);
}

}  // namespace mixcast::coding
