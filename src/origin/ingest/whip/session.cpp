#include "origin/ingest/whip/session.h"

#include <fcntl.h>

#include "base/crypto/hex.h"
#include "platform/os/pipe.h"
#include "protocol/webrtc/dtls.h"
#include "protocol/webrtc/stun.h"

namespace mixcast::ingest::whip {
namespace {

constexpr std::size_t kMostPaths = 16;
constexpr Duration kLongestFarewell = 1s;  // From the last packet to the DELETE.
// Each mark is a few files. A partner's video is looked at for 8 s around it.
constexpr Duration kLossPeriod = 5s;

// Beside the archive, whose track is AAC. Returns the end of a sentence that says where.
std::string set_aside(ByteView opus, const InputPlan& plan) {
  if (opus.empty() || plan.log_folder.empty()) return "";
  const Path path = Path{plan.log_folder}.parent_path() /
                    fmt::format("unconverted-{}.ts", wall_clock().time_since_epoch() / 1ms);
  const Fd file{::open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0644)};
  if (!file || !write_all(file.get(), opus) || fsync(file.get()) != 0)
    return fail_errno(", and {} cannot be written", path.string()).value();
  return ". Its Opus is in " + path.string();
}

}  // namespace

Session::Session(std::string who, const Offer& offer, Remuxer remuxer, std::unique_ptr<Stage::Turn> turn)
    : who_(std::move(who)),
      security_(offer),
      terms_{to_hex(fresh_seed()).substr(0, 8), to_hex(fresh_seed()).substr(0, 32), security_.fingerprint()},
      receiver_(host_now(), offer),
      remuxer_(std::move(remuxer)),
      turn_(std::move(turn)) {}

void Session::handle_datagram(Instant now, const Address& from, Bytes datagram, const Reply& reply) {
  if (rtc::is_stun(datagram)) return answer_check(from, datagram, reply);
  if (std::ranges::count(checked_, from) == 0) return;
  if (rtc::is_dtls(datagram)) return shake_hands(datagram, reply);
  if (!security_.decrypt(datagram)) return;
  heard_ = now;
  reply_ = reply;
  is_rtcp(datagram) ? receiver_.handle_rtcp(now, datagram) : receiver_.handle_rtp(now, datagram);
}

void Session::answer_check(const Address& from, ByteView datagram, const Reply& reply) {
  const auto request = rtc::parse_binding_request(datagram);
  if (!request || !rtc::is_signed_with(datagram, terms_.ice_password)) return;
  reply(rtc::binding_reply(*request, from, terms_.ice_password));
  if (!security_.is_established()) reply_ = reply;
  std::erase(checked_, from);
  checked_.push_back(from);
  if (checked_.size() > kMostPaths) checked_.pop_front();
}

void Session::shake_hands(ByteView datagram, const Reply& reply) {
  const Result<Bytes> answer = security_.advance(datagram);
  if (!answer) return give_up(answer.error());
  if (!answer->empty()) reply(*answer);
}

void Session::advance(Instant now) {
  if (reply_ && !security_.is_established()) shake_hands({}, reply_);
  pass_on(now);
  for (Bytes& packet : receiver_.poll_feedback(now)) {
    if (security_.encrypt_rtcp(packet)) reply_(packet);
  }
  if (now - heard_ < kDropAfterSilence) return;
  give_up(reply_ ? "it has fallen silent"
                 : "nothing came by UDP, which must reach the same port number as HTTP");
}

void Session::pass_on(Instant now) {
  const Result<Bytes> packets =
      receiver_.poll_frames(now).and_then([&](const std::vector<Receiver::Frame>& frames) {
        for (const Receiver::Frame& frame : frames) remuxer_.add(frame);
        return remuxer_.poll();
      });
  if (!packets) return give_up(packets.error());
  if (!packets->empty()) turn_->write(*packets);
  if (now < next_loss_report_ || !receiver_.take_loss()) return;
  next_loss_report_ = host_now() + kLossPeriod;
  turn_->lose(fmt::format(
      "packets of {} for good: audio has silence there, and video goes on with a keyframe", who_));
}

void Session::give_up(const std::string& why) {
  if (!std::exchange(has_failed_, true)) tell_broken_off(who_, why);
}

Farewell Session::finish(Instant now) {
  pass_on(kNever);
  // Only a later packet would show how many were sent.
  if (!has_failed_ && now - heard_ > kLongestFarewell) {
    tell_broken_off(who_, fmt::format("no packet came in its last {:.1f} s", to_seconds(now - heard_)));
  } else if (!has_failed_ && receiver_.is_in_mid_picture()) {
    tell_broken_off(who_, "it left in the middle of a picture");
  }
  Farewell farewell{now, [reply = reply_, alert = security_.close()] {
                      if (reply && !alert.empty()) reply(alert);
                    }};
  turn_->expect_conversion();
  if (const Bytes rest = remuxer_.finish(); !rest.empty()) turn_->write(rest);
  if (const Bytes opus = remuxer_.unconverted(); remuxer_.is_converting() || !opus.empty())
    turn_->lose(fmt::format("the last audio of {}, since FFmpeg did not convert it in time{}", who_,
                            set_aside(opus, turn_->plan())));
  return farewell;
}

}  // namespace mixcast::ingest::whip
