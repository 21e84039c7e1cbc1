# The check of the promises

An independent checker, written from the documents alone, runs every node as a real process, fails nodes under load in 54 stories, and judges what clients
sent and got against each promise. It does not cover browsers, floods or hostile viewers. Each row is one run, on a machine that did other work too.

| Commit | Held | Broke | Inconclusive | Promises that broke |
| --- | --- | --- | --- | --- |
| 4699904 | 31 | 23 | 0 | 20, with lost data and exports that wrongly succeeded |
| 60dbe49 | 52 | 2 | 0 | a keyframe without its tables ([since mended](bugs/keyframe-parted-from-its-tables.md)); two archives that differ |
| d49a8c0 | 54 | 0 | 0 | none |
| c45dcfe | 53 | 1 | 0 | two archives that differ. Five stories had been starved of CPU, and held when they were run again |
| 574c607 | 51 | 2 | 1 | the export of a whole archive fails |
| 346ec54 | 52 | 2 | 0 | the same |
| eb6230e | 52 | 2 | 0 | the same |
| 9ab6ecc3 | 52 | 2 | 0 | the same |
| c5f8d29 | 51 | 3 | 0 | the same, and 4.5 s of picture lost on an overloaded machine, which did not recur on a quieter one. 29 starved stories were run again |
| 62c8bc4 | 44 | 2 | 8 | the export of a whole archive fails. Two of the eight starved stories also lost picture |
| f8ef31a | 49 | 2 | 3 | the export of a whole archive fails |
| d4de0bb | 48 | 2 | 4 | the same. One starved story also lost 5 s of picture; all four held when they were run again |
| 55f5ce0 | 52 | 2 | 0 | the same, on a quiet machine, after the last fix |

**Two of the checker's verdicts are wrong,** as readers agree who wrote neither the checker nor the fixes. We count them as broken all the same.

- *Two archives that differ.* That story kills the origin 0.33 s before the end, and never starts it again. The checker still takes it for acting, and wants it to hold what was published after its death.
  The survivor's export is whole, and the dead one's rightly fails.
- *A whole archive fails.* In one story a lone origin loses its disk in mid-event, and in the other a rival publishes part of the event. A viewer or a tracker proves the missing numbers,
  so [the contract](../docs/contract.md) demands that the export fail. The checker takes a lost beginning for a pruned one. `OriginRestart.WithAnEmptyDisk*` demand the failure.

The run at 574c607 was first judged by a checker into which eight lines had slipped by our mistake. The row is from the same records, judged again without them.
At c45dcfe the checker's random faults held on 19 of 20 fresh seeds. The other broke a promise about `/healthz`; we suspect that the checker took a restarted standby for the acting origin, but have not shown it.

At eb6230e they held on 21 of 22 fresh seeds, two of those only in a second run, after the first was starved of CPU. The other asked a viewer for frames that were due after it had been stopped.

A second reader found two of the checker's excuses too wide. It excuses all input before the first published segment, and an acting origin's 200 whenever its partner says 503.

## The reproductions

Each bug that the outside review found has a script. At d49a8c0 we ran the 81 for the origin, the standby, the mesh and security, once each: 78 hold, and three show
known issues (the gang, twice, and seed 2618). Nine needed the new protocol version, and one of those also had to fetch its 400 cookies over 4 s and not at once.
Those for the page held when their fixes were made. The sweeps for promise 3 were not run again.

At 346ec54 we ran the 66 for the origin, the standby, security and the admitted bugs: 63 hold. Two show known issues (the gang; seeds 2618 and 4324). In the third, a viewer with a ticket
plays 70 of 142 segments after the origin and its tracker restart, and the script wants over half. That is the same without its stranger, and at c45dcfe, where the stranger's jump of the clock hid it.

At 9ab6ecc3 we ran those folders again, now with 71 scripts: 69 hold, the gang's too. Seeds 2618 and 4324 still break. The viewer with a ticket is sent the same clip twice, and rightly skips 71 segments that it has shown.

## Promise 2 with slow clocks

120 real viewers at `--delay-ms 5500`, through a restart of the origin and the tracker on lines that hiccup, ten seeds at 56328db: every promise held, and the oldest segment played was 5,828 ms old.
We had first run those seeds at 88fb9a2 on three busy cores, where 21 to 70% of the video was on time. There four runs broke promise 2, by up to 74 ms, and six broke promise 4.

## Fresh schedules of the failover simulator

Each row has the code of the one above or later, with what that one showed mended as far as it was. No checker has an excuse, but in the first row.

| First seed | Schedules | Broke | How |
| --- | --- | --- | --- |
| 32000000, harsh | 2,000 | 16 | 4 exports without what lost disks had, 5 with kept input twice or missing, 4 out of order after timestamps began again, 2 terms too low, 1 false alarm |
| 34000000 | 5,000 | 2 | 1 false alarm; 1 segment from one disk just after etcd was wiped ([34001835](bugs/late-write-to-a-wiped-etcd.md)) |
| 35000000, harsh | 2,000 | 11 | 8 exports that lacked something published ([2 still do](bugs/witnesses-word-forgotten.md)), 1 that lacked kept input, 1 repeat at a viewer, 1 false alarm |
| 36000000 | 2,000 | 1 | [frames published again across a gap](bugs/published-again-across-a-gap.md) |
| 37000000 | 1,000 | 1 | a false alarm |
| 38000000, harsh | 700 | 4 | 3 false alarms, 1 repeat at a viewer |
| 39000000 | 800 | 0 | |
| 40000000, harsh | 1,500 | 3 | 1 export without what a lost disk had (mended); where timestamps began again, 1 repeat at a viewer and 1 export that lacks a frame, and fails for a guess that this checker ignores |
| 41000000, harsh | 2,000 | 3 | 1 export without what had left no trace; 2 repeats at a viewer where timestamps began again |
| 42000000 | 2,000 | 0 | |
| 43000000, harsh | 1,500 | 5 | 3 exports without what lost disks had (1 mended; in 2 we found no trace left); 2 repeats at a viewer where timestamps began again |
| 44000000 | 1,200 | 0 | |

Of 300 harsh ones with `--snapshots`, from seed 6000, three broke: a false alarm, an export without what a lost disk had, and one without a second of kept input at a step back in the timestamps (6275, [since mended](bugs/kept-second-lost-between-two-servers.md)).
