#include "lab/client/response_reader.h"

#include <boost/beast/http/empty_body.hpp>
#include <boost/beast/http/parser.hpp>

#include "base/crypto/crypto.h"

namespace mixcast::lab {

using web::Message;

constexpr std::size_t kFrameHeader = 4;

void ResponseReader::add(ByteView bytes) {
  if (whole_) return;
  unread_.append(bytes.begin(), bytes.end());
  if (status_ == 0) read_head();
  if (status_ == 0) return;
  if (!length_) return read_frames(std::min(bytes.size(), unread_.size()));
  if (unread_.size() < *length_) return;
  messages_.push_back(web::numbered(Message::kHead, status_,
                                    bytes_of(unread_).first(unread_.starts_with('{') ? *length_ : 0)));
  messages_.push_back(web::message(Message::kEnd));
  whole_ = true;
}

std::optional<Bytes> ResponseReader::poll() {
  if (messages_.empty()) return std::nullopt;
  Bytes next = std::move(messages_.front());
  messages_.pop_front();
  return next;
}

void ResponseReader::read_head() {
  boost::beast::http::response_parser<boost::beast::http::empty_body> parser;
  parser.body_limit(UINT32_MAX);
  boost::beast::error_code error;
  const std::size_t size = parser.put(boost::asio::buffer(unread_), error);
  if (error || !parser.is_header_done()) return;
  unread_.erase(0, size);
  status_ = static_cast<int>(parser.get().result_int());
  if (parser.content_length() || parser.is_done()) length_ = parser.content_length().value_or(0);
  if (!length_) messages_.push_back(web::numbered(Message::kHead, status_));
}

// A page measures its downlink, so it is told of the `fresh` bytes even if they complete no frame.
void ResponseReader::read_frames(std::size_t fresh) {
  while (unread_.size() >= kFrameHeader) {
    const std::size_t size = kFrameHeader + (Reader{bytes_of(unread_)}.u32() >> 8);
    if (unread_.size() < size) break;
    const std::size_t beyond = unread_.size() - size;
    messages_.push_back(
        web::numbered(Message::kChunk, std::exchange(fresh, beyond) - beyond, bytes_of(unread_).first(size)));
    unread_.erase(0, size);
  }
  if (fresh > 0) messages_.push_back(web::numbered(Message::kChunk, fresh));
}

}  // namespace mixcast::lab
