#pragma once

#include "origin/ingest/stage.h"
#include "origin/ingest/whip/dtls_srtp.h"
#include "origin/ingest/whip/farewell.h"
#include "origin/ingest/whip/remuxer.h"

namespace mixcast::ingest::whip {

// One publisher, from its accepted offer on: ICE checks, DTLS and SRTP in, and MPEG-TS to its turn.
class Session {
 public:
  // Sends a datagram back the way that another came.
  using Reply = std::function<void(ByteView)>;

  Session(std::string who, const Offer& offer, Remuxer remuxer, std::unique_ptr<Stage::Turn> turn);

  // Without candidates.
  [[nodiscard]] const Terms& terms() const { return terms_; }
  void handle_datagram(Instant now, const Address& from, Bytes datagram, const Reply& reply);
  // Call it after datagrams, and every few milliseconds.
  void advance(Instant now);
  [[nodiscard]] bool is_over() const { return has_failed_ || security_.is_closed(); }
  // Writes what it holds, and tells the publisher.
  Farewell finish(Instant now);

 private:
  void answer_check(const Address& from, ByteView datagram, const Reply& reply);
  void shake_hands(ByteView datagram, const Reply& reply);
  void pass_on(Instant now);
  void give_up(const std::string& why);

  std::string who_;
  DtlsSrtp security_;
  Terms terms_;
  Receiver receiver_;
  Remuxer remuxer_;
  std::unique_ptr<Stage::Turn> turn_;
  std::deque<Address> checked_;  // They have shown the ICE password.
  Reply reply_;                  // To where the media comes from, which may change.
  Instant heard_ = host_now();
  Instant next_loss_report_ = kLongAgo;
  bool has_failed_ = false;
};

}  // namespace mixcast::ingest::whip
