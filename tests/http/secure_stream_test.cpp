#include <gtest/gtest.h>
#include <openssl/ssl.h>
#include <sys/socket.h>

#include <deque>
#include <thread>

#include "lab/run/static_site.h"
#include "platform/net/socket_address.h"
#include "platform/os/system.h"
#include "tests/support/scratch.h"

namespace mixcast::http {
namespace {

class Client {
 public:
  explicit Client(
      const Server& server, const std::function<void(SSL*)>& set_up = [](SSL*) {}) {
    const SocketAddress address = to_socket_address(server.address(), true);
    EXPECT_EQ(connect(socket_.get(), &address.any, sizeof address), 0);
    set_up(tls());
    SSL_set_fd(tls(), socket_.get());
    EXPECT_EQ(SSL_connect(tls()), 1);
  }

  // Up to the end of the answer's head.
  void ask(std::string_view path) {
    const std::string request = fmt::format("GET {} HTTP/1.1\r\n\r\n", path);
    SSL_write(tls(), request.data(), static_cast<int>(request.size()));
    std::string head;
    for (char letter = 0; !head.ends_with("\r\n\r\n") && SSL_read(tls(), &letter, 1) == 1;) head += letter;
    EXPECT_TRUE(head.starts_with("HTTP/1.1 200"));
  }

  Bytes read(std::size_t size) {
    Bytes bytes(size);
    std::size_t done = 0;
    for (std::size_t more = 0; done < size && SSL_read_ex(tls(), &bytes[done], size - done, &more) == 1;)
      done += more;
    bytes.resize(done);
    return bytes;
  }

  SSL* tls() { return tls_.get(); }

 private:
  Fd socket_{socket(AF_INET, SOCK_STREAM, 0)};
  std::unique_ptr<SSL_CTX, void (*)(SSL_CTX*)> context_{SSL_CTX_new(TLS_client_method()), SSL_CTX_free};
  std::unique_ptr<SSL, void (*)(SSL*)> tls_{SSL_new(context_.get()), SSL_free};
};

class SecureStream : public ::testing::Test {
 protected:
  // Returns all that each stream has been given.
  Bytes send(const std::vector<std::size_t>& sizes) {
    Bytes all;
    for (const std::size_t size : sizes) {
      const auto chunk = std::make_shared<Bytes>(size);
      for (std::uint8_t& each : *chunk) all.push_back(each = static_cast<std::uint8_t>(random_.next()));
      server_.post([this, chunk] {
        for (const auto& stream : streams_) {
          if (const auto open = stream.lock()) open->send_within(1h, chunk);
        }
      });
    }
    return all;
  }

  void expect_a_whole_stream(Client& client) {
    client.ask("/stream");
    for (const std::vector<std::size_t>& sizes :
         {std::vector<std::size_t>{1}, {16'384}, {16'383, 2, 16'383}, {70'000, 0, 12, 300'000, 5}}) {
      const Bytes sent = send(sizes);
      ASSERT_TRUE(client.read(sent.size()) == sent);
    }
  }

  Random random_{1};
  std::vector<std::weak_ptr<Stream>> streams_;
  testing::Scratch scratch_;
  Server server_ =
      *Server::start(Address::loopback(0),
                     [this](const Request& request) {
                       if (request.path != "/stream") return Response{};
                       return Response{.stream = [this](const auto& stream) { streams_.push_back(stream); }};
                     },
                     {.is_public = true,
                      .certificate = *lab::make_certificate(scratch_ / ""),
                      .threads = 2,
                      .max_connections = 900});
};

TEST_F(SecureStream, IsWholeInEachCipherSuite) {
  for (const char* suite :
       {"TLS_AES_128_GCM_SHA256", "TLS_AES_256_GCM_SHA384", "TLS_CHACHA20_POLY1305_SHA256"}) {
    Client client{server_, [&](SSL* tls) { SSL_set_ciphersuites(tls, suite); }};
    expect_a_whole_stream(client);
  }
  Client old{server_, [](SSL* tls) { SSL_set_max_proto_version(tls, TLS1_2_VERSION); }};
  expect_a_whole_stream(old);
}

TEST_F(SecureStream, IsWholeAfterOtherAnswersAndInAResumedSession) {
  Client first{server_};
  for (int i = 0; i < 300; ++i) first.ask("/");
  expect_a_whole_stream(first);
  Client second{server_, [&](SSL* tls) { SSL_set_session(tls, SSL_get_session(first.tls())); }};
  EXPECT_EQ(SSL_session_reused(second.tls()), 1);
  expect_a_whole_stream(second);
}

TEST_F(SecureStream, IsWholeAfterAKeyUpdateAndInShortRecords) {
  Client updated{server_};
  SSL_key_update(updated.tls(), SSL_KEY_UPDATE_REQUESTED);
  expect_a_whole_stream(updated);
  Client small{server_,
               [](SSL* tls) { SSL_set_tlsext_max_fragment_length(tls, TLSEXT_max_fragment_length_512); }};
  expect_a_whole_stream(small);
}

TEST_F(SecureStream, WhatGathersOnABusyServerComesWithoutAnyMore) {
  claim_open_files();
  std::deque<Client> clients;
  for (int i = 0; i < 300; ++i) clients.emplace_back(server_).ask("/stream");
  std::this_thread::sleep_for(1100ms);  // A joiner's chunks do not wait.
  for (int round = 0; round < 3; ++round) {
    const Bytes sent = send({1000, 9000, 3});
    for (Client& client : clients) ASSERT_TRUE(client.read(sent.size()) == sent);
  }
}

}  // namespace
}  // namespace mixcast::http
