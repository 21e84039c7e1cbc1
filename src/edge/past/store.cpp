#include "edge/past/store.h"

#include <sys/resource.h>

namespace mixcast::past {
namespace {

using Kind = Answer::Kind;

constexpr std::size_t kMostFetches = 16;
constexpr Duration kRetryAfter = 200ms;
constexpr Duration kProvisionalFor = 5s;
// An organizer stops the origin to withdraw a replay. During the event, its death must not stop the past.
constexpr Duration kReplayOutlastsOrigin = 10s;
constexpr std::size_t kEntryOverhead = 512;
constexpr int kNiceness = 5;

std::size_t cost_of(const Store::Entry& entry) { return kEntryOverhead + entry.file->size(); }

// A thread inherits the priority that a server claims for its live viewers.
std::future<Answer> in_background(std::function<Answer()> fetch) {
  return std::async(std::launch::async, [fetch = std::move(fetch)] {
    setpriority(PRIO_PROCESS, 0, kNiceness);
    return fetch();
  });
}

bool is_done(const std::future<Answer>& fetch) { return fetch.wait_for(0s) == std::future_status::ready; }

}  // namespace

void Store::refresh_head(Instant now, const std::string& folder, Duration most_age) {
  if (head_fetch_.valid() && is_done(head_fetch_)) {
    Answer answer = head_fetch_.get();
    head_checked_ = now;
    if (answer.kind != Kind::kLater && !is_outdated(answer.head) && (is_paid_ || !fetches_paid_head_)) {
      head_heard_ = now;
      head_ = std::move(answer.head);
      head_file_ = std::make_shared<const std::string>(std::move(answer.file));
    }
    if (head_ && head_->ended && now - head_heard_ > kReplayOutlastsOrigin) head_.reset();
  }
  if (head_fetch_.valid() || now - head_asked_ < most_age) return;
  head_asked_ = now;
  fetches_paid_head_ = is_paid_;
  head_fetch_ = in_background([this, folder] { return source_->fetch_head(folder, stop_.get_token()); });
}

void Store::note_run(SegmentId first) {
  run_ = first;
  if (is_outdated(head_)) drop_head();
}

void Store::set_key(const std::optional<ServerKey>& key) {
  source_->set_key(key);
  if (std::exchange(is_paid_, key.has_value()) && !key) drop_head();
  fetches_paid_head_ = fetches_paid_head_ || is_paid_;
}

void Store::drop_head() {
  head_.reset();
  head_asked_ = head_checked_ = head_heard_ = kLongAgo;
}

bool Store::is_outdated(const std::optional<Head>& head) const {
  return head && head->ended && head->last < run_;
}

Store::Entry Store::slice(Instant now, const std::string& folder, const SliceName& name) {
  collect_slices(now);
  const std::string key = name.to_string();
  if (const auto found = by_name_.find(key); found != by_name_.end()) {
    entries_.splice(entries_.begin(), entries_, found->second);
    if (now < found->second->second.expires) return found->second->second;
    drop(found->second);
  }
  if (fetches_.size() < kMostFetches && !fetches_.contains(key)) {
    Fetch& fetch = fetches_[key];
    fetch.answer =
        in_background([this, body = fetch.body, folder, name] { return fetch_into(*body, folder, name); });
  }
  const auto fetch = fetches_.find(key);
  if (fetch == fetches_.end() || fetch->second.body->ready == 0) return {};
  const std::shared_ptr<const http::ArrivingBody> body = fetch->second.body;
  const std::optional<bool> is_final =
      claims_to_be_final(std::string_view{body->bytes}.substr(0, body->ready));
  if (!is_final) return {};
  return {Kind::kFound, {body, &body->bytes}, *is_final ? kNever : now, body.get()};
}

// Viewers get a slice as it arrives, and verify it themselves. Its last byte waits until it has been verified
// here, so that no cache between us and them keeps a forged one.
Answer Store::fetch_into(http::ArrivingBody& body, const std::string& folder, const SliceName& name) const {
  const auto pass_on = [&](std::string_view so_far, std::size_t size) {
    if (so_far.size() == size) return;
    if (body.ready == 0) body.bytes.resize(size);
    std::ranges::copy(so_far.substr(body.ready), body.bytes.data() + body.ready);
    body.ready = so_far.size();
  };
  Answer answer = source_->fetch_slice(folder, name, stop_.get_token(), pass_on);
  if (answer.kind != Kind::kFound || body.ready == 0) {
    body.failed = true;
  } else {
    std::ranges::copy(std::string_view{answer.file}.substr(body.ready), body.bytes.data() + body.ready);
    body.ready = answer.file.size();
  }
  return answer;
}

void Store::collect_slices(Instant now) {
  for (auto& [key, fetch] : fetches_) {
    if (!is_done(fetch.answer)) continue;
    const Answer answer = fetch.answer.get();
    const Instant expires =
        answer.is_final ? kNever : now + (answer.kind == Kind::kFound ? kProvisionalFor : kRetryAfter);
    // A copy, or the cache would wander among the fetching threads' heaps, and each would keep its peak
    // (journal/soak.md).
    entries_.emplace_front(key,
                           Entry{answer.kind, std::make_shared<const std::string>(answer.file), expires});
    by_name_[key] = entries_.begin();
    bytes_ += cost_of(entries_.front().second);
    while (bytes_ > most_bytes_ && entries_.size() > 1) drop(std::prev(entries_.end()));
  }
  std::erase_if(fetches_, [](const auto& each) { return !each.second.answer.valid(); });
}

void Store::drop(Entries::iterator entry) {
  bytes_ -= cost_of(entry->second);
  by_name_.erase(entry->first);
  entries_.erase(entry);
}

}  // namespace mixcast::past
