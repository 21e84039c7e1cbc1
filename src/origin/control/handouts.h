#pragma once

#include "origin/control/control_room.h"
#include "origin/control/identity.h"

namespace mixcast {

// The link, and the addresses for the encoder, each as it works from where it will be used.
std::vector<Handout> handouts_for(const Identity& identity, const std::string& stream_key,
                                  const std::string& page_link, const BroadcastOptions& options);

// A page's link that no longer names the event. `mixcast watch` would show that name.
std::string without_title(const std::string& page_link);

// Without the event and the file.
std::string export_command(const Path& data);

// Tells that the event has ended, with a command that exports it, also after later events. `recording` is 0
// without video.
std::string export_hint(const Path& data, std::int64_t event, std::uint32_t recording);

// Shows them on stdout, and keeps a copy in `folder` that only this user can read. Where the output is a log,
// which others read and keep, the secrets are only in that copy.
void hand_out(std::vector<Handout> handouts, const Path& folder, bool is_carried);

}  // namespace mixcast
