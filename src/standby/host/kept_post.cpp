#include "standby/host/kept_post.h"

namespace mixcast::standby {
namespace {

// Each question brings a piece, so this makes 4 Mbit/s.
constexpr Duration kAskingPeriod = 125ms;
// What a slow disk has no time for is asked for again.
constexpr int kMostJobs = 16;
// A partner that has not asked or answered for this long has all, or is gone.
constexpr Duration kLull = 1s;
// A partner that cannot store what it is sent asks for it again for ever.
constexpr Duration kLongestStay = 2min;

}  // namespace

bool KeptPost::takes(Input& input, bool incomplete) {
  if (const auto* hang_up = std::get_if<HangUp>(&input)) note(*hang_up);
  auto* message = std::get_if<LinkMessage>(&input);
  if (message == nullptr || !Courier::is_ours(message->bytes)) return false;
  post([this, incomplete, message = std::move(*message)] {
    auto answer = courier_.handle(message.bytes, incomplete ? std::vector<Path>{} : keeper_.settled());
    if (answer || Courier::is_piece(message.bytes)) last_piece_ = host_now();
    if (answer) links_.carry_out(LinkMessage{message.link, std::move(*answer)});
  });
  return true;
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
  if (!leaving_since_) {
    leaving_since_ = now;
    keeper_.settle_all();
  }
  // A fellow standby offers its input only now. The acting origin's has been published.
  const bool expects_none = dialed_.size() < 2 && keeper_.has_settled_all() && keeper_.settled().empty();
  const Instant busy = expects_none ? last_piece_.load() : std::max<Instant>(last_piece_, *leaving_since_);
  return now > std::min(busy + kLull, *leaving_since_ + kLongestStay);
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
