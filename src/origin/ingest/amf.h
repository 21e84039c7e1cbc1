#pragma once

#include <string>

#include "base/bytes.h"

// As much of AMF 0, in which RTMP's commands and data are written, as a server for publishers needs.
namespace mixcast::ingest {

struct AmfCall {
  std::string name;
  double transaction = 0;
  std::string argument;  // If the first is a string.
};

AmfCall parse_call(ByteView body);
// The name of a data message's handler, such as "onMetaData".
std::string parse_data_name(ByteView body);
// A name that an encoder sent, cut down to what is safe in one line of the log.
std::string printable(std::string_view name);

class AmfWriter {
 public:
  AmfWriter(std::string_view command, double transaction) { string(command).number(transaction); }

  AmfWriter& null();
  AmfWriter& number(double value);
  AmfWriter& status(std::string_view level, std::string_view code, std::string_view description);
  // What the answer to `connect` says of the server.
  AmfWriter& server_properties();
  [[nodiscard]] const Bytes& bytes() const { return bytes_; }

 private:
  AmfWriter& marker(std::uint8_t kind);
  AmfWriter& string(std::string_view value);
  AmfWriter& text(std::string_view value);

  Bytes bytes_;
};

}  // namespace mixcast::ingest
