#include "origin/join/takes.h"

#include <boost/icl/interval_set.hpp>

namespace mixcast::joiner {
namespace {

using Positions = boost::icl::interval_set<std::int64_t>;

std::int64_t begin_of(const Log* log) { return log->source.offset; }
std::int64_t own_begin_of(const Log* log) { return log->source.offset + log->made_up; }

Piece slice(Piece piece, std::int64_t from, std::int64_t to) {
  const std::int64_t skipped = std::max<std::int64_t>(from - piece.position, 0);
  piece.clip.size = std::min(to, piece.end()) - piece.position - skipped;
  piece.clip.offset += skipped;
  piece.clip.keyframe = piece.clip.keyframe && skipped == 0;
  piece.position += skipped;
  return piece;
}

// Runs first, then spares, and last what a splice has made up.
std::vector<Piece> pieces_of(std::span<const Log* const> logs) {
  std::array<std::vector<Piece>, 3> ranks;
  for (const Log* log : logs) {
    for (std::int64_t position = begin_of(log); const Clip& clip : log->clips) {
      const int rank = position < own_begin_of(log) ? 2 : static_cast<int>(!log->published());
      position = ranks[rank].emplace_back(Piece{log, clip, position}).end();
    }
  }
  std::vector<Piece> pieces;
  Positions covered;
  for (const std::vector<Piece>& rank : ranks) {
    for (const Piece& piece : rank) {
      const auto whole = Positions::interval_type::right_open(piece.position, piece.end());
      for (const auto& part : Positions{whole} - (covered & whole))
        pieces.push_back(slice(piece, first(part), last(part) + 1));
      covered.add(whole);
    }
  }
  std::ranges::sort(pieces, {}, &Piece::position);
  return pieces;
}

// Each log is indexed by itself, so no continuity counter shows a reconnection between two.
void doubt_pause(const Log& log, const Picture& picture, std::span<Picture> earlier) {
  const bool has_tables = picture.begin < picture.video_begin;
  if (earlier.empty() || !has_tables) return;
  Picture& last = earlier.back();
  if (last.video_begin < begin_of(&log) && picture.born - last.born > 1s) last.damaged = true;
}

// Where one log ends inside a picture and the next has the rest, that picture has no digest.
std::vector<Picture> pictures_of(std::span<const Log* const> logs) {
  std::vector<Picture> pictures;
  const auto extend_to = [&](std::int64_t end) {
    if (pictures.empty() || end <= std::exchange(pictures.back().end, end)) return;
    pictures.back().digest = 0;
    pictures.back().damaged = false;
  };
  for (std::int64_t end = INT64_MIN; const Log* log : logs) {
    if (begin_of(log) + log->size <= end) continue;
    end = begin_of(log) + log->size;
    for (Picture picture : log->pictures) {
      for (std::int64_t* position : {&picture.begin, &picture.video_begin, &picture.end})
        *position += begin_of(log);
      if (!pictures.empty()) {
        const Picture last = pictures.back();
        if (picture.video_begin < last.video_begin) continue;
        picture.dts = last.dts + ticks_between(last.dts, picture.dts);
        if (picture.video_begin == last.video_begin) picture.begin = last.begin, pictures.pop_back();
      }
      extend_to(picture.begin);
      doubt_pause(*log, picture, pictures);
      pictures.push_back(picture);
    }
    extend_to(end);
  }
  return pictures;
}

// The tables that lead a spare's early sound pass for its first picture's. That one has a cut of its own.
std::int64_t start_of_pictures(const Take& take) {
  if (take.pictures.empty()) return take.pieces.back().end();
  const Picture& first = take.pictures.front();
  if (take.pieces.front().log->published()) return first.begin;
  std::int64_t start = first.begin;
  for (const Piece& piece : take.pieces_between(first.begin, first.video_begin + 1)) {
    if (piece.clip.keyframe) start = piece.position;
  }
  return start;
}

}  // namespace

const Piece& Take::piece_at(std::int64_t position) const {
  return std::ranges::upper_bound(pieces, std::max(position, begin()), {}, &Piece::position)[-1];
}

std::vector<Piece> Take::pieces_between(std::int64_t from, std::int64_t to) const {
  std::vector<Piece> found;
  for (auto piece = std::ranges::upper_bound(pieces, from, {}, &Piece::end);
       from < to && piece != pieces.end() && piece->position < to; ++piece)
    found.push_back(slice(*piece, from, to));
  return found;
}

std::size_t Take::pictures_before(std::int64_t position) const {
  return std::ranges::lower_bound(pictures, position, {}, &Picture::video_begin) - pictures.begin();
}

Takes::Takes(std::span<const Log> logs)
    : runs_(logs.begin(), std::ranges::find_if_not(logs, &Log::published)), starts_(runs_.size()) {
  std::map<TakeId, std::vector<const Log*>> by_take;
  std::vector<std::vector<const Log*>> groups;
  for (const Log& log : logs) {
    if (log.size > 0) (log.source ? by_take[log.source.take] : groups.emplace_back()).push_back(&log);
  }
  for (auto& [take, all] : by_take) {
    std::ranges::stable_sort(all, {}, own_begin_of);
    for (std::int64_t end = INT64_MIN; const Log* log : all) {
      (own_begin_of(log) > end ? groups.emplace_back() : groups.back()).push_back(log);
      end = std::max(end, begin_of(log) + log->size);
    }
  }
  std::ranges::sort(groups, {}, [](const auto& group) { return std::ranges::min(group); });
  for (const auto& group : groups) add_take(group);
}

void Takes::add_take(std::span<const Log* const> logs) {
  Take& take =
      takes_.emplace_back(Take{pieces_of(logs), pictures_of(logs), std::ranges::any_of(logs, &Log::remuxed),
                               static_cast<bool>(logs.front()->source)});
  cover_start(take);
  for (const Log* log : logs) {
    const std::int64_t lead_in = log->pictures.empty() ? log->size : log->pictures.front().begin;
    if (log->published())
      starts_[log - runs_.data()] = {&take, begin_of(log) + std::min(log->made_up, lead_in)};
  }
}

void Takes::cover_start(Take& take) const {
  const Piece& first = take.pieces.front();
  const std::int64_t end = start_of_pictures(take);
  if (end == take.begin()) return;
  const Spot fork = first.log->published() && !first.clip.keyframe ? end_of(first.log->previous) : Spot{};
  if (const std::size_t before = fork.take != nullptr ? fork.take->pictures_before(fork.position) : 0) {
    const Picture& shared = fork.take->pictures[before - 1];
    const std::int64_t shift = take.begin() - fork.position;
    take.parent = fork;
    take.pictures.insert(take.pictures.begin(), {.dts = shared.dts,
                                                 .born = first.clip.born.time_since_epoch(),
                                                 .begin = shared.begin + shift,
                                                 .video_begin = shared.video_begin + shift,
                                                 .end = end,
                                                 .keyframe = shared.keyframe});
  } else if (take.pictures.empty()) {
    take.pictures.push_back({.born = first.clip.born.time_since_epoch(),
                             .begin = take.begin(),
                             .video_begin = take.begin(),
                             .end = end,
                             .keyframe = first.clip.keyframe});
  } else {
    take.lead_in = end - take.begin();
    take.pictures.front().begin = take.begin();
  }
}

const Log* Takes::run_with(SegmentId segment) const {
  const auto run =
      std::ranges::lower_bound(runs_, segment, {}, [](const Log& log) { return log.clips.back().segment; });
  return run != runs_.end() && run->holds(segment) ? &*run : nullptr;
}

Spot Takes::end_of(SegmentId segment) const {
  const Log* run = run_with(segment);
  if (run == nullptr) return {};
  Spot spot{start_of(*run).take, begin_of(run)};
  for (const Clip& clip : std::span{run->clips}.first(segment - run->clips.front().segment + 1))
    spot.position += static_cast<std::int64_t>(clip.size);
  return spot;
}

bool Takes::precedes(const Piece& one, const Piece& other) const {
  const Log& first = *one.log;
  const Log& second = *other.log;
  if (first.is_lone_spare() && second.is_lone_spare())
    return std::pair{first.previous, &first} < std::pair{second.previous, &second};
  if (first.is_lone_spare()) return second.published() && first.previous < other.clip.segment;
  if (!first.published()) return false;
  if (!second.published()) return one.clip.segment <= second.previous;
  if (first.series == second.series) return one.clip.segment < other.clip.segment;
  // In an archive that does not record splices, a run that began at a keyframe may only have heard of the
  // segment that it names.
  const bool goes_on =
      is_spliced_exactly(second) || second.joint == Joint::kLoose || second.joint == Joint::kFollowsEnd;
  const Log* followed = goes_on ? run_with(second.previous) : nullptr;
  if (followed == nullptr || followed >= &second) return false;
  return followed->series == first.series ? one.clip.segment <= second.previous
                                          : precedes(one, {followed, followed->clips.front()});
}

bool is_spliced_exactly(const Log& run) {
  return run.joint == Joint::kExact || (run.joint == Joint::kUnsaid && !run.clips.front().keyframe);
}

}  // namespace mixcast::joiner
