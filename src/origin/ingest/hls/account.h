#pragma once

#include <deque>

#include "origin/ingest/hls/playlist.h"

namespace mixcast::ingest::hls {

// Never 0. It is stored, so it must stay the same in every version.
[[nodiscard]] std::uint64_t digest_of(ByteView bytes);
[[nodiscard]] std::uint64_t digest_of(std::string_view text);

// One track's part of the ledger: the latest entries of its playlist that are settled. Each of them was
// recorded, was a repeat, was marked lost, or came before the event.
struct Account {
  static constexpr std::size_t kMostLines = 96;

  struct Line {
    std::int64_t sequence = 0;
    std::uint64_t name = 0;     // A digest, like the next.
    std::uint64_t content = 0;  // 0 if it was never fetched.

    bool operator==(const Line&) const = default;
  };

  // An entry that may be one of the lines, which only its content can prove.
  struct Claim {
    enum class By : std::uint8_t { kBoth, kName, kNumber };

    By by = By::kBoth;
    std::size_t entry = 0;  // The newest such, in its playlist.
    bool is_last_line = false;
    std::size_t witness = 0;    // The newest whose line has a content,
    std::uint64_t content = 0;  // and that. 0 if there is none.
  };

  std::deque<Line> lines;   // The oldest first.
  std::size_t run = 0;      // How many of the last are of the playlist as it is numbered now.
  Instant came_at;          // About when the last one was first listed.
  std::int64_t lowest = 0;  // The first number of that run that we saw listed.
  std::size_t window = 0;   // A playlist with fewer entries has not let any go.
  bool has_ended = false;
  bool may_repeat = false;  // Since the run began, the newest entry has always been a repeat.

  bool operator==(const Account&) const = default;

  void add(const Entry& entry, std::uint64_t content);
  // Begins a run, in which all is settled before the entry at `next`.
  void begin_run(const Playlist& playlist, std::size_t next);
  // Settles them unfetched.
  void pass_over(std::span<const Entry> entries);
  void note_window(const Playlist& playlist);
  void forget_contents();
  // But its lines first take the contents of those with their numbers and names.
  void forget_earlier_runs();

  [[nodiscard]] std::optional<Claim> find_claim(const Playlist& playlist) const;
  [[nodiscard]] bool had_before_run(std::uint64_t content) const;
  // Under its number, with that content or any.
  [[nodiscard]] bool had_before_run(const Entry& entry, std::optional<std::uint64_t> content) const;
  [[nodiscard]] std::int64_t next_number() const { return lines.back().sequence + 1; }
};

}  // namespace mixcast::ingest::hls
