#include "lab/run/clock.h"

#include <sched.h>
#include <sys/prctl.h>

namespace mixcast::lab {

void make_thread_urgent() {
  const sched_param priority{.sched_priority = 1};
  if (sched_setscheduler(0, SCHED_FIFO | SCHED_RESET_ON_FORK, &priority) != 0) prctl(PR_SET_TIMERSLACK, 1);
}

}  // namespace mixcast::lab
