#include "standby/host/kept_post.h"

namespace mixcast::standby {
namespace {

// Each question brings a piece, so this makes 4 Mbit/s.
constexpr Duration kAskingPeriod = 125ms;
// What a slow disk has no time for is asked for again.
constexpr int kMostJobs = 16;

}  // namespace

bool KeptPost::takes(Input& input, bool incomplete) {
  if (const auto* hang_up = std::get_if<HangUp>(&input)) note(*hang_up);
  auto* message = std::get_if<LinkMessage>(&input);
  if (message == nullptr || !Courier::is_ours(message->bytes)) return false;
  post([this, incomplete, message = std::move(*message)] {
    auto answer = courier_.handle(message.bytes, incomplete ? std::vector<Path>{} : keeper_.settled());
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

void KeptPost::post(std::function<void()> job) {
  if (waiting_jobs_ >= kMostJobs) return;
  ++waiting_jobs_;
  worker_.post([this, job = std::move(job)](const std::stop_token& stop) {
    if (!stop.stop_requested()) job();
    --waiting_jobs_;
  });
}

}  // namespace mixcast::standby
