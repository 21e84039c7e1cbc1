#pragma once

#include <map>
#include <optional>
#include <set>
#include <tuple>

#include "base/address.h"
#include "base/check.h"
#include "base/token_bucket.h"

// How every listener limits strangers: what is scarce is shared between sites (see site_of), max-min fairly.
// One site may use all that nobody else wants, as the fans behind a carrier's address must. Once it runs out,
// the site that has most gives way. docs/security.md lists the listeners and their bounds.
namespace mixcast {

// A bounded number of places, such as connections or unfinished handshakes. The listener keeps whatever a key
// stands for, and bounds the bytes and the time that one place may take.
template <typename Key>
class FairTable {
 public:
  explicit FairTable(std::size_t capacity) : capacity_(capacity) {}

  // Always gives `key` a place. A full table takes that of next_to_go(), and returns its key.
  [[nodiscard]] std::optional<Key> add(const Address& from, const Key& key) {
    const std::optional<Key> evicted = is_full() ? next_to_go() : std::nullopt;
    if (evicted) remove(*evicted);
    insert(site_of(from), key);
    return evicted;
  }
  // Whether it had a place.
  bool remove(const Key& key) {
    const auto place = places_.find(key);
    if (place == places_.end()) return false;
    change(place->second.site, [&](Keys& keys) { keys.erase(place->second.turn); });
    places_.erase(place);
    return true;
  }
  // Notes that a place is in use, so that it is the last of its site's to go.
  void touch(const Key& key) {
    const auto place = places_.find(key);
    if (place == places_.end()) return;
    const Address site = place->second.site;
    remove(key);
    insert(site, key);
  }

  // The least recently used place of the sites that hold most.
  [[nodiscard]] std::optional<Key> next_to_go() const {
    if (ranking_.empty()) return std::nullopt;
    return sites_.at(std::get<Address>(*ranking_.begin())).begin()->second;
  }
  // The same among the places that `may_go`, and only of sites that hold at least two more than `from`.
  [[nodiscard]] std::optional<Key> next_to_go_for(const Address& from, const auto& may_go) const {
    for (const Rank& rank : ranking_) {
      const Address& site = std::get<Address>(rank);
      if (held_by(site) <= held_by(from) + 1) break;
      if (const auto key = next_to_go_at(site, may_go)) return key;
    }
    return std::nullopt;
  }
  // And of the site of `from` itself.
  [[nodiscard]] std::optional<Key> next_to_go_at(const Address& from, const auto& may_go) const {
    const auto site = sites_.find(site_of(from));
    if (site == sites_.end()) return std::nullopt;
    for (const auto& [turn, key] : site->second) {
      if (may_go(key)) return key;
    }
    return std::nullopt;
  }
  // Whether a place is free, or another site holds at least two more. Ask before add() where a place is
  // worth as much to its holder as to a newcomer: equals would otherwise push each other out in turn.
  [[nodiscard]] bool has_room_for(const Address& from) const {
    return !is_full() || most_held() > held_by(from) + 1;
  }

  [[nodiscard]] std::size_t size() const { return places_.size(); }
  [[nodiscard]] bool is_full() const { return size() >= capacity_; }
  [[nodiscard]] bool contains(const Key& key) const { return places_.contains(key); }
  [[nodiscard]] std::size_t held_by(const Address& from) const {
    const auto site = sites_.find(site_of(from));
    return site == sites_.end() ? 0 : site->second.size();
  }
  [[nodiscard]] std::size_t most_held() const {
    return ranking_.empty() ? 0 : held_by(std::get<Address>(*ranking_.begin()));
  }

 private:
  using Turn = std::uint64_t;  // Counts up with each use of any place.
  using Keys = std::map<Turn, Key>;
  using Rank = std::tuple<std::ptrdiff_t, Turn, Address>;  // Minus its places, its earliest turn, the site.
  struct Place {
    Address site;
    Turn turn;
  };

  void insert(const Address& site, const Key& key) {
    const bool is_new = places_.emplace(key, Place{site, ++turn_}).second;
    MIXCAST_CHECK(is_new);
    change(site, [&](Keys& keys) { keys.emplace(turn_, key); });
  }
  void change(const Address& site, const auto& edit) {
    Keys& keys = sites_[site];
    const auto rank = [&] { return Rank{-std::ssize(keys), keys.begin()->first, site}; };
    if (!keys.empty()) ranking_.erase(rank());
    edit(keys);
    if (keys.empty()) {
      sites_.erase(site);
    } else {
      ranking_.insert(rank());
    }
  }

  std::size_t capacity_;
  Turn turn_ = 0;
  std::map<Key, Place> places_;
  std::map<Address, Keys> sites_;
  std::set<Rank> ranking_;
};

// A bounded rate of work, such as replies or signature checks.
//
// It is one token bucket, from which a site may take only while more is left than it has taken lately itself
// (the dynamic threshold of Choudhury and Hahne). So n greedy sites get equal parts of the whole rate, and
// leave an nth of the bucket standing for those who ask for little. A flood from forged addresses looks like
// a crowd of modest sites, and does use it up.
class FairRate {
 public:
  // The bucket holds `burst`'s worth. Where the work is a large share of a core, `per_site` caps the rate of
  // one site even while there is enough.
  explicit FairRate(double per_second, Duration burst = 1s, std::optional<double> per_site = {})
      : per_second_(per_second), burst_(burst), per_site_(per_site.value_or(per_second)) {}

  void set_rate(double per_second) { per_second_ = per_site_ = per_second; }
  [[nodiscard]] bool take(Instant now, const Address& from);
  // For work whose amount is known only afterwards. A charge is never refused, and may leave a debt.
  // It allows only what leaves the site `reserve` more.
  [[nodiscard]] bool allows(Instant now, const Address& from, double reserve = 0) const;
  void charge(Instant now, const Address& from, double amount);
  // The share of a full bucket that is left.
  [[nodiscard]] double level(Instant now) const;
  // Only what is granted is remembered, for about two memory()s.
  [[nodiscard]] std::size_t sites() const { return uses_.size(); }

 private:
  // What a site has taken. It fades exponentially, with memory() as the time constant.
  struct Use {
    double amount = 0;
    Instant at;
  };

  [[nodiscard]] Duration memory() const { return std::max<Duration>(burst_, 1s); }
  [[nodiscard]] double taken_by(Instant now, const Address& from) const;
  [[nodiscard]] double threshold(Instant now) const;
  [[nodiscard]] double faded(Instant now, const Use& use) const;
  void forget_modest_sites(Instant now);

  double per_second_;
  Duration burst_;
  double per_site_;
  TokenBucket bucket_;
  std::map<Address, Use> uses_;
  Instant next_sweep_ = kLongAgo;
};

// Turns at an uplink, for senders that can wait. Sites get equal parts of its rate, by self-clocked fair
// queueing (Golestani). But a download is of no use until it is whole, so a site that has had little lately
// goes first, until it has had `head_start` bytes.
template <typename Key>
class FairQueue {
 public:
  FairQueue(Rate rate, std::int64_t head_start) : rate_(rate), head_start_(head_start) {}

  void set_rate(Rate rate) { rate_ = rate; }
  // A key waits for one turn at a time.
  void push(const Address& from, const Key& key, std::int64_t bytes) {
    if (finishes_.size() > kMostSites + 2 * waiting_.size()) finishes_.clear();
    std::int64_t& finish = finishes_[site_of(from)];
    finish = std::max(finish, clock_ - head_start_) + bytes;
    turns_.emplace(key, waiting_.emplace(finish, Turn{key, bytes}));
  }
  void remove(const Key& key) {
    if (const auto turn = turns_.extract(key)) waiting_.erase(turn.mapped());
  }

  // kNever if nobody waits.
  [[nodiscard]] Instant next_turn() const { return waiting_.empty() ? kNever : paid_until_; }
  // Whose turn it is.
  [[nodiscard]] std::optional<Key> poll(Instant now) {
    if (now < next_turn()) return std::nullopt;
    const auto [finish, turn] = *waiting_.begin();
    remove(turn.key);
    clock_ = std::max(clock_, finish);
    paid_until_ = std::max(paid_until_, now - kLateness) + rate_.time_for(turn.bytes);
    return turn.key;
  }

 private:
  static constexpr Duration kLateness = 10ms;      // A poll may be so late, and lose none of the rate.
  static constexpr std::size_t kMostSites = 4096;  // Then all begin afresh.

  struct Turn {
    Key key;
    std::int64_t bytes;
  };
  using Waiting = std::multimap<std::int64_t, Turn>;  // By its site's finish.

  Rate rate_;
  std::int64_t head_start_;
  Instant paid_until_ = kLongAgo;
  std::int64_t clock_ = head_start_;          // In bytes: what a site has had that always wants more.
  std::map<Address, std::int64_t> finishes_;  // By that clock, when a site's last turn ends.
  Waiting waiting_;
  std::map<Key, typename Waiting::iterator> turns_;
};

}  // namespace mixcast
