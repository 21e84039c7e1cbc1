#include "platform/http/connection.h"

#include <gtest/gtest.h>

#include <boost/asio/io_context.hpp>

namespace mixcast::http {
namespace {

// A fixed one also counts the bytes in flight, and so starves a viewer with a long round trip.
TEST(HttpConnection, LeavesTheSizeOfTheSendBufferToTheKernel) {
  asio::io_context context;
  tcp::socket socket{context, tcp::v4()};
  const auto buffer_bytes = [fd = socket.native_handle()] {
    int bytes = 0;
    socklen_t size = sizeof bytes;
    EXPECT_EQ(getsockopt(fd, SOL_SOCKET, SO_SNDBUF, &bytes, &size), 0);
    return bytes;
  };
  const int before = buffer_bytes();
  const Connection connection{std::move(socket), {}, plain_transport};
  EXPECT_EQ(buffer_bytes(), before);
}

}  // namespace
}  // namespace mixcast::http
