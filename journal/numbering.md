# Segment numbers that never come twice

**Problem.** Numbers must rise across restarts with a kept, old or empty disk, a wall clock set back, and trackers that
remember nothing. The origin must publish while every tracker is down, and be back within 2 s of a restart.

| Option | Why not, or why |
| --- | --- |
| The last number on disk, plus a margin | An old disk looks just like a kept one, and an empty one has nothing. |
| Lease ranges from the trackers | They have no disk, and the origin would stop when a lease ran out in their outage. |
| The origin's wall clock | One clock set back reuses numbers, and a wrong one makes every viewer's clock jump. |
| Ask viewers for their highest number | It needs links first, and a viewer can hide the newest. |
| **A run begins at the event clock's milliseconds** | A run uses about 30 numbers a second and the clock passes 1,000, so only the clock has to survive. Everybody keeps it anyway. |

**Where the clock comes from** (`run_start.h`): a tracker's running clock; else the latest that viewers retell; else a
tracker's wall clock that a second host confirms within 2 s. The disk and the beacons only refute. With none of these the
origin waits and says why. Each reading is an upper bound, so a restart steps the clock forward, by about a round trip.

The origin's own wall clock is only a witness. Taking the latest of all wall clocks looks safer and is not: an origin an
hour fast would start the event an hour ahead, and the next blind start, with its clock set right, would go back.

**Simulated** (`tests/tracker/numbering_test.cpp`, 20 ms to the trackers): ready after 20 ms on a first start and on all
nine restarts (three disks, clock right or an hour off either way), stepping forward by under 30 ms. With one tracker
down: under 100 ms on a restart, under 300 ms on a first start.

**What it cannot do.**
- An empty disk, fresh trackers, *all* their wall clocks set back alike, and no viewer heard yet look exactly like a
  first start. The tracker inside `mixcast broadcast` shares the origin's clock, so there one setting does it. Waiting a
  heartbeat for viewers would narrow this, and slow every first start by seconds. Viewers never accept the lower run's
  beacon; once they retell theirs, the origin warns, and a restart is then safe.
- Restarts leave the event clock a round trip each ahead of the wall clocks. If then all trackers and viewers are lost along
  with the disk, the clock falls back by that much, less the time that the origin was down.
