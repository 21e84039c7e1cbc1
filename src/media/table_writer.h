#pragma once

#include <span>

#include "media/program.h"

// Whole sections, with their CRCs. section_packets() puts them into TS packets. Versions count modulo 32.
namespace mixcast {

[[nodiscard]] Bytes pat_section(int transport_stream_id, int version, std::span<const ProgramMap> programs);
[[nodiscard]] Bytes pmt_section(const ProgramMap& program, int version);

}  // namespace mixcast
