#pragma once

#include <fmt/format.h>

#include <set>

#include "base/random.h"
#include "origin/ingest/hls/ledger.h"
#include "origin/ingest/hls/track_follower.h"

namespace mixcast::ingest::hls {

// A packager behind a CDN, on virtual time. A segment's content is its place among all that were ever made,
// from 1.
class VirtualPackager : public TrackFollower::World {
 public:
  struct Made {
    std::int64_t number = 0;
    std::string name;
    Instant at;
    std::size_t run_began = 0;  // In `made`.
  };
  struct Handed {
    std::uint64_t content = 0;  // 0 for none.
    bool is_loss = false;
    std::optional<Account> account;
    bool is_again = false;  // That same loss was named before.
  };

  // Lists one more segment, at the present.
  void make() {
    made.push_back({number, fmt::format("{}{}.ts", stem, number), clock, run_began});
    ++number;
  }
  void restart(std::int64_t first_number, std::string new_stem) {
    std::tie(run_began, number, stem) = std::tuple{made.size(), first_number, std::move(new_stem)};
  }

  Instant now() override { return clock; }

  Result<Playlist> list() override {
    ++looks;
    const Instant shown = std::min(frozen_at, clock - lag);
    const std::size_t end = std::ranges::upper_bound(made, shown, {}, &Made::at) - made.begin();
    if (is_down || end == 0) return fail("404");
    Playlist playlist{.target = length, .has_ended = end == ended_after};
    const std::size_t begin = std::max(made[end - 1].run_began, end - std::min(end, window));
    for (std::size_t at = begin; at < end; ++at) {
      const std::int64_t sequence = numbers_from_zero ? std::int64_t(at - begin) : made[at].number;
      playlist.entries.push_back(
          {.sequence = sequence, .media = {.uri = session + made[at].name}, .duration = length});
    }
    return playlist;
  }

  // A name has the newest file that was written under it.
  Result<Download> fetch(const Entry& entry, Duration /*target*/, bool /*is_new*/) override {
    clock += 30ms;
    ++fetches;
    const std::string name = entry.media.uri.substr(entry.media.uri.find('-') + 1);
    const auto found =
        std::find_if(made.rbegin(), made.rend(), [&](const Made& each) { return each.name == name; });
    const std::uint64_t content = made.rend() - found - (repeats_its_file ? found->run_began : 0);
    if (is_down || refuses_segments || dropped.contains(content)) return fail("503");
    return Download{.content = content + (is_watermarked ? fetches << 20 : 0), .duration = length};
  }

  bool renew() override { return true; }
  void hand_on(std::optional<Download> download, const Account& account) override {
    handed.push_back({download ? download->content % (1 << 20) : 0, false, account});
  }
  void lose(const std::string& what) override {
    const std::string name = what.substr(what.find('-') + 1);
    const bool is_again = what.starts_with("the segment") && story.find(name) != std::string::npos;
    tell("lost " + what);
    handed.push_back({.is_loss = true, .is_again = is_again});
  }
  void tell(const std::string& news) override {
    story += fmt::format("{:.1f}: {}\n", to_seconds(clock.time_since_epoch()), news);
  }

  // What was handed on, like "1 2 ! 4", where "!" is a loss.
  [[nodiscard]] std::string record() const {
    std::vector<std::string> words;
    for (const Handed& each : handed) {
      if (each.is_loss || each.content != 0)
        words.push_back(each.is_loss ? "!" : std::to_string(each.content));
    }
    return fmt::format("{}", fmt::join(words, " "));
  }

  // What a restart finds on the disk.
  [[nodiscard]] std::optional<Account> stored() const {
    const auto last =
        std::find_if(handed.rbegin(), handed.rend(), [](const Handed& each) { return each.account; });
    if (last == handed.rend()) return std::nullopt;
    return Ledger::decode(Ledger{.pages = {{.account = last->account}}}.encode({}), {})->pages[0].account;
  }

  Instant clock{1000s};
  Duration length = 2s;
  std::size_t window = 6;
  std::int64_t number = 0;
  std::string stem = "a";
  std::size_t run_began = 0;
  std::size_t ended_after = 0;
  std::vector<Made> made;

  bool numbers_from_zero = false;
  bool repeats_its_file = false;  // At each restart.
  bool is_watermarked = false;
  std::string session = "0-";
  bool is_down = false;
  bool refuses_segments = false;
  std::set<std::uint64_t> dropped;
  Instant frozen_at = kNever;  // A cache shows the playlist of then.
  Duration lag{};

  std::uint64_t looks = 0;
  std::uint64_t fetches = 0;
  std::vector<Handed> handed;
  std::string story;
};

// A server that follows it.
class VirtualServer {
 public:
  explicit VirtualServer(VirtualPackager& packager) : packager_(packager) {}

  void start(TrackFollower::Start start, bool is_carried = false) {
    follower.emplace(packager_, "it", is_carried, std::move(start));
    next_ = packager_.clock;
  }
  void start_anew(bool is_under_way) { start({.since = packager_.clock, .is_under_way = is_under_way}); }
  void restart() { start({.account = packager_.stored(), .resumes = true, .since = since_}); }

  void run_for(Duration time) {
    const Instant end = packager_.clock + time;
    while (follower && next_ < end) {
      packager_.clock = std::max(packager_.clock, next_);
      next_ = follower->poll();
    }
    packager_.clock = std::max(packager_.clock, end);
  }

  // The packager makes that many, each in its own time.
  void play(int count) {
    for (int left = count; left > 0; --left) {
      run_for(packager_.length);
      packager_.make();
    }
  }

  std::optional<TrackFollower> follower;

 private:
  VirtualPackager& packager_;
  const Instant since_ = packager_.clock;
  Instant next_;
};

}  // namespace mixcast::ingest::hls
