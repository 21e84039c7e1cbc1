#pragma once

#include <deque>

#include "lab/record/record.h"
#include "lab/run/commands.h"
#include "lab/run/origin_log.h"

namespace mixcast::lab {

// What the disk of an origin or its standby holds after a run.
struct PairArchive {
  HostId host = 0;
  std::string listing;
  std::size_t exported_bytes = 0;
  std::string exported_sha256;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(PairArchive, host, listing, exported_bytes, exported_sha256)

PairArchive read_pair_archive(const Commands& commands, HostId host, const std::filesystem::path& data);

// Records what the two published. Each archive must hold all of that, and export the source.
void judge_pair(const std::deque<OriginLog>& logs, const std::array<PairArchive, 2>& archives,
                const SourceStream& source, Record& record);

}  // namespace mixcast::lab
