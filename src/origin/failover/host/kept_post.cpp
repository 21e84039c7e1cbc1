#include "origin/failover/host/kept_post.h"

namespace mixcast::standby {
namespace {

// Each question brings a piece, so this makes 4 Mbit/s.
constexpr Duration kAskingPeriod = 125ms;
// What a slow disk has no time for is asked for again.
constexpr int kMostJobs = 16;
// An empty piece answers a question when the asker has all, and nothing more will be kept.
const Bytes kNoMore{'P'};

}  // namespace

bool KeptPost::takes(Input& input, bool incomplete) {
  if (const auto* hang_up = std::get_if<HangUp>(&input)) note(*hang_up);
  auto* message = std::get_if<LinkMessage>(&input);
  if (message == nullptr) return false;
  const std::lock_guard lock{mutex_};
  parting_.note_heard(host_now(), message->link);
  if (!Courier::is_ours(message->bytes)) return false;
  post([this, incomplete, message = std::move(*message)] { handle(message, incomplete); });
  return true;
}

void KeptPost::handle(const LinkMessage& message, bool incomplete) {
  const bool is_final = keeper_.has_settled_all();
  auto answer =
      courier_.handle(message.bytes, incomplete ? std::vector<Path>{} : keeper_.settled(), is_final);
  const bool is_question = !Courier::is_piece(message.bytes);
  if (is_question && !answer && !is_final) return;
  const Bytes piece = is_question ? std::move(answer).value_or(kNoMore) : message.bytes;
  if (is_question) links_.carry_out(LinkMessage{message.link, piece});
  const std::lock_guard lock{mutex_};
  piece == kNoMore ? parting_.note_no_more(host_now(), message.link)
                   : parting_.note_piece(host_now(), message.link);
}

void KeptPost::ask(Instant now) {
  if (now < next_ask_) return;
  next_ask_ = now + kAskingPeriod;
  for (const LinkId link : dialed_) {
    post([this, link] {
      if (Bytes question = courier_.ask(); !question.empty())
        links_.carry_out(LinkMessage{link, std::move(question)});
    });
  }
}

bool KeptPost::is_done(Instant now) {
  if (!std::exchange(is_leaving_, true)) keeper_.settle_all();
  // A fellow standby offers its input only now. The acting origin's has been published.
  const bool expects_none = dialed_.size() < 2 && keeper_.has_settled_all() && keeper_.settled().empty();
  const std::lock_guard lock{mutex_};
  return parting_.is_done(now, expects_none);
}

void KeptPost::post(std::function<void()> job) {
  if (waiting_jobs_ >= kMostJobs) return;
  ++waiting_jobs_;
  worker_.post([this, job = std::move(job)](const std::stop_token& stop) {
    if (!stop.stop_requested()) job();
    --waiting_jobs_;
  });
}

}  // namespace mixcast::standby
