#include "origin/ingest/hls/cursor.h"

namespace mixcast::ingest::hls {
namespace {

constexpr std::size_t kNamesKept = 8;
constexpr std::size_t kJustBegun = 3;  // Segments.

std::string name_of(const Entry& entry) { return entry.media.name(); }

}  // namespace

Cursor::News Cursor::review(Instant now, const Playlist& playlist) {
  const std::span entries{playlist.entries};
  takes_newest_ |= entries.empty();
  if (entries.empty()) return {};
  const std::int64_t first = entries.front().sequence;
  if (!next_) {
    const std::int64_t lead = shared_ && *shared_ >= first ? entries.back().sequence - *shared_ : 0;
    const Entry& newest = entries.end()[-1 - (lead >= 0 && lead <= 2 && !playlist.has_ended ? lead : 0)];
    next_ = first <= 1 && entries.size() <= kJustBegun ? first : newest.sequence;
    window_start_ = first;
    if (!takes_newest_ || playlist.has_ended) pass(newest);
  }
  if (is_renumbered(playlist)) {
    if (const auto same = std::ranges::find(entries, names_.front(), name_of); same != entries.end())
      next_ = same->sequence + 1;
  }
  News news{.has_restarted = has_restarted(now, playlist)};
  news.missed = news.has_restarted ? 0 : std::max<std::int64_t>(first - *next_, 0);
  if (news.has_restarted || news.missed > 0) {
    next_ = first;
    names_.clear();
    behind_since_ = kNever;
  }
  if (behind_since_ != kNever) return news;
  news.entries = entries.subspan(std::min(std::max<std::int64_t>(*next_ - first, 0), std::ssize(entries)));
  if (!news.entries.empty()) window_start_ = first;
  return news;
}

void Cursor::pass(const Entry& entry) {
  next_ = entry.sequence + 1;
  names_.push_front(name_of(entry));
  if (names_.size() > kNamesKept) names_.pop_back();
}

bool Cursor::is_renumbered(const Playlist& playlist) const {
  const auto last = std::ranges::find(playlist.entries, *next_ - 1, &Entry::sequence);
  return last != playlist.entries.end() && !names_.empty() && name_of(*last) != names_.front();
}

bool Cursor::has_restarted(Instant now, const Playlist& playlist) {
  const Entry& newest = playlist.entries.back();
  const bool has_other_name = is_renumbered(playlist);
  const bool is_behind =
      newest.sequence < *next_ - 1 || (has_other_name && std::ranges::count(names_, name_of(newest)) > 0);
  behind_since_ = is_behind ? std::min(behind_since_, now) : kNever;
  return is_behind ? newest.sequence < window_start_ || now - behind_since_ > playlist.target
                   : has_other_name;
}

}  // namespace mixcast::ingest::hls
