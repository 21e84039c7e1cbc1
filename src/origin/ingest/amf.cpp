#include "origin/ingest/amf.h"

#include <algorithm>
#include <bit>

#include "origin/ingest/rtmp_chunks.h"

namespace mixcast::ingest {
namespace {

// Each value begins with its kind.
enum Marker : std::uint8_t {
  kNumber = 0,
  kString = 2,
  kObject = 3,
  kNull = 5,
  kUndefined = 6,
  kObjectEnd = 9
};

std::string read_string(Reader& in) {
  if (in.u8() != kString) in.reject();
  const ByteView text = in.bytes(read_big_endian(in, 2));
  return {text.begin(), text.end()};
}

// The message types for AMF 3 begin with a zero, which selects AMF 0 after all.
Reader open_values(ByteView body) { return Reader{body.subspan(!body.empty() && body[0] == 0 ? 1 : 0)}; }

}  // namespace

AmfCall parse_call(ByteView body) {
  Reader in = open_values(body);
  AmfCall call{.name = read_string(in)};
  if (in.u8() == kNumber) call.transaction = std::bit_cast<double>(read_big_endian(in, 8));
  if (const int object = in.u8(); object == kNull || object == kUndefined) call.argument = read_string(in);
  return call;
}

std::string parse_data_name(ByteView body) {
  Reader in = open_values(body);
  const std::string name = read_string(in);
  return name == "@setDataFrame" ? read_string(in) : name;
}

std::string printable(std::string_view name) {
  constexpr std::size_t kLongest = 32;
  std::string safe{name.substr(0, kLongest)};
  std::ranges::replace_if(
      safe, [](char letter) { return letter < ' ' || letter > '~'; }, '?');
  return safe;
}

AmfWriter& AmfWriter::null() { return marker(kNull); }

AmfWriter& AmfWriter::number(double value) {
  append_big_endian(marker(kNumber).bytes_, std::bit_cast<std::uint64_t>(value), 8);
  return *this;
}

AmfWriter& AmfWriter::status(std::string_view level, std::string_view code, std::string_view description) {
  marker(kObject).text("level").string(level).text("code").string(code);
  return text("description").string(description).text("").marker(kObjectEnd);
}

// Encoders that check these expect the values of Flash Media Server 3.
AmfWriter& AmfWriter::server_properties() {
  marker(kObject).text("fmsVer").string("FMS/3,0,1,123").text("capabilities").number(31);
  return text("").marker(kObjectEnd);
}

AmfWriter& AmfWriter::marker(std::uint8_t kind) {
  bytes_.push_back(kind);
  return *this;
}

AmfWriter& AmfWriter::string(std::string_view value) { return marker(kString).text(value); }

AmfWriter& AmfWriter::text(std::string_view value) {
  append_big_endian(bytes_, value.size(), 2);
  bytes_.insert(bytes_.end(), value.begin(), value.end());
  return *this;
}

}  // namespace mixcast::ingest
