#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "media/sections.h"

namespace mixcast {

// One entry of a program map table: a track.
struct ElementaryStream {
  enum class Kind { kVideo, kAudio, kOther };
  // How its access units are told apart.
  enum class Syntax { kH264, kHevc, kAdts, kOpus, kPes, kSections };

  int pid = 0;
  int type = 0;
  Bytes descriptors;

  [[nodiscard]] Kind kind() const;
  [[nodiscard]] Syntax syntax() const;
  [[nodiscard]] bool is_known() const;
  // As people call it: "H.264", "AAC".
  [[nodiscard]] std::string codec() const;
  // Three letters of ISO 639-2, or none.
  [[nodiscard]] std::string language() const;
  bool operator==(const ElementaryStream&) const = default;
};

// One program. Until its PMT has come it has only a number and `pmt_pid`.
struct ProgramMap {
  int number = 0;
  int pmt_pid = 0;
  int pcr_pid = 0;
  std::vector<ElementaryStream> streams;
  Bytes section;  // The latest PMT, whole.

  // Null if there is none.
  [[nodiscard]] const ElementaryStream* first(ElementaryStream::Kind kind) const;
};

// Follows the PAT and every PMT. A section with a wrong CRC, or one that is not current yet, changes nothing.
class ProgramTables {
 public:
  // Returns whether the programs or their tracks have changed.
  bool observe(const TsPacket& packet);

  // In the PAT's order.
  [[nodiscard]] const std::vector<ProgramMap>& programs() const { return programs_; }
  // The one that players show: the first with video, or else the first. It is empty until the tables have
  // come.
  [[nodiscard]] const ProgramMap& main() const;
  [[nodiscard]] const std::vector<ElementaryStream>& streams() const { return main().streams; }
  [[nodiscard]] const ElementaryStream* first(ElementaryStream::Kind kind) const {
    return main().first(kind);
  }
  // The video tracks of all programs, in order. One that several share counts once.
  [[nodiscard]] std::vector<ElementaryStream> videos() const;
  // In any program. Null if there is none.
  [[nodiscard]] const ElementaryStream* find(int pid) const;
  [[nodiscard]] bool is_table(const TsPacket& packet) const;
  // The latest PAT's sections, by their numbers.
  [[nodiscard]] const std::map<int, Bytes>& pat() const { return pat_; }
  [[nodiscard]] std::optional<int> transport_stream_id() const;
  // Whether the PAT has come, and each PMT that it names.
  [[nodiscard]] bool complete() const;
  [[nodiscard]] std::uint64_t crc_errors() const { return crc_errors_; }

 private:
  bool read_pat(const Bytes& section);
  bool read_pmt(int pid, const Bytes& section);

  std::map<int, SectionReader> readers_;  // By PID.
  std::map<int, Bytes> pat_;
  std::vector<ProgramMap> programs_;
  std::uint64_t crc_errors_ = 0;
};

}  // namespace mixcast
