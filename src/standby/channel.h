#pragma once

#include <stop_token>

#include "crypto/crypto.h"
#include "os/system.h"

namespace mixcast::standby {

// Messages over TCP between two holders of one key, encrypted and in order. Each side sends a random nonce,
// and the keys of the two directions follow from both, so nothing can be replayed into another connection.
// Every call blocks, and fails when the other side has been silent for some seconds or a stop is requested.
class Channel {
 public:
  static Result<Fd> listen(const Address& address);
  // An empty Fd if nobody has called within a moment.
  static Fd accept(const Fd& listener);
  static Result<Channel> answer(Fd socket, const Key& key, std::stop_token stop);
  static Result<Channel> dial(const Address& to, const Key& key, std::stop_token stop);

  Result<> send(ByteView message);
  Result<Bytes> receive();
  [[nodiscard]] bool has_more() const;

 private:
  Channel(Fd socket, std::stop_token stop) : socket_(std::move(socket)), stop_(std::move(stop)) {}

  static Result<Channel> greet(Channel channel, const Key& key, bool caller);
  Result<> await(short event) const;
  Result<> write(ByteView bytes);
  Result<> read(ByteSpan bytes);

  Fd socket_;
  std::stop_token stop_;
  Key sending_key_{};
  Key receiving_key_{};
  std::uint64_t sent_ = 0;
  std::uint64_t received_ = 0;
};

}  // namespace mixcast::standby
