#include "media/table_writer.h"

#include <bitstream/mpeg/psi/pat.h>
#include <bitstream/mpeg/psi/pmt.h>

namespace mixcast {
namespace {

void append_word(Bytes& out, std::size_t word) {
  out.push_back(static_cast<std::uint8_t>(word >> 8));
  out.push_back(static_cast<std::uint8_t>(word));
}

void append_pid(Bytes& out, int pid) { append_word(out, 0xe000 | pid); }

void append_descriptors(Bytes& out, ByteView descriptors) {
  append_word(out, 0xf000 | descriptors.size());
  out.insert(out.end(), descriptors.begin(), descriptors.end());
}

Bytes section_of(std::uint8_t table, int id, int version, ByteView rows) {
  Bytes section{table};
  append_word(section, 0xb000 | (PSI_HEADER_SIZE_SYNTAX1 - PSI_HEADER_SIZE + rows.size() + PSI_CRC_SIZE));
  append_word(section, id);
  section.push_back(static_cast<std::uint8_t>(0xc1 | version % 32 << 1));
  append_word(section, 0);  // It is the first section, and the last.
  section.insert(section.end(), rows.begin(), rows.end());
  section.resize(section.size() + PSI_CRC_SIZE);
  psi_set_crc(section.data());
  return section;
}

}  // namespace

Bytes pat_section(int transport_stream_id, int version, std::span<const ProgramMap> programs) {
  Bytes rows;
  for (const ProgramMap& program : programs) {
    append_word(rows, program.number);
    append_pid(rows, program.pmt_pid);
  }
  return section_of(PAT_TABLE_ID, transport_stream_id, version, rows);
}

Bytes pmt_section(const ProgramMap& program, int version) {
  Bytes rows;
  append_pid(rows, program.pcr_pid);
  append_descriptors(rows, {});
  for (const ElementaryStream& stream : program.streams) {
    rows.push_back(static_cast<std::uint8_t>(stream.type));
    append_pid(rows, stream.pid);
    append_descriptors(rows, stream.descriptors);
  }
  return section_of(PMT_TABLE_ID, program.number, version, rows);
}

}  // namespace mixcast
