#pragma once

#include "base/crypto/crypto.h"
#include "platform/os/system.h"

namespace mixcast {

// A key file is one line: the key's seed in hexadecimal.

// It never replaces a key, since that would end the event's link for good.
Result<EventKey> create_key_file(const Path& path);
Result<EventKey> read_key_file(const Path& path);

}  // namespace mixcast
