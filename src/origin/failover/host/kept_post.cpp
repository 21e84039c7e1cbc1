#include "origin/failover/host/kept_post.h"

namespace mixcast::standby {
namespace {

constexpr Duration kAskingPeriod = 100ms;
// Live input is always a little ahead of its copy.
constexpr Duration kLongestLag = 2s;
// From an acting origin. Its new segments share the link, and must not wait long behind a piece.
constexpr std::size_t kPacedPiece = 64 << 10;

Courier::Link number_of(LinkId link) { return static_cast<Courier::Link>(link); }

}  // namespace

bool KeptPost::Dialed::is_behind(Instant now) const { return answered && level_at < now - kLongestLag; }

void KeptPost::note(const Dial& dial) {
  const std::lock_guard lock{mutex_};
  dialed_[dial.link] = {};
}

void KeptPost::note(const HangUp& hang_up) {
  post([this, link = hang_up.link] {
    courier_.forget(number_of(link));
    const std::lock_guard lock{mutex_};
    askers_behind_.erase(link);
  });
  const std::lock_guard lock{mutex_};
  dialed_.erase(hang_up.link);
}

bool KeptPost::takes(Input& input) {
  if (const auto* hang_up = std::get_if<HangUp>(&input)) note(*hang_up);
  auto* message = std::get_if<LinkMessage>(&input);
  if (message == nullptr) return false;
  const std::lock_guard lock{mutex_};
  parting_.note_heard(host_now(), message->link);
  if (!Courier::is_question(message->bytes) && !Courier::is_answer(message->bytes)) return false;
  post([this, message = std::move(*message)] {
    Courier::is_question(message.bytes) ? answer(message) : take(message);
  });
  return true;
}

void KeptPost::ask(Instant now, std::optional<Rate> rate) {
  const std::lock_guard lock{mutex_};
  rate_ = is_leaving_ ? std::nullopt : rate;
  const std::size_t bytes = !rate_ ? Courier::kLongestPiece : rate_->bits_per_second > 0 ? kPacedPiece : 0;
  for (auto& [link, dialed] : dialed_) {
    if (now < dialed.next_question) continue;
    dialed.next_question = kNever;
    post([this, link = link, is_behind = dialed.is_behind(now), bytes] {
      links_.carry_out(LinkMessage{link, courier_.ask(number_of(link), is_behind, bytes)});
    });
  }
}

void KeptPost::answer(const LinkMessage& question) {
  auto [bytes, standing] =
      courier_.answer(number_of(question.link), question.bytes, keeper_.has_settled_all());
  links_.carry_out(LinkMessage{question.link, std::move(bytes)});
  const std::lock_guard lock{mutex_};
  standing.is_behind ? void(askers_behind_.insert(question.link)) : void(askers_behind_.erase(question.link));
  note_standing(question.link, standing);
}

void KeptPost::take(const LinkMessage& answer) {
  const Courier::Standing standing = courier_.take(number_of(answer.link), answer.bytes);
  const std::lock_guard lock{mutex_};
  note_standing(answer.link, standing);
  const auto found = dialed_.find(answer.link);
  if (found == dialed_.end()) return courier_.forget(number_of(answer.link));
  Dialed& dialed = found->second;
  const Instant now = host_now();
  dialed.answered = true;
  if (!standing.is_behind) dialed.level_at = now;
  const Duration pace = rate_ && rate_->bits_per_second > 0 ? rate_->time_for(std::ssize(answer.bytes)) : 0s;
  dialed.next_question =
      now + (standing.is_busy && (standing.is_behind || is_leaving_) ? pace : kAskingPeriod);
}

void KeptPost::note_standing(LinkId link, Courier::Standing standing) {
  if (standing.is_done) parting_.note_no_more(host_now(), link);
  if (standing.is_busy) parting_.note_piece(host_now(), link);
}

bool KeptPost::is_on_one_disk(Instant now) {
  const std::lock_guard lock{mutex_};
  return !askers_behind_.empty() ||
         std::ranges::any_of(dialed_, [&](const auto& each) { return each.second.is_behind(now); });
}

void KeptPost::note_partners_go_on(Instant now, bool go_on) {
  const bool only_live = go_on && !is_on_one_disk(now);
  const std::lock_guard lock{mutex_};
  parting_.note_only_live_input(now, only_live);
}

bool KeptPost::is_done(Instant now) {
  const std::lock_guard lock{mutex_};
  if (!std::exchange(is_leaving_, true)) keeper_.settle_all();
  // A fellow standby may yet pass on what it has from a third.
  return parting_.is_done(now, dialed_.size() < 2 && keeper_.has_settled_all());
}

void KeptPost::post(std::function<void()> job) {
  worker_.post([job = std::move(job)](const std::stop_token& stop) {
    if (!stop.stop_requested()) job();
  });
}

}  // namespace mixcast::standby
