#pragma once

#include "origin/control/control_room.h"
#include "origin/control/identity.h"

namespace mixcast {

// The link, and the addresses for the encoder, each as it works from where it will be used.
std::vector<Handout> handouts_for(const Identity& identity, const std::string& stream_key,
                                  const std::string& page_link, const BroadcastOptions& options);

// Shows them on stdout, and keeps a copy in `folder` that only this user can read. Where the output is a log,
// which others read and keep, the secrets are only in that copy.
void hand_out(std::vector<Handout> handouts, const Path& folder);

}  // namespace mixcast
