# A second independent audit: faults under load

The auditor wrote and changed none of mixcast. The promises are from [the contract](../docs/contract.md), the README and docs/. All ran on 8-core VMs.
**At 7a470ba the eight new stories held, and the simulator still finds about one bad schedule in 2,000.**

**Eight new stories** of about two minutes, with a checker of their own. 60 to 150 real viewers, each in a network namespace with an uplink of 2 to 10 Mbit/s, watch x264's output
at 2.5 Mbit/s, and about every second one is killed, stopped, paused or cut off. Beside that: `crowd` fails trackers and a third of the viewers at once. `lone` fails a lone origin, with kept,
old and empty disks, also with no tracker up. `pair` and `disks` fail either of two origins, and etcd. `refill` wipes the standby and kills the acting origin a second later, six times.
`dice` and `step` (`--delay-ms 1500`) draw faults at random. `fast` has unshaped lines, 1% loss and a 900 Mbit/s origin. A *power cut* drops all that ext4 has not synced.
The checker caught all of 12 ways to spoil a record, on each of three records.

| Promise | How it was checked | With real processes, at 7a470ba |
| --- | --- | --- |
| 1. Exact | The hash of each played segment against `published`, and that against the source; each number played or skipped; a keyframe first | Held: 2.27 million segments played by 1,187 viewer processes |
| 2. In order and live | Numbers and source positions only rise; the age of the last byte out | Held: 5.1 s at most |
| 3. Smooth | Share on time and time lost in each stretch; 15 s to start; no exit by itself | Held: all 1,015 stretches were 100% on time |
| 4. No silent stall | Gaps in each viewer's events | Held |
| 5. Durable | `archive list` after each kill and power cut against `published`; no number twice or lower after a restart | Held for 28,846 segments; but see 10 |
| A standby takes over in about a second | The longest pause of any viewer at a takeover | 1.38 s at most |
| An old or empty disk catches up before it acts | Its archive at its first publication; with no fit server, nothing is published and the export fails | Held; in simulation not always (9) |
| The recording has every frame, once | Both servers' lists, and their exports against the source, byte for byte | Held, but for one wait for a keyframe after a start; in simulation not always (9) |
| SIGTERM stops a role in 2 s; the input's end ends all with 0 | Every exit | Held |

## Every round

| Commit | The new stories | The 88 earlier stories, unchanged | `mixcast-lab failover`, 5,000 fresh seeds (simulated) |
| --- | --- | --- | --- |
| The standby's branch, before 69128de | 11 trial runs while the checker was written: 1, 2 and 10 came up | | |
| 0947ebf | 7 of 8 held: `fast` (3) | 77 held: nine pauses (3), `ticket_http` (4), `old_viewer` | 1 broke, from 7310000 (5) |
| cf20cc7 | 6 of 8: `lone` (6), `refill` (7, 8) | 87 | 3, from 7320000 (9) |
| 8cbd3d4 | 8 of 8, with 6 to 8 not yet mended: they depend on timing | 87 | 2, from 7330000 (9) |
| 1524b8f | 5 of 6: `refill` (7, 8); two were stopped for the next commit | 86 of 87, then 38 of 38; both stopped likewise | 2, from 7340000 (9) |
| **7a470ba** | **8 of 8** | **87, 87 and 87** | **3**, from 7350000 (9) |
| 17f62d8, one constant later; run by the authors with the same stories and seeds | 8 of 8 | not run | not run |

A story that broke kept its seed from 8cbd3d4 on. `old_viewer` broke in every whole round: a viewer of 0e5c83c cannot be told that its version differs, as docs/tracker.md says.

## What broke

1. A server with an empty disk went on air while it lacked 0.5 s that its running partner had. Mended, with a blank first heartbeat that the search turned up.
2. A ready standby of `mixcast origin` answered `/healthz` with 503. Mended; the new stories do not check it.
3. A neighbor with a very fast uplink was never asked for a repair, since its packet time rounded to 0 on the wire. Viewers stood still for up to 4.9 s. Mended in b5fd3ed.
4. `ticket_http` could not run, since an HLS folder was bound to one address. Mended in 234994f.
5. An export lacked its last frame, and succeeded (simulated, seed 7311046). Mended in 7849dd1.
6. Three viewers that played 4.8 s behind dropped 3 s of decoded video when the origin fell silent: 97.7% on time. Mended in 264b300; `lone` has held twice since.
7. A restarted origin took over while its wiped partner was still copying. 22 frames that only the partner had were never published, and the export succeeded. Mended in 11c1551; `refill` has run once since.
8. In the same story a picture came 0.2 s later than the 2 s that a restart is excused: three viewers had 98%. Not seen at 7a470ba, but no mend was aimed at it.
9. **Open**, simulated. A server takes over before it has caught up: seeds 7323307, 7331399, 7331616, 7341485, 7351256, 7352167 and 7353459. An export succeeds without its first frames: 7320471.
   All eight fail at 7a470ba. 7320100 and 7342556 no longer do. [All are mended since](last-takeovers.md), and rarer ones are open.
10. **Open, by design.** A segment is confirmed once it is on one disk. In one trial run that disk was replaced before the copy, and the number was lost. The export had its frames. docs/standby.md says so.

## The checker's own mistakes

It was corrected five times, and judged the kept records again where it could. It missed the source's first keyframe; took an exit in the last frame for an early one; did not count a segment that was stored but killed
before its line; did not allow the contract's wait for a keyframe after a start; and misplaced a segment of one repeating table. The last made `disks` fail at 0947ebf, which the table counts as held.
Because of 2, the stories wait for level archives, not for `/healthz`. The checker has not changed since 0947ebf was judged, and a second reader found it no less strict than the contract.

## Not checked

Links with delay, NAT, browsers, more than 150 viewers, and separate machines. `broadcast`, RTMP, full disks, wrong clocks and one-way cuts only by the 88. A hanging disk, and the acting origin failing together with etcd's leader
under load, which then broke promise 3. Promise 3 was also excused while a lone origin was paused or cut off, and while no fit server was left. One pass does not show that a fault of timing is gone.
