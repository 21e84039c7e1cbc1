#pragma once

#include "cli/command.h"
#include "edge/past/upstream.h"
#include "origin/past/archive_source.h"

namespace mixcast {

// Those of `broadcast`, and those of a server that passes the past on.
void add_rewind_flags(CLI::App& command, past::ArchiveOptions& options);
void add_rewind_flags(CLI::App& command, past::UpstreamOptions& options);

}  // namespace mixcast
