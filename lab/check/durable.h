#pragma once

#include "lab/record/record.h"

namespace mixcast::lab {

// Promise 5: numbers strictly increase across restarts, and a disk holds all that was published on it.
// Only a cut of power can show whether the origin synced; a killed process leaves its writes to the kernel.
void check_durable(const Record& record, Violations& violations);

}  // namespace mixcast::lab
