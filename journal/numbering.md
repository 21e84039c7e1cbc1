# Segment numbers that never come twice

**Problem.** Numbers must rise across restarts with a kept, old or empty disk, a wall clock set back, and trackers that
remember nothing. The origin must go on publishing while every tracker is down, and be back within 2 s of a restart.

| Option | Why not, or why |
| --- | --- |
| The last number on disk, plus a margin | An old disk looks just like a kept one, and an empty one has nothing. |
| Lease ranges from the trackers | They have no disk, and the origin would stop when a lease ran out in their outage. |
| The origin's wall clock | One clock set back reuses numbers, and a wrong one makes every viewer's clock jump. |
| Ask viewers for their highest number | It needs links first, and a viewer can hide the newest. |
| **A run begins at the event clock's milliseconds** | A run uses about 30 numbers a second and the clock passes 1,000, so only the clock has to survive. Everybody keeps it anyway. |

**Where the clock comes from** (`run_start.h`): a tracker's running clock; else the latest that viewers retell; else a
tracker's wall clock that a second host confirms within 2 s. The disk, the mark and the beacons only refute. With none of these the
origin waits and says why. Each reading is an upper bound, so a restart steps the clock forward, by about a round trip.

The origin's own wall clock is only a witness. Taking the latest of all wall clocks looks safer and is not: an origin an
hour fast would start the event an hour ahead, and the next blind start, with its clock set right, would go back.

**Simulated** (`tests/tracker/numbering_test.cpp`, 20 ms to the trackers): ready after 20 ms on a first start and on all
nine restarts (three disks, clock right or an hour off either way), stepping forward by under 30 ms. With one tracker
down: under 100 ms on a restart, under 300 ms on a first start.

**The mark beside the key.** At first an empty disk, fresh trackers and all clocks set back alike passed for a first start,
and in `mixcast broadcast` one clock is all of them. Waiting for viewers would slow every first start by seconds. The key's creation
time misses a clock that is set back to after it, and stops a first start if the key was made under a fast clock. But an origin always
has its key, so before each publication it writes how far it has come to `KEY.used`: one `pwrite`, synced once a run. That refutes
like the disk, and a fresh key has none. `tests/system/restart_test.cpp` tries it with real processes.

**A new key.** A first start used to wait for ever if no two servers' clocks agreed. Going by the latest clock after a while would have ended that,
but made one fast clock enough to spoil a later blind start. Instead `keygen` leaves a mark that says "never used". Then any number is safe, and
the origin takes the earliest tracker's clock. The mark names its own inode, so a copy on a standby machine proves nothing, and it must be writable.

**No tracker at a restart.** Keeping the input (below) mended promise 1, and showed that promise 3 broke instead, in about 2% of the sweep's random scenarios.

| Option | Why not, or why |
| --- | --- |
| Trust the mark, or keep the clock's offset in it with the boot's id | It fails after a reboot, and viewers still lack the new run's link key. |
| One link key for all runs | Two origins with one key could not be told apart, and the clock is still missing. |
| A whole tracker at the origin's port, for everyone | The whole audience would call the one uplink that must be free just then. |
| **Those next to the origin retell their clock to it** | They are few, they dial it anyway, and the messages exist. |

**Simulated**, 500 viewers, 60% behind NAT, both trackers down for 30 s and the origin for 5 s within that, with an empty disk: every promise held on seeds 1 and 2.

**Input while it waits.** It used to keep only the last second, which broke promise 1. Now it keeps all, [on disk](bugs/waiting-origin-stopped-reading.md) once memory is
short. With a number it publishes that backlog at once, and pushes only what can still play. For that it begins up to 2,000 numbers
back, among those of its own wait, unless another run began meanwhile ([cutting.md](cutting.md)).

**Receipts.** Viewers also show the signature of the highest segment that they have verified, which refutes a clock like the disk does. So a retold
clock need hardly be believed any more ([the bug](bugs/stranger-moves-clock.md)).

**What it cannot do.**
- **Start with nobody to ask.** If no tracker is up and no viewer calls (none is left, or the origin has moved), it waits, and promise 3 breaks for
  that time. Disk and mark may both be old copies, and look the same as kept ones; only another host can tell.
- **Outvote a liar that is the only viewer heard**, when the mark is lost too and an old disk or a clock set back agrees with the lie.
- **Tell a total loss from a first start.** Let the mark be lost or old (the key came from a backup, or its folder is read-only, of which the origin warns),
  the disk empty, the trackers fresh, no viewer heard yet, and two of the servers' clocks set back alike with no two right. Then every input is
  that of a first start with a copied key at that earlier time, which has to publish. So no rule can wait in one case and not in the other.
  Viewers never accept the lower run's beacon; once they retell theirs, the origin warns, and a restart is then safe. A whole file system rolled back
  to before the key's first use is the same case, and there one tracker's clock is enough.
- A key that was copied to the origin still waits at its first start until two clocks agree, and says so.
- A power cut can leave the mark half a minute old. That matters only if it also empties the disk, and all those clocks land in that half minute.
- Restarts leave the event clock a round trip each ahead of the wall clocks. If then all trackers and viewers are lost along
  with the disk and the mark, the clock falls back by that much, less the time that the origin was down.
