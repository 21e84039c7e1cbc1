#pragma once

#include <set>

#include "origin/ingest/hls/account.h"
#include "origin/ingest/hls/download.h"
#include "origin/ingest/hls/rhythm.h"

namespace mixcast::ingest::hls {

// Follows one media playlist, so that each entry is handed on once and in order, is known by its content to
// be a repeat, or is named as lost. It owns no socket and no clock.
//
// Numbers and names tell where a playlist goes on from the account. They are believed only while nothing else
// could have happened: a cache shows old copies, a backup has other numbers, a session changes names, and a
// restart uses both again. Otherwise a segment that we have had is fetched again, and its content decides. If
// the playlist is another one, all that it can have listed since is fetched, and known content is left out.
class TrackFollower {
 public:
  // Its calls may take time.
  class World {
   public:
    virtual ~World() = default;

    [[nodiscard]] virtual Instant now() = 0;
    virtual Result<Playlist> list() = 0;
    // `is_new` if old addresses may have new keys or init segments.
    virtual Result<Download> fetch(const Entry& entry, Duration target, bool is_new) = 0;
    // Reads the master playlist again, for fresh signatures and cookies. False if it now has other tracks.
    virtual bool renew() = 0;
    // The account is what holds once that segment, if any, and all before it are recorded.
    virtual void hand_on(std::optional<Download> download, const Account& account) = 0;
    virtual void lose(const std::string& what) = 0;
    virtual void tell(const std::string& news) = 0;
  };

  struct Start {
    std::optional<Account> account;
    bool resumes = false;  // The account is this event's, so all that follows it is owed.
    // Otherwise it begins with all that may have been listed since then. But if the packager `is_under_way`
    // and answers at once, it begins with the next segment, or if it is carried with the newest.
    Instant since;
    bool is_under_way = false;
    // Playlists are never written at one instant. This number is the newest that all of them have.
    std::optional<std::int64_t> shared;
  };

  // `name` is the playlist's, for the log.
  TrackFollower(World& world, std::string name, bool is_carried, Start start);

  // Returns when to call it again.
  Instant poll();
  // Whether the playlist has ended, and all of it is settled.
  [[nodiscard]] bool has_ended() const { return state_ == kEnded; }
  // What is listed and has failed for a while, in words. An End loses that.
  [[nodiscard]] std::string overdue() const { return overdue_; }

 private:
  static constexpr std::string_view kEnded = "has ended";

  enum class Finding : std::uint8_t { kSame, kOther, kNotYet };
  struct Owed {
    Instant listed_at;
    Instant came_at;  // Earlier by what followed it then.
    Instant failing_since = kNever;
  };

  // These return the first entry that is not settled, or nothing if the playlist does not go on from ours.
  std::optional<std::size_t> locate(Instant now, const Playlist& playlist);
  std::optional<std::size_t> go_on(Instant now, const Playlist& playlist, const Account::Claim& claim);
  std::optional<std::size_t> begin_run(Instant now, const Playlist& playlist, std::size_t from);
  [[nodiscard]] std::size_t first_of_event(Instant now, const Playlist& playlist) const;
  std::size_t leave_out(Instant now, const Playlist& playlist, std::size_t next);

  void note_listing(Instant now, const Playlist& playlist);
  // Whether it has been behind for longer than a cache would be.
  bool stays_behind(Instant now, const Playlist& playlist);
  [[nodiscard]] bool may_be_a_rerun(const Playlist& playlist) const;
  [[nodiscard]] bool has_slid(Instant now, const Playlist& playlist) const;
  Finding examine(const Playlist& playlist, const Account::Claim& claim);

  // False if one is to be tried again, at the address that the playlist then has.
  bool take(Instant now, const Playlist& playlist, std::size_t next);
  bool settle(const Playlist& playlist, const Entry& entry, Duration behind);
  // `content` is 0 for one that could not be had.
  void enter(const Playlist& playlist, const Entry& entry, std::uint64_t content, bool is_repeat);
  void hand_on(const Entry& entry, Download download);
  bool is_of_old_copy(const Entry& entry, std::uint64_t content);
  bool is_old_copy(const Playlist& playlist);
  bool is_hopeless(const Playlist& playlist, const Entry& entry, const Owed& owed);
  void renew();
  void note_state(std::string_view state);

  World& world_;
  const std::string name_;
  const bool is_carried_;
  std::optional<Start> start_;  // Until the event's first entry is known.
  Account account_;
  std::deque<Owed> owed_;  // The entries after the account's.
  std::string overdue_;
  std::string suspected_loss_;  // It is one unless the next entry is a repeat.
  bool has_break_ = false;
  bool is_anew_ = false;    // A run has begun, and nothing of it has been fetched.
  bool may_rerun_ = false;  // That run.
  bool is_first_ = false;   // The next segment is the event's first.
  int renewals_ = 0;        // A packager that begins anew may write its master playlist last.

  std::uint64_t listing_ = 0;  // A digest of the latest playlist,
  std::uint64_t proven_ = 0;   // and of the last that was known to be ours.
  bool is_young_ = false;      // When it appeared, a packager could have made all of it since our last entry.
  bool has_changed_ = false;   // Since it fell behind.
  Instant behind_since_ = kNever;
  bool has_gone_back_ = false;          // That has been told.
  std::set<std::uint64_t> old_copies_;  // Their digests, since the last new segment.
  std::optional<Owed> examined_;
  std::optional<Account::Claim::By> trusted_;  // Content has shown that the other of the two changes.

  std::string_view state_;
  int failures_ = 0;  // Of the playlist, in a row.
  Rhythm rhythm_;
  Instant grown_at_;
  Instant next_renewal_ = kLongAgo;
  Instant next_complaint_ = kLongAgo;
};

}  // namespace mixcast::ingest::hls
