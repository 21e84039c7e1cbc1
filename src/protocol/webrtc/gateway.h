#pragma once

#include <deque>
#include <memory>
#include <set>
#include <unordered_map>

#include "base/address_hash.h"
#include "protocol/webrtc/dtls.h"
#include "protocol/webrtc/paid_answers.h"
#include "protocol/webrtc/sctp.h"

namespace mixcast::rtc {

// Lets browsers reach a node on the UDP port that it has anyway.
//
// A browser opens a data channel, which is SCTP inside DTLS on a path that STUN has tested. Each message on
// it is one of the node's ordinary datagrams, from or to an address that is marked as a browser's. All else
// passes through untouched, and a host that no browser calls never starts OpenSSL.
//
// An address that has not returned a DTLS cookie leaves no state, and gets no more bytes than it sent. One
// that has is a *stranger* until the node takes it in, by a link or as one of a tracker's audience. Strangers
// have a small table of their own, so they cannot push the others out, and they can neither call nor be
// called.
class Gateway final : public Node {
 public:
  // For a node that is a tracker: whether a browser is in its audience.
  using Audience = std::function<bool(Instant now, const Address& browser)>;

  Gateway(Node& node, const Crypto& crypto, int max_channels, const Seed& seed, Audience audience = {});
  // For a server. All that it sends but for the node's own messages must fit in this.
  void set_budget(std::shared_ptr<AnswerBudget> budget) { paid_.emplace(std::move(budget)); }

  void handle_datagram(Instant now, const Datagram& datagram) override;
  void handle_wakeup(Instant now) override;
  void handle_stop(Instant now) override { node_.handle_stop(now); }
  void note_overhead(Instant now, std::size_t bytes) override { node_.note_overhead(now, bytes); }
  [[nodiscard]] std::optional<Transmit> poll_transmit(Instant now, ByteSpan buffer) override;
  [[nodiscard]] Instant next_wakeup() const override {
    return std::min({node_.next_wakeup(), next_tick_, paid_ ? paid_->next_release() : kNever});
  }
  [[nodiscard]] bool finished() const override { return node_.finished(); }

  [[nodiscard]] int channels() const { return static_cast<int>(channels_.size()); }

 private:
  struct Channel {
    DtlsSession dtls;
    Address wire;  // Where it is now. It keeps the name that it began with.
    Instant opened;
    Instant expires;
    Sctp sctp;
    TokenBucket signals;
    TokenBucket checks;
    bool stranger = true;
  };
  using Channels =
      std::unordered_map<Address, Channel, AddressHash>;  // By name: the first address on the wire.
  // The members at one IP address.
  struct Household {
    int members = 0;
    TokenBucket lookups;
  };

  [[nodiscard]] Channels::iterator channel_at(const Address& wire);
  [[nodiscard]] Channels::iterator follow_move(Instant now, const Datagram& datagram);
  void handle_stun(Instant now, const Datagram& datagram);
  [[nodiscard]] bool take_lookup(Instant now, const Address& from);
  void handle_hello(Instant now, const Datagram& datagram);
  void handle_record(Instant now, const Datagram& datagram, Channels::iterator channel);
  void handle_message(Instant now, const Datagram& message, Channel& channel);
  void note_fragments(const Address& address, const Sctp& sctp);
  [[nodiscard]] bool admit(Instant now, const Address& caller);
  void take_in(Instant now, const Address& browser, ByteView message);
  [[nodiscard]] Tag cookie_for(Instant now, const Address& caller) const;
  [[nodiscard]] std::optional<Transmit> wrap_for_member(const Transmit& message, ByteSpan buffer);
  void send_message(Address to, ByteView message);
  void acknowledge(Instant now, const Address& address);
  void tick(Instant now);
  void close(Channels::iterator channel);
  [[nodiscard]] DatagramSink wire_to(const Address& address);
  [[nodiscard]] Sctp::Send records_of(Channels::value_type& channel);

  Node& node_;
  Instant next_tick_ = kNever;
  std::deque<std::pair<Address, Bytes>> outbox_;
  std::vector<Address> urgent_acks_;
  std::int64_t overhead_ = 0;  // Bytes that have left the outbox, less those that the node has counted.

  const Crypto& crypto_;
  Key cookie_key_;
  Audience audience_;
  std::optional<PaidAnswers> paid_;
  std::optional<PaidAnswers::Payer> payer_;  // Of what is sent next.
  FairRate replies_;
  FairRate handshakes_;
  FairRate moves_;
  std::optional<DtlsListener> listener_;
  Channels channels_;
  Channels::value_type* last_receiver_ = nullptr;
  std::map<Address, Address> moved_;  // The names of channels that are elsewhere now, by that address.
  std::unordered_map<Address, Household, AddressHash> households_;  // With port 0.
  FairTable<Address> strangers_;                                    // Each channel is in one of these two.
  FairTable<Address> members_;
  FairTable<Address> reassembling_;  // Channels that hold parts of a message.
  std::set<Address> unsettled_;      // Channels that the next tick looks at.
  Instant next_sweep_ = kLongAgo;
};

}  // namespace mixcast::rtc
