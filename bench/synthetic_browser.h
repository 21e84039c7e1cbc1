#pragma once

#include <openssl/ssl.h>

#include <memory>

#include "platform/os/system.h"
#include "protocol/tracking/client/tracker_client.h"
#include "protocol/webrtc/signals.h"
#include "protocol/webrtc/stun.h"
#include "tests/rtc/packets.h"

namespace mixcast {

// All that a watching tab sends to its tracker, without the tab: a real TrackerClient behind ICE, DTLS and
// SCTP.
class SyntheticBrowser {
 public:
  struct Wire {
    // `aside`: from the port of another connection, which only asks for its address.
    std::function<void(ByteView datagram, bool aside)> send;
    std::function<void(Duration waited)> admitted;
  };

  SyntheticBrowser(Instant now, SSL_CTX* context, const ChannelId& channel, const Address& tracker, PeerId id,
                   Wire wire)
      : context_(context),
        tracker_(tracker),
        id_(id),
        wire_(std::move(wire)),
        client_(now, real_crypto(), channel, {tracker}, id, fresh_seed()),
        started_(now),
        next_check_(now) {
    client_.set_reaches_browsers(true);
  }

  void handle_datagram(Instant now, ByteView datagram) {
    if (rtc::is_stun(datagram)) return ssl_ ? void() : begin_dtls(now);
    if (!ssl_) return;
    const bool was_established = established();
    BIO_write(SSL_get_rbio(ssl_.get()), datagram.data(), static_cast<int>(datagram.size()));
    std::array<std::uint8_t, kMaxDatagram> packet;
    for (int size = 0; (size = SSL_read(ssl_.get(), packet.data(), kMaxDatagram)) > 0;)
      handle_sctp(now, ByteView{packet}.first(size));
    flush();
    if (established() && !was_established) write(rtc::init_packet(tsn_));
  }

  // Returns when it wants its next turn.
  Instant turn(Instant now) {
    if (now >= next_check_) check(now);
    if (!open_) return next_check_;
    if (now >= next_keepalive_) {
      ask_address();
      next_keepalive_ = now + kKeepalive;
    }
    if (now >= next_statement_) state(now);
    if (now >= next_search_) {
      client_.want_candidates(now);
      next_search_ = now + kSearch;
    }
    std::array<std::uint8_t, kMaxDatagram> buffer;
    while (const auto transmit = client_.poll_transmit(now, buffer)) {
      if (transmit->to == tracker_) say(ByteView{buffer}.first(transmit->size));
    }
    return std::min({next_check_, next_keepalive_, next_statement_, next_search_, client_.next_wakeup()});
  }

 private:
  // Chromium's. Each of its twenty or so connections to other browsers asks for its address again every 10 s.
  static constexpr Duration kResend = 250ms;
  static constexpr Duration kCheck = 2500ms;
  static constexpr Duration kKeepalive = 475ms;
  // The Switchboard's and the Scout's.
  static constexpr Duration kOpeningLimit = 4s;
  static constexpr Duration kSearch = 15s;
  static constexpr std::size_t kNeighbors = 16;
  static constexpr std::size_t kCallText = 170;

  static Bytes stun_request(bool is_check) {
    Bytes request(is_check ? 100 : 20);
    Writer out{request};
    for (const std::size_t word : {std::size_t{1}, request.size() - 20}) rtc::write_be16(out, word);
    for (const std::uint32_t word : {0x2112a442U, 1U, 2U, 3U}) rtc::write_be32(out, word);
    if (is_check) rtc::write_be32(out, 0x0008'0014);  // Its integrity, which is not looked at.
    return request;
  }

  [[nodiscard]] bool established() const { return SSL_is_init_finished(ssl_.get()) != 0; }
  [[nodiscard]] bool admitted() const { return next_search_ != kNever; }
  void ask_address() const { wire_.send(stun_request(false), true); }

  void check(Instant now) {
    if (!admitted() && now - dialed_ > kOpeningLimit) {
      ssl_.reset();
      open_ = false;
    }
    next_check_ = now + (open_ ? kCheck : kResend);
    if (open_ || !ssl_) return wire_.send(stun_request(true), false);
    if (established()) return write(rtc::init_packet(tsn_));
    DTLSv1_handle_timeout(ssl_.get());
    flush();
  }

  void begin_dtls(Instant now) {
    dialed_ = now;
    ssl_.reset(SSL_new(context_), SSL_free);
    SSL_set_bio(ssl_.get(), BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));
    SSL_set_mtu(ssl_.get(), 1200);
    DTLS_set_timer_cb(ssl_.get(), [](SSL*, unsigned last_us) { return std::max(2 * last_us, 200'000U); });
    SSL_connect(ssl_.get());
    flush();
  }

  void handle_sctp(Instant now, ByteView packet) {
    open_ = true;
    for (rtc::TestChunk& chunk : rtc::chunks_of(packet)) {
      if (chunk.type != rtc::kDataChunk) continue;
      write(rtc::sctp_packet(rtc::kSackChunk, 0, {chunk.first_word(), 0, 0}));
      const ByteSpan message = ByteSpan{chunk.value}.subspan(12);
      if (!rtc::is_signal(message)) {
        client_.handle_datagram(now, {tracker_, message, now});
      } else if (const auto envelope = rtc::parse_envelope(message); envelope->text[0] == 'C') {
        signal(envelope->browser, 'R');
      }
    }
    while (const auto news = client_.poll_news()) {
      if (const auto* verdicts = std::get_if<tracking::Verdicts>(&*news)) period_ = verdicts->period;
      if (const auto* batch = std::get_if<Candidates>(&*news)) call(now, batch->contacts);
    }
  }

  // A joiner calls all that it is offered, and later one.
  void call(Instant now, const std::vector<Contact>& contacts) {
    const bool joining = neighbors_.empty();
    for (const Contact& contact : contacts) {
      if (!contact.address.browser) continue;
      signal(contact.address, 'C');
      if (!joining) return;
      neighbors_.push_back(contact.id);
    }
    if (admitted()) return;
    wire_.admitted(now - started_);
    client_.set_presence({.receiving = true, .spare_lanes = 4});
    next_search_ = now + kSearch;
    next_statement_ = now + 1s;
  }

  void signal(const Address& browser, char kind) {
    ask_address();
    say(rtc::write_signal(rtc::Signal::kPassOn, {browser, Bytes(kCallText, kind)}));
  }

  void state(Instant now) {
    next_statement_ = now + period_;
    const auto neighbor = [&](std::size_t i) {
      return neighbors_.empty() ? id_ : neighbors_[i % neighbors_.size()];
    };
    tracking::Statement statement;
    for (std::size_t i = 0; i < tracking::kLanes; ++i) statement.sources[i] = {neighbor(i), 1};
    for (std::size_t i = 0; i < kNeighbors; ++i)
      statement.dealings.push_back({neighbor(i), period_ / kNeighbors});
    client_.state(std::move(statement));
  }

  void say(ByteView message) { write(rtc::data_packet(tsn_++, message)); }
  void write(const Bytes& packet) {
    SSL_write(ssl_.get(), packet.data(), static_cast<int>(packet.size()));
    flush();
  }
  void flush() {
    std::array<std::uint8_t, kMaxDatagram> datagram;
    const int size = BIO_read(SSL_get_wbio(ssl_.get()), datagram.data(), kMaxDatagram);
    if (size > 0) wire_.send(ByteView{datagram}.first(size), false);
  }

  SSL_CTX* context_;
  Address tracker_;
  PeerId id_;
  Wire wire_;
  TrackerClient client_;
  std::shared_ptr<SSL> ssl_;
  bool open_ = false;
  std::uint32_t tsn_ = 1;
  std::vector<PeerId> neighbors_;
  Duration period_ = 2s;
  Instant started_;
  Instant dialed_ = kLongAgo;
  Instant next_check_;
  Instant next_keepalive_ = kLongAgo;
  Instant next_statement_ = kNever;
  Instant next_search_ = kNever;
};

}  // namespace mixcast
