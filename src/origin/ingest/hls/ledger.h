#pragma once

#include "origin/ingest/hls/account.h"
#include "origin/ingest/hls/download.h"
#include "origin/ingest/hls/lineup.h"

namespace mixcast::ingest::hls {

// How far each track of a site has been recorded. It is stored, and a restart goes on from it.
struct Ledger {
  struct Page {
    std::uint64_t address = 0;  // Digests, by which another lineup's track finds it.
    std::uint64_t kind = 0;
    std::optional<Account> account;
    std::vector<Begun> begun;  // Of the segments after that.

    bool operator==(const Page&) const = default;
  };

  std::uint64_t site = 0;   // A digest of its address.
  std::vector<Page> pages;  // By track.
  bool is_ahead = false;    // It counts much that the input's log may not have yet.

  bool operator==(const Ledger&) const = default;

  // With a page for each of those tracks, which is empty if this has none.
  [[nodiscard]] Ledger turned_to(const Lineup& lineup) const;
  // `zero` is the instant at which the wall clock was 0.
  [[nodiscard]] Bytes encode(Instant zero) const;
  [[nodiscard]] static std::optional<Ledger> decode(ByteView bytes, Instant zero);
};

// Enters a segment's account in a ledger once a muxer has let go of all of it.
class Bookkeeper {
 public:
  explicit Bookkeeper(Ledger ledger);

  // Gives the muxer what a TrackFollower has handed on, less any frames that were recorded before a restart.
  Result<> pass(Instant now, std::size_t track, std::optional<Download> download, Account account,
                Muxer& muxer);
  // After the muxer has been polled. Returns whether the ledger has changed.
  bool update(const Muxer& muxer);
  [[nodiscard]] const Ledger& ledger() const { return ledger_; }

 private:
  struct Books {
    std::deque<Account> held;  // One for each segment in the muxer.
    std::vector<Begun> inherited;
    bool resumes = false;
  };

  Ledger ledger_;
  std::vector<Books> books_;  // By track.
  bool has_changed_ = false;
};

}  // namespace mixcast::ingest::hls
