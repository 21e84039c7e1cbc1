#include "protocol/mesh/ladder/packer.h"

#include <utility>

namespace mixcast {
namespace {

constexpr double kWorthwhileBytes = 7000;  // A packet for each lane.
constexpr Duration kLongestWait = 95ms;
static_assert(kLongestWait / PieceIndex::kStep <= UINT16_MAX);
static_assert(kMaxSegmentBytes + PieceIndex::bytes_for(PieceIndex::kMaxVersions) <= UINT16_MAX);

}  // namespace

void Packer::add(Instant now, const Segment& segment, const Version& version) {
  if (!takes(segment, version)) flush();
  if (index_.versions.empty()) {
    open_ = {.id = segment.id, .keyframe = segment.keyframe};
    index_.first = segment.id;
  }
  // A piece is as old as its first byte.
  if (index_.versions.empty() || (open_.size == 0 && version.size > 0)) {
    open_.born = segment.born;
    due_ = now + kLongestWait;
  }
  index_.versions.push_back({version.size, open_.size == 0 ? 0ms : segment.born - open_.born});
  open_.size += version.size;
  open_.media.insert(open_.media.end(), version.media.begin(), version.media.end());
  if (!version.has_video) return;
  mean_size_ += (static_cast<double>(version.size) - mean_size_) / 32;
  ++pictures_;
  if ((pictures_ + 1) * mean_size_ > kWorthwhileBytes || static_cast<double>(open_.size) >= kWorthwhileBytes)
    flush();
}

void Packer::flush() {
  if (index_.versions.empty()) return;
  open_.size += PieceIndex::bytes_for(index_.versions.size());
  open_.media.resize(omit_media_ ? std::min(open_.size, kSimulatedPieceBytes) : open_.size);
  std::exchange(index_, {}).write(open_.media);
  done_.push_back(std::exchange(open_, {}));
  due_ = kNever;
  pictures_ = 0;
}

std::optional<Segment> Packer::poll(Instant now) {
  if (now >= due_) flush();
  if (done_.empty()) return std::nullopt;
  Segment piece = std::move(done_.front());
  done_.pop_front();
  return piece;
}

bool Packer::takes(const Segment& segment, const Version& version) const {
  return !segment.keyframe && segment.id == index_.end() && segment.born - open_.born < kLongestWait &&
         index_.versions.size() < PieceIndex::kMaxVersions && open_.size + version.size <= kMaxSegmentBytes;
}

}  // namespace mixcast
