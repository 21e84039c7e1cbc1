#include "origin/ingest/hls/account.h"

#include <sodium.h>

#include <ranges>

#include "base/crypto/crypto.h"

namespace mixcast::ingest::hls {
namespace {

constexpr std::size_t kMostPassedOver = 16;
constexpr std::size_t kUsualLeastWindow = 3;  // RFC 8216, 6.2.2.

using By = Account::Claim::By;

}  // namespace

std::uint64_t digest_of(ByteView bytes) {
  constexpr std::array<std::uint8_t, crypto_shorthash_siphash24_KEYBYTES> kKey{};
  std::array<std::uint8_t, crypto_shorthash_siphash24_BYTES> digest{};
  crypto_shorthash_siphash24(digest.data(), bytes.data(), bytes.size(), kKey.data());
  return Reader{digest}.u64() | 1;
}

std::uint64_t digest_of(std::string_view text) { return digest_of(bytes_of(text)); }

void Account::add(const Entry& entry, std::uint64_t content) {
  lines.push_back({entry.sequence, digest_of(entry.media.name()), content});
  if (lines.size() > kMostLines) lines.pop_front();
  run = std::min(run + 1, lines.size());
}

void Account::begin_run(const Playlist& playlist, std::size_t next) {
  run = 0;
  lowest = playlist.entries.front().sequence;
  has_ended = false;
  next == 0 ? add({.sequence = lowest - 1}, 0) : pass_over(std::span{playlist.entries}.first(next));
  note_window(playlist);
}

void Account::pass_over(std::span<const Entry> entries) {
  for (const Entry& entry : entries.last(std::min(entries.size(), kMostPassedOver))) add(entry, 0);
}

// One that is kept by time has an entry more or less now and then.
void Account::note_window(const Playlist& playlist) {
  const std::size_t size = playlist.entries.size();
  const bool slides = playlist.entries.front().sequence > lowest;
  window = slides ? size - (size > kUsualLeastWindow ? 1 : 0) : std::max(size, kUsualLeastWindow);
}

// Where numbers and names disagree, names come first: with byte ranges, FFmpeg numbers every playlist from 0.
std::optional<Account::Claim> Account::find_claim(const Playlist& playlist) const {
  std::vector<std::uint64_t> names;
  for (const Entry& entry : playlist.entries) names.push_back(digest_of(entry.media.name()));
  const auto own = lines | std::views::reverse | std::views::take(run);
  for (const By by : {By::kBoth, By::kName, By::kNumber}) {
    std::optional<Claim> claim;
    for (std::size_t at = names.size(); at-- > 0;) {
      const auto line = std::ranges::find_if(own, [&](const Line& each) {
        return (by == By::kName || each.sequence == playlist.entries[at].sequence) &&
               (by == By::kNumber || each.name == names[at]);
      });
      if (line == own.end()) continue;
      if (by == By::kName && std::ranges::count(names, names[at]) > 1) break;  // It names no one segment.
      if (!claim) claim = {by, at, line == own.begin()};
      std::tie(claim->witness, claim->content) = std::pair{at, line->content};
      if (line->content != 0) break;
    }
    if (claim) return claim;
  }
  return std::nullopt;
}

void Account::forget_contents() {
  for (Line& line : lines) line.content = 0;
}

void Account::forget_earlier_runs() {
  for (; lines.size() > run; lines.pop_front()) {
    const Line earlier = lines.front();
    for (Line& line : lines | std::views::drop(lines.size() - run)) {
      if (line.sequence == earlier.sequence && line.name == earlier.name) line.content = earlier.content;
    }
  }
}

bool Account::had_before_run(std::uint64_t content) const {
  return std::ranges::count(lines | std::views::take(lines.size() - run), content, &Line::content) > 0;
}

bool Account::had_before_run(const Entry& entry, std::optional<std::uint64_t> content) const {
  return std::ranges::any_of(lines | std::views::take(lines.size() - run), [&](const Line& line) {
    return line.content != 0 && line.sequence == entry.sequence &&
           line.content == content.value_or(line.content);
  });
}

}  // namespace mixcast::ingest::hls
