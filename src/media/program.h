#pragma once

#include <optional>
#include <string>
#include <vector>

#include "media/ts_packet.h"

namespace mixcast {

// One entry of a program map table.
struct ElementaryStream {
  enum class Kind { kVideo, kAudio, kOther };

  int pid = 0;
  int type = 0;
  Bytes descriptors;

  [[nodiscard]] Kind kind() const;
  // As people call it: "H.264", "AAC".
  [[nodiscard]] std::string codec() const;
  bool operator==(const ElementaryStream&) const = default;
};

// Follows the PAT and the PMT of a transport stream's first program, as far as one packet holds each.
class Program {
 public:
  void observe(const TsPacket& packet);

  // Empty until the tables have come.
  [[nodiscard]] const std::vector<ElementaryStream>& streams() const { return streams_; }
  // Null if there is none.
  [[nodiscard]] const ElementaryStream* first(ElementaryStream::Kind kind) const;
  [[nodiscard]] bool is_table(const TsPacket& packet) const {
    return packet.pid() == kPatPid || packet.pid() == pmt_pid_;
  }

 private:
  void read_pat(ByteView entries);
  void read_pmt(ByteView body);

  std::optional<int> pmt_pid_;
  std::vector<ElementaryStream> streams_;
};

}  // namespace mixcast
