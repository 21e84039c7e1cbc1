#pragma once

#include "lab/sim/process.h"

namespace mixcast::lab {

// Strangers who tell a tracker every lie that its ledger can be told. Each id is used once in 2 s. It votes
// for the boasters and slanders a viewer. A newcomer's id is claimed before the newcomer has it.
//
// They sit in front of the tracker, so they have any number of sockets, and know all ids. `heard` counts the
// statements that it answers.
std::unique_ptr<Process> with_stuffers(const World& world, const StufferSpec& attack, const Tick& now,
                                       std::unique_ptr<Process> tracker, int* heard = nullptr);

}  // namespace mixcast::lab
