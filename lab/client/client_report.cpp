#include "lab/client/client_report.h"

#include <nlohmann/json.hpp>

#include "base/crypto/hex.h"
#include "platform/os/system.h"

namespace mixcast::lab {

constexpr Duration kLook = 250ms;
constexpr Duration kFirstAfter = 1500ms;
constexpr Duration kAnswer = 5s;
constexpr Duration kLastAnswer = 1s;
constexpr int kMostSilences = 3;

ClientReport::ClientReport(Instant now, const Address& host, Config config)
    : config_(std::move(config)),
      https_(host),
      meter_(now),
      id_(Reader{fresh_seed()}.u32() | 1),
      next_look_(now),
      first_report_(now + kFirstAfter) {}

void ClientReport::leave(Instant now) {
  leaves_ = true;
  next_look_ = now;
  if (asked_) https_.close(std::exchange(asked_, {})->request);
}

void ClientReport::turn(Instant now, const std::function<Sight()>& look) {
  https_.turn();
  if (asked_) read_answer(now);
  if (now < next_look_) return;
  next_look_ = now + kLook;
  const bool is_due =
      now >= first_report_ && now - sent_ >= (state(now) == told_state_ ? period_ : period_ / 4);
  if (!asked_ && !has_left_ && (leaves_ || is_due)) send(now, look());
}

void ClientReport::send(Instant now, const Sight& sight) {
  Address site = sight.feeder.value_or(site_.value_or(config_.edges[id_ / 2 % config_.edges.size()]));
  if (site_ && !meter_.has_picture(now)) site = *site_;
  if (site == failed_) site = site_ != failed_ ? *site_ : config_.edges[++silences_ % config_.edges.size()];
  if (site_ && site_ != site) {
    if (farewell_) https_.close(*farewell_);
    if (kept_) https_.close(*std::exchange(kept_, {}));
    farewell_ = https_.get(now, *site_, target("gone"));
  }
  site_ = site;
  sent_ = now;
  has_left_ = leaves_;
  told_state_ = state(now);
  const Viewing all = meter_.viewing(now, sight.received);
  const auto rise = [&](auto count) { return std::max(all.*count, answered_.*count) - answered_.*count; };
  std::string query = fmt::format(
      "&rung={}&mesh={:d}&delay_ms={}&played_ms={}&stalled_ms={}&stalls={}&played_kb={}&server_kb={}&peer_kb="
      "{}",
      sight.rung, sight.in_mesh, std::max<std::int64_t>(meter_.delay() / 1ms, 0),
      rise(&Viewing::played) / 1ms, rise(&Viewing::stalled) / 1ms, rise(&Viewing::stalls),
      rise(&Viewing::played_kb), rise(&Viewing::server_kb), rise(&Viewing::peer_kb));
  const Duration before = answered_.played + answered_.stalled;
  query += fmt::format("&before_ms={}&clean_ms={}", before / 1ms, (before - stalled_until_) / 1ms);
  if (meter_.start() && !has_told_start_) query += fmt::format("&start_ms={}", *meter_.start() / 1ms);
  asked_ = {https_.get(now, site, target(told_state_) + query), all, meter_.start().has_value()};
  if (const auto kept = std::exchange(kept_, {}); kept && kept != asked_->request) https_.close(*kept);
}

void ClientReport::read_answer(Instant now) {
  const std::optional<Bytes> head = https_.read(asked_->request);
  if (!head && now - sent_ < (has_left_ ? kLastAnswer : kAnswer)) return;
  const Asked asked = *std::exchange(asked_, {});
  // A head is its type, its status and its body.
  const auto body = head && head->size() > 3
                        ? nlohmann::json::parse(head->begin() + 3, head->end(), nullptr, false)
                        : nlohmann::json{};
  if (!body.is_object()) {
    https_.close(asked.request);
    told_state_ = {};
    if (head || ++silences_ % kMostSilences == 0) failed_ = site_;
    return;
  }
  https_.keep(*(kept_ = asked.request));
  period_ = body.value("period_ms", 4000) * 1ms;
  if (asked.viewing.stalled > answered_.stalled)
    stalled_until_ = asked.viewing.played + asked.viewing.stalled;
  answered_ = asked.viewing;
  if (site_ == failed_) failed_.reset();
  has_told_start_ = asked.has_start;
  silences_ = 0;
  ++serial_;
}

std::string_view ClientReport::state(Instant now) const {
  if (leaves_) return "gone";
  if (!meter_.start()) return "joining";
  return meter_.has_picture(now) ? "playing" : "stalled";
}

std::string ClientReport::target(std::string_view state) const {
  return fmt::format("/{}/report?id={}&serial={}&state={}&device={}&ticket={}", to_hex(config_.channel), id_,
                     serial_, state, kDeviceNames[static_cast<std::size_t>(config_.device)], config_.ticket);
}

}  // namespace mixcast::lab
