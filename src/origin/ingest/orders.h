#pragma once

#include "origin/ingest/stage.h"

namespace mixcast::ingest {

// Carries out what `mixcast broadcast` sends over a SOCK_SEQPACKET socket. It returns once that is closed, or
// at once if `socket` is none.
//
// An order is "SERIAL key KEY OLD_HELD_AT_US", "SERIAL drop ID", "SERIAL ended at US" or "SERIAL who". Each
// is answered with who publishes afterward: "SERIAL ID HAS_CONNECTION DESCRIPTION", or only "SERIAL".
void follow_orders(int socket, Stage& stage);

}  // namespace mixcast::ingest
