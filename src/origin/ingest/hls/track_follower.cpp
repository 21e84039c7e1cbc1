#include "origin/ingest/hls/track_follower.h"

namespace mixcast::ingest::hls {
namespace {

constexpr Duration kRetryPeriod = 200ms;
constexpr Duration kIdlePeriod = 1s;
constexpr int kStallTargets = 3;
constexpr int kTargetsOfAStart = 3;               // A packager that is so young is taken from its beginning.
constexpr Duration kLongestRetrying = 6s;         // For one segment, while later ones can be had.
constexpr Duration kShortestRetrying = 1s;        // For one that has waited behind others.
constexpr Duration kLongestCarriedBacklog = 30s;  // The mesh takes twice as long to catch up.
constexpr Duration kMostCatchingUp = 1min;        // By which a packager may outrun the clock.
constexpr Duration kComplaintPeriod = 30s;
constexpr std::size_t kMostOldCopies = 4;
constexpr std::size_t kLargestInit = 64 << 10;
constexpr std::string_view kGoneBack = "gone back, and its repeats are left out";

using By = Account::Claim::By;

Duration length_of(std::span<const Entry> entries) {
  Duration length{};
  for (const Entry& entry : entries) length += entry.duration;
  return length;
}

// The first of those that are followed by no more than `reach`.
std::size_t first_within(std::span<const Entry> entries, Duration reach) {
  std::size_t first = entries.size();
  for (Duration behind{}; first > 0 && behind <= reach;) behind += entries[--first].duration;
  return first;
}

bool is_far_into_a_file(const Entry& entry) {
  return entry.media.range && entry.media.range->offset > kLargestInit;
}

bool lists_beginning(const Playlist& playlist) {
  return playlist.entries.front().sequence <= 1 && !is_far_into_a_file(playlist.entries.front());
}

// Whether a packager that numbers from 0, 1 or `lowest` can have made all that, in that time.
bool fits_into(Duration time, const Playlist& playlist, std::int64_t lowest) {
  const Entry& first = playlist.entries.front();
  const double unlisted = first.sequence <= 1 || first.sequence == lowest ? 0 : first.sequence - 1;
  const double listed_s = to_seconds(length_of(playlist.entries));
  const double mean_s = listed_s / static_cast<double>(playlist.entries.size());
  return listed_s + unlisted * mean_s <= to_seconds(time) + mean_s / 2 &&
         (unlisted > 0 || !is_far_into_a_file(first));
}

}  // namespace

TrackFollower::TrackFollower(World& world, std::string name, bool is_carried, Start start)
    : world_(world),
      name_(std::move(name)),
      is_carried_(is_carried),
      account_(start.account.value_or(Account{})),
      grown_at_(world.now()) {
  is_first_ = !start.resumes || !start.account;
  if (is_first_) start_ = std::move(start);
}

Instant TrackFollower::poll() {
  const Instant now = world_.now();
  const auto playlist = world_.list();
  if (start_ && (!playlist || playlist->entries.empty())) start_->is_under_way = false;
  if (!playlist) {
    // One failure is usual: an address has expired, or the file is just being written.
    if (++failures_ > 1 && now >= next_complaint_) {
      next_complaint_ = now + kComplaintPeriod;
      world_.tell(playlist.error());
    }
    world_.renew();
    return now + (failures_ > 1 ? kIdlePeriod : kRetryPeriod);
  }
  failures_ = 0;
  const bool was_owed = !owed_.empty();
  std::optional<std::size_t> next = playlist->entries.empty() ? std::nullopt : locate(now, *playlist);
  if (next) next = leave_out(now, *playlist, *next);
  const bool has_grown = next && *next < playlist->entries.size();
  if (has_grown) grown_at_ = now;
  if (examined_ || (next && !take(now, *playlist, *next))) return world_.now() + kRetryPeriod;
  if (next && playlist->has_ended && !std::exchange(account_.has_ended, true)) world_.hand_on({}, account_);
  note_state(playlist->has_ended && owed_.empty()                 ? kEnded
             : now - grown_at_ > kStallTargets * playlist->target ? "has stopped growing"
                                                                  : "");
  const Instant again = rhythm_.next_look(now, *playlist, has_grown && !was_owed);
  return state_.empty() ? again : now + kIdlePeriod;
}

std::optional<std::size_t> TrackFollower::locate(Instant now, const Playlist& playlist) {
  if (start_ && (start_->is_under_way || account_.lines.empty())) {
    account_ = {.lines = account_.lines, .came_at = start_->since};
    account_.begin_run(playlist, 0);
    note_listing(now, playlist);
    if (is_young_ && !lists_beginning(playlist) && playlist.entries.front().sequence > 1)
      suspected_loss_ = fmt::format("the first segments of {}, which left it before it could be read", name_);
    return 0;
  }
  note_listing(now, playlist);
  if (const auto claim = account_.find_claim(playlist)) return go_on(now, playlist, *claim);
  examined_.reset();
  const std::int64_t first = playlist.entries.front().sequence;
  if (first == account_.next_number()) {
    behind_since_ = kNever;
    return 0;
  }
  // A cache's copy from before all that we remember does not grow.
  if (first < account_.next_number() && !is_young_ && !account_.has_ended &&
      !(stays_behind(now, playlist) && has_changed_))
    return std::nullopt;
  return begin_run(now, playlist, 0);
}

void TrackFollower::note_listing(Instant now, const Playlist& playlist) {
  const Entry& last = playlist.entries.back();
  const std::uint64_t listing = digest_of(fmt::format(
      "{} {} {} {} {}", last.sequence, playlist.entries.size(), length_of(playlist.entries).count(),
      playlist.has_ended, trusted_ == By::kNumber ? "" : last.media.name()));
  if (std::exchange(listing_, listing) == listing) return;
  is_young_ = fits_into(now - account_.came_at, playlist, account_.run > 1 ? account_.lowest : 0);
  has_changed_ = behind_since_ != kNever;
}

bool TrackFollower::stays_behind(Instant now, const Playlist& playlist) {
  behind_since_ = std::min(behind_since_, now);
  return now - behind_since_ > playlist.target;
}

std::optional<std::size_t> TrackFollower::go_on(Instant now, const Playlist& playlist,
                                                const Account::Claim& claim) {
  const std::size_t next = claim.entry + 1;
  const bool is_behind = !claim.is_last_line && next == playlist.entries.size();
  if (!is_behind) behind_since_ = kNever;
  const bool is_long_behind = is_behind && stays_behind(now, playlist);
  const bool is_in_doubt = is_young_ || is_long_behind || account_.has_ended ||
                           (!is_behind && claim.by != By::kBoth && claim.by != trusted_);
  if (is_in_doubt && listing_ != proven_) {
    const Finding finding = examine(playlist, claim);
    if (finding == Finding::kNotYet) return std::nullopt;
    if (finding == Finding::kOther || (is_young_ && is_behind && may_be_a_rerun(playlist)))
      return begin_run(now, playlist, 0);
    proven_ = listing_;
  }
  examined_.reset();
  if (is_long_behind && !std::exchange(has_gone_back_, true))
    world_.tell(fmt::format("{} has {}", name_, kGoneBack));
  if (is_behind) return std::nullopt;
  has_gone_back_ = false;
  proven_ = listing_;
  if (!claim.is_last_line) return begin_run(now, playlist, next);
  account_.note_window(playlist);
  return next;
}

TrackFollower::Finding TrackFollower::examine(const Playlist& playlist, const Account::Claim& claim) {
  if (claim.content == 0) return is_young_ && claim.by != By::kName ? Finding::kOther : Finding::kSame;
  const Entry& witness = playlist.entries[claim.witness];
  if (!examined_) examined_ = {world_.now(), world_.now(), world_.now()};
  const bool is_last_try =
      world_.now() - examined_->listed_at >= kLongestRetrying &&
      (&witness == &playlist.entries.back() || is_hopeless(playlist, witness, *examined_));
  const auto content = [&] { return world_.fetch(witness, playlist.target, true).map(&Download::content); };
  const Result<std::uint64_t> found = content();
  if (!found) renew();
  if (!found) return is_last_try ? Finding::kSame : Finding::kNotYet;
  // A segment that is another at each request proves nothing.
  if (*found != claim.content && content().value_or(*found) == *found) return Finding::kOther;
  if (claim.by != By::kBoth) trusted_ = claim.by;
  return Finding::kSame;
}

std::optional<std::size_t> TrackFollower::begin_run(Instant now, const Playlist& playlist, std::size_t from) {
  examined_.reset();
  may_rerun_ = may_be_a_rerun(playlist);
  if ((!may_rerun_ && is_old_copy(playlist)) || !world_.renew()) return std::nullopt;
  // Another packager's playlist may reach back to what we have had.
  const bool is_all_new =
      lists_beginning(playlist) && (account_.has_ended || playlist.entries.size() < account_.window);
  const std::size_t next = std::max(
      from, is_all_new ? 0 : first_within(playlist.entries, now - account_.came_at + playlist.target));
  if (start_) {
    suspected_loss_.clear();
  } else if (!owed_.empty()) {
    suspected_loss_ = fmt::format("segments of {}, which left it before they could be fetched", name_);
  } else if (next == 0 && has_slid(now, playlist)) {
    suspected_loss_ = fmt::format("segments of {}, which left it before it could be read", name_);
  }
  account_.begin_run(playlist, next);
  account_.may_repeat = has_break_ = is_anew_ = true;
  owed_.clear();
  overdue_.clear();
  renewals_ = 2;
  proven_ = listing_;
  behind_since_ = kNever;
  return next;
}

// After its end, or for the next event, a packager may be given the same file again.
bool TrackFollower::may_be_a_rerun(const Playlist& playlist) const {
  return (account_.has_ended || is_first_) && !playlist.has_ended && playlist.entries.size() <= 2;
}

// A packager that begins anew may skip any amount of numbers, but its playlist is short at first.
bool TrackFollower::has_slid(Instant now, const Playlist& playlist) const {
  const std::int64_t first = playlist.entries.front().sequence;
  const bool is_first = first == account_.lowest || first == 0 || (first == 1 && account_.lowest != 0);
  if ((is_first && !is_far_into_a_file(playlist.entries.front())) ||
      playlist.entries.size() < account_.window)
    return false;
  const Duration silence = now - account_.came_at;
  const std::int64_t skipped = account_.lines.empty() ? 0 : first - account_.next_number();
  return (skipped > 0 && skipped <= (silence + kMostCatchingUp) / playlist.target) ||
         silence > length_of(playlist.entries) + playlist.target;
}

std::size_t TrackFollower::first_of_event(Instant now, const Playlist& playlist) const {
  std::span<const Entry> entries = playlist.entries;
  const std::int64_t lead = start_->shared ? entries.back().sequence - *start_->shared : 0;
  if (lead >= 0 && lead <= 2 && lead < std::ssize(entries) && !playlist.has_ended)
    entries = entries.first(entries.size() - lead);
  if (start_->is_under_way && (!is_carried_ || playlist.has_ended)) return entries.size();
  const Duration waited = start_->is_under_way ? Duration{} : now - start_->since;
  if (lists_beginning(playlist) && length_of(entries) <= waited + kTargetsOfAStart * playlist.target)
    return 0;
  return playlist.has_ended ? entries.size() : first_within(entries, waited);
}

std::size_t TrackFollower::leave_out(Instant now, const Playlist& playlist, std::size_t next) {
  const std::span<const Entry> entries = playlist.entries;
  const std::size_t owed = std::max(next, start_ ? first_of_event(now, playlist) : 0);
  const std::size_t first = std::max(owed, is_carried_ ? first_within(entries, kLongestCarriedBacklog) : 0);
  if (owed > next) suspected_loss_.clear();
  if (first > owed && !start_)
    world_.lose(fmt::format("{} segments of {}, which are too old to carry", first - owed, name_));
  account_.pass_over(entries.subspan(next, first - next));
  owed_.erase(owed_.begin(), owed_.begin() + std::min(first - next, owed_.size()));
  if (start_ && start_->is_under_way) account_.forget_earlier_runs();
  if (start_) account_.came_at = now - length_of(entries.subspan(first));
  if (std::exchange(start_, std::nullopt) && suspected_loss_.empty()) world_.hand_on({}, account_);
  return first;
}

bool TrackFollower::take(Instant now, const Playlist& playlist, std::size_t next) {
  const auto entries = std::span{playlist.entries}.subspan(next);
  if (!entries.empty() && renewals_ > 0 && !is_anew_) {
    --renewals_;
    if (!world_.renew()) return false;
  }
  Duration behind = length_of(entries);
  for (std::size_t at = 0; at < entries.size(); ++at) {
    behind -= entries[at].duration;
    if (at == owed_.size()) owed_.push_back({now, now - behind});
  }
  behind = length_of(entries);
  return std::ranges::all_of(
      entries, [&](const Entry& entry) { return settle(playlist, entry, behind -= entry.duration); });
}

bool TrackFollower::settle(const Playlist& playlist, const Entry& entry, Duration behind) {
  Owed& owed = owed_.front();
  const Instant tried_at = world_.now();
  const bool is_fetched = !entry.is_gap && entry.flaw.empty();
  const bool is_last_try = !is_fetched || is_hopeless(playlist, entry, owed);
  auto download = is_fetched ? world_.fetch(entry, playlist.target, has_break_ || entry.is_discontinuous)
                             : fail("{}", entry.is_gap ? "the playlist marks it as a gap" : entry.flaw);
  const std::string what =
      download ? "" : fmt::format("the segment {}: {}", entry.media.name(), download.error());
  if (!download && !is_last_try) {
    owed.failing_since = std::min(owed.failing_since, tried_at);
    if (world_.now() - owed.failing_since >= kShortestRetrying) overdue_ = what;
    renew();
    return false;
  }
  if (download && !account_.may_repeat && is_of_old_copy(entry, download->content)) {
    owed_.clear();
    return false;
  }
  if (std::exchange(may_rerun_, false) && download && account_.had_before_run(download->content))
    account_.forget_contents();
  const bool is_repeat = download && account_.may_repeat && account_.had_before_run(download->content);
  enter(playlist, entry, download ? download->content : 0, is_repeat);
  if (!download) entry.is_gap ? world_.tell("left out " + what) : world_.lose(what);
  if (download && !is_repeat) {
    download->behind = behind;
    download->listed = &entry - playlist.entries.data() + 1;
    hand_on(entry, std::move(*download));
  } else {
    has_break_ = true;
    world_.hand_on({}, account_);
  }
  return true;
}

void TrackFollower::enter(const Playlist& playlist, const Entry& entry, std::uint64_t content,
                          bool is_repeat) {
  const bool is_new = content != 0 && !is_repeat;
  const std::string loss = std::exchange(suspected_loss_, {});
  const bool has_slid = !loss.empty() && !is_repeat;
  if (has_slid) world_.lose(loss);
  if (std::exchange(is_anew_, false) && content != 0 && !has_slid)
    world_.tell(fmt::format("{} has {}", name_, is_new ? std::string_view{"begun anew"} : kGoneBack));
  if (is_new && !account_.had_before_run(content)) old_copies_.clear();
  if (is_new && &entry == &playlist.entries.back()) account_.may_repeat = false;
  if (!is_repeat) account_.came_at = owed_.front().came_at;
  account_.add(entry, content);
  account_.has_ended = false;
  owed_.pop_front();
  overdue_.clear();
}

void TrackFollower::hand_on(const Entry& entry, Download download) {
  if (!download.lacking.empty())
    world_.lose(fmt::format("part of the segment {}: {}", entry.media.name(), download.lacking));
  is_first_ = false;
  download.is_discontinuous = std::exchange(has_break_, false) || entry.is_discontinuous;
  world_.hand_on(std::move(download), account_);
}

// A cache may still show the playlist from before the packager began anew. But one that keeps changing is
// alive.
bool TrackFollower::is_of_old_copy(const Entry& entry, std::uint64_t content) {
  if (!account_.had_before_run(entry, content) || old_copies_.size() >= kMostOldCopies) return false;
  old_copies_.insert(listing_);
  return true;
}

bool TrackFollower::is_old_copy(const Playlist& playlist) {
  if (old_copies_.contains(listing_)) return true;
  const auto witness =
      std::find_if(playlist.entries.rbegin(), playlist.entries.rend(),
                   [&](const Entry& each) { return account_.had_before_run(each, std::nullopt); });
  if (witness == playlist.entries.rend() || witness - playlist.entries.rbegin() > 2) return false;
  const auto download = world_.fetch(*witness, playlist.target, true);
  return download && is_of_old_copy(*witness, download->content);
}

// While the newest cannot be had either, the server is down, and waiting costs nothing.
bool TrackFollower::is_hopeless(const Playlist& playlist, const Entry& entry, const Owed& owed) {
  const Instant now = world_.now();
  if (now - owed.listed_at < kLongestRetrying || owed.failing_since > now - kShortestRetrying) return false;
  const Entry& newest = playlist.entries.back();
  return playlist.has_ended || (&entry != &newest && world_.fetch(newest, playlist.target, true));
}

void TrackFollower::renew() {
  if (world_.now() < next_renewal_) return;
  next_renewal_ = world_.now() + kIdlePeriod;
  world_.renew();
}

void TrackFollower::note_state(std::string_view state) {
  if (std::exchange(state_, state) != state)
    world_.tell(fmt::format("{} {}", name_, state.empty() ? "goes on" : state));
}

}  // namespace mixcast::ingest::hls
